"""Fills a cluster with a release, and records what that release reads back."""

import json
from dataclasses import dataclass
from pathlib import Path

import xarray as xr
from clusters.local import LocalCluster

from kelvin.transport import JsonObject
from upgrade.releases import SEGMENT_FEATURE_LEVELS, build_release

DATASETS = ("swath", "points", "grid")
"""Each is named after the layout of its tiles."""

_STABLE_AGGREGATES = {
    "count": {"op": "count"},
    "mean": {"op": "mean", "value": "sst"},
    "variance": {"op": "variance", "value": "sst"},
    "bins": {"op": "histogram", "value": "sst", "range": [270, 310], "bins": 4},
}
# The release takes the lower middle value, which its stored results must keep.
_CHANGED_AGGREGATES = {"median": {"op": "median", "value": "sst"}}


@dataclass(frozen=True)
class StoredResult:
    query_id: str
    query: JsonObject
    """With its snapshot_version."""
    arrays: xr.Dataset

    def has_stable_meaning(self) -> bool:
        return bool(self.query["aggregates"] == _STABLE_AGGREGATES)


@dataclass(frozen=True)
class ReleaseData:
    cluster: LocalCluster
    backup_file: Path
    user_token: str
    tiles: dict[str, list[JsonObject]]
    results: list[StoredResult]


def write_release_data(commit: str, directory: Path) -> ReleaseData:
    """Store tiles, a deletion, a user, results and a backup, and stop the cluster."""
    cluster = LocalCluster(build_release(commit) / "kelvin", directory / "cluster")
    backup_file = directory / "catalog.backup"
    segment_level = SEGMENT_FEATURE_LEVELS.get(commit)
    options = ["--set", f"max_feature_level={segment_level}", "--set", "segment_bytes=256KiB"] if segment_level else []
    with cluster.run_nodes(*options):
        for dataset in DATASETS:
            cluster.run_command("generate", dataset, "--layout", dataset, "--tiles", "12", "--size", "96")
        results = [_run_query(cluster, dataset, _STABLE_AGGREGATES) for dataset in DATASETS]
        for dataset in DATASETS[:2] if segment_level else ():
            cluster.run_command("dataset", "compact", dataset)
        deleted_tile = cluster.run_command("dataset", "tiles", "swath")[0]
        cluster.run_command("dataset", "delete-tile", "swath", deleted_tile["tile_id"])
        results += [
            _run_query(cluster, "swath", aggregates) for aggregates in (_STABLE_AGGREGATES, _CHANGED_AGGREGATES)
        ]
        user_token = cluster.run_command("user", "add", "reader")[0]["token"]
        tiles = {dataset: cluster.run_command("dataset", "tiles", dataset) for dataset in DATASETS}
        cluster.run_command("cluster", "backup", backup_file)
    return ReleaseData(cluster, backup_file, user_token, tiles, results)


def _run_query(cluster: LocalCluster, dataset: str, aggregates: JsonObject) -> StoredResult:
    query = {
        "dataset": dataset,
        "bbox": [-180, -90, 180, 90],
        "time": ["2026-01-01T00:00:00Z", "2027-01-01T00:00:00Z"],
        "grid": {"width": 360, "height": 180},
        "aggregates": aggregates,
    }
    output = cluster.directory.with_name("result.zarr")
    [reply] = cluster.run_command("query", "-", "--output", output, "--keep-result", standard_input=json.dumps(query))
    arrays = xr.open_zarr(output, chunks=None).load()
    assert all((array > 0).any() for array in arrays.values()), f"expected readings in {arrays}"
    return StoredResult(reply["query_id"], query | {"snapshot_version": reply["snapshot_version"]}, arrays)
