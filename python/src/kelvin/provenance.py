"""Listing the tiles behind a result."""

import os
from collections.abc import Iterator
from urllib.parse import urlencode

import xarray as xr

from kelvin.command import run_listing_command
from kelvin.errors import create_error
from kelvin.transport import JsonObject, Transport

_PAGE_TILE_COUNT = 10_000


def list_source_tiles(transport: Transport, result: xr.Dataset | str | os.PathLike[str]) -> Iterator[JsonObject]:
    if isinstance(result, str | os.PathLike):
        yield from run_listing_command(transport, ["provenance"], os.path.expanduser(result))
        return
    attributes = getattr(result, "attrs", {})
    if not {"query", "snapshot_version"} <= attributes.keys():
        message = "result must be a path, or the Dataset of a query with its attributes query and snapshot_version"
        raise create_error("invalid_input", message)
    parameters = {"snapshot_version": int(attributes["snapshot_version"]), "limit": _PAGE_TILE_COUNT, "after": 0}
    if "cluster_id" in attributes:
        parameters["cluster_id"] = attributes["cluster_id"]
    while True:
        page = transport.request_json("POST", f"/v1/provenance?{urlencode(parameters)}", attributes["query"].encode())
        yield from page["tiles"]
        if "next_after" not in page:
            return
        parameters["after"] = page["next_after"]
