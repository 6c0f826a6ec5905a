"""Deleting tiles in bounded steps."""

import json
from dataclasses import dataclass

from kelvin.transport import JsonObject, Transport


@dataclass(frozen=True)
class Deletion:
    """The tiles that were deleted, or would be."""

    tile_ids: list[str]
    reading_count: int
    stored_bytes: int
    remaining_tile_count: int
    """The live tiles of the dataset at `version`."""
    base_version: int
    """A `snapshot_version` that has all the deleted tiles."""
    version: int
    """The catalog's version afterwards."""


def run_deletion(transport: Transport, dataset_path: str, tile_filter: JsonObject, dry_run: bool) -> Deletion:
    # The base version keeps a delayed retry from deleting a tile that was ingested afterwards.
    base_version = transport.request_json("GET", "/v1/datasets")["version"]
    batches = []
    after: int | None = 0
    while after is not None:
        request = {"filter": tile_filter, "dry_run": dry_run, "base_version": base_version, "after": after}
        batches.append(transport.request_json("POST", f"{dataset_path}/deletions", json.dumps(request).encode()))
        after = batches[-1].get("next_after")
    return Deletion(
        tile_ids=[tile_id for batch in batches for tile_id in batch["tile_ids"]],
        reading_count=sum(batch["reading_count"] for batch in batches),
        stored_bytes=sum(batch["stored_bytes"] for batch in batches),
        remaining_tile_count=batches[-1]["remaining_tile_count"],
        base_version=base_version,
        version=batches[-1]["version"],
    )
