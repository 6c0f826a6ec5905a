"""The exceptions of the client, one class per group of the server's error codes."""

from collections.abc import Mapping, Sequence
from typing import Any

from kelvin.acknowledgement import Acknowledgement


class KelvinError(Exception):
    """A failure with a stable `code`, such as "invalid_query"."""

    def __init__(self, message: str, code: str = "internal") -> None:
        super().__init__(message)
        self.code = code


class InvalidInputError(KelvinError):
    """An argument, file or request is malformed or too large."""


class InvalidQueryError(InvalidInputError):
    """A query is invalid; the message names the field and value."""


class AuthenticationError(KelvinError):
    """The token is unknown or lacks the role, or the server's certificate is not trusted."""


class NotFoundError(KelvinError):
    """The dataset, tile or query does not exist."""


class ConflictError(KelvinError):
    """A tile exists with other content, or a result has been released."""


class RefusedError(KelvinError):
    """The request exceeds a limit, the cluster's memory or its disks."""


class UnavailableError(KelvinError):
    """The cluster, or every replica of some data, is unreachable."""

    query_id: str | None = None
    """The query that `get_result` gave up on, which the cluster keeps."""


class TransferInterruptedError(UnavailableError):
    """A response broke off or stalled after its body had begun."""


class QueryCancelledError(KelvinError):
    """The query was cancelled."""


class EmptyResultWarning(UserWarning):
    """A query selected no readings."""


class IngestError(KelvinError):
    """Some files were not ingested.

    `failures` has the tile id and error of each, and `acknowledgements` the tiles that were saved.
    """

    def __init__(
        self, failures: Sequence[tuple[str, KelvinError]], acknowledgements: Sequence[Acknowledgement]
    ) -> None:
        tile_id, error = failures[0]
        super().__init__(f"{len(failures)} file(s) failed; the first is {tile_id}: {error}", error.code)
        self.failures = list(failures)
        self.acknowledgements = list(acknowledgements)

    def __reduce__(self) -> tuple[Any, ...]:
        return type(self), (self.failures, self.acknowledgements), self.__dict__


_CLASSES_BY_CODE: dict[str, type[KelvinError]] = {
    "invalid_query": InvalidQueryError,
    "invalid_input": InvalidInputError,
    "too_large": InvalidInputError,
    "unauthenticated": AuthenticationError,
    "forbidden": AuthenticationError,
    "not_found": NotFoundError,
    "conflict": ConflictError,
    "refused": RefusedError,
    "disk_full": RefusedError,
    "unavailable": UnavailableError,
    "timeout": UnavailableError,
    "not_leader": UnavailableError,
    "data_unavailable": UnavailableError,
    "insufficient_nodes": UnavailableError,
    "cancelled": QueryCancelledError,
}


def create_error(code: str, message: str) -> KelvinError:
    """Return the exception of an error code."""
    return _CLASSES_BY_CODE.get(code, KelvinError)(message, code)


def parse_error(error: Mapping[str, Any]) -> KelvinError:
    """Return the exception of the "error" object of a reply."""
    return create_error(error["code"], error["message"])
