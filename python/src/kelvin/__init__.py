"""A client of Kelvin: exact range-plus-aggregation queries over satellite tiles."""

from kelvin.acknowledgement import Acknowledgement
from kelvin.client import Client, connect
from kelvin.deletion import Deletion
from kelvin.errors import (
    AuthenticationError,
    ConflictError,
    EmptyResultWarning,
    IngestError,
    InvalidInputError,
    InvalidQueryError,
    KelvinError,
    NotFoundError,
    QueryCancelledError,
    RefusedError,
    UnavailableError,
)
from kelvin.query import RemoteQuery

__all__ = [
    "Acknowledgement",
    "AuthenticationError",
    "Client",
    "ConflictError",
    "Deletion",
    "EmptyResultWarning",
    "IngestError",
    "InvalidInputError",
    "InvalidQueryError",
    "KelvinError",
    "NotFoundError",
    "QueryCancelledError",
    "RefusedError",
    "RemoteQuery",
    "UnavailableError",
    "connect",
]
