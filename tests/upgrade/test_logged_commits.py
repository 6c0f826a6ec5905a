"""Release 4cb9b28 logged the commits that it rejected too, so each replay must repeat its decisions."""

import contextlib
import dataclasses
from collections.abc import Iterator
from pathlib import Path
from typing import Any

import numpy as np
import pytest
import xarray as xr
from clusters.local import LocalCluster

import kelvin
from upgrade.release_data import ReleaseData

TESTED_COMMITS = ("4cb9b28",)

_DATASET = "logged"
_QUERY = {
    "dataset": _DATASET,
    "bbox": [-180, -90, 180, 90],
    "grid": {"width": 1, "height": 1},
    "aggregates": {"sum": {"op": "sum", "value": "sst"}},
}


def create_points(day: int, value: float, units: str = "K") -> xr.Dataset:
    lat, lon = np.random.default_rng(0).uniform(-80, -70, (2, 100))
    return xr.Dataset(
        {"sst": ("reading", np.full(100, value), {"units": units})},
        {"lat": ("reading", lat), "lon": ("reading", lon), "time": np.datetime64(f"2026-01-{day:02}", "ns")},
    )


def round_and_sort(points: xr.Dataset) -> xr.Dataset:
    return points.assign_coords(lat=points.lat.astype("float32"), lon=points.lon.astype("float32")).sortby("lat")


def list_uploads() -> list[tuple[str, xr.Dataset, dict[str, Any], bool]]:
    """Return each tile id, its readings, its options, and whether the release accepts it."""
    is_first_half = xr.DataArray(np.arange(100) < 50, dims="reading")
    return [
        ("first", create_points(1, 1.0), {}, True),
        ("duplicate", create_points(1, 2.0), {}, False),
        ("kept", create_points(1, 4.0), {"keep_both": True}, True),
        ("celsius", create_points(2, 8.0, "degC"), {}, False),
        ("obsolete", create_points(3, 16.0), {}, True),
        ("superseding", create_points(3, 32.0), {"replace": True}, True),
        # The current rules decide each of the following pairs differently.
        ("points", create_points(4, 64.0), {}, True),
        ("sorted_points", round_and_sort(create_points(4, 128.0)), {}, True),
        ("first_half", create_points(5, 256.0).where(is_first_half), {}, True),
        ("second_half", create_points(5, 512.0).where(~is_first_half), {}, False),
        ("narrowed", create_points(6, 1024.0).assign(wind=1.0), {}, True),
        ("narrowed", create_points(6, 2048.0), {"replace": True}, True),
    ]


@contextlib.contextmanager
def run_release(cluster: LocalCluster, release_data: ReleaseData) -> Iterator[kelvin.Client]:
    with pytest.MonkeyPatch.context() as patch:
        patch.setenv("KELVIN_COMMAND", str(release_data.cluster.command))
        with dataclasses.replace(cluster, command=release_data.cluster.command).run_nodes() as client:
            yield client


def query_sums(client: kelvin.Client, versions: list[int]) -> list[float]:
    return [client.query(_QUERY | {"snapshot_version": version})["sum"].item() for version in versions]


def assert_current_rules(client: kelvin.Client, directory: Path) -> None:
    """The rules of this release apply to new files beside the stored tiles."""
    [reply] = client.ingest(_DATASET, directory / "second_half", replace=True)
    assert reply.superseded_tile_ids == []
    create_points(3, 1.0).isel(reading=slice(10, 40)).to_netcdf(directory / "subset")
    with pytest.raises(kelvin.IngestError, match=r'"superseding".*over half of the smaller tile'):
        client.ingest(_DATASET, directory / "subset")
    for tile_id in ("first", "kept"):
        create_points(7, 1.0).to_netcdf(directory / tile_id)
        client.ingest(_DATASET, directory / tile_id, replace=True)


def test_decisions_of_the_release_stay(cluster: LocalCluster, release_data: ReleaseData, tmp_path: Path) -> None:
    acknowledgements = {}
    versions = []
    with run_release(cluster, release_data) as client:
        for tile_id, readings, options, is_accepted in list_uploads():
            readings.to_netcdf(tmp_path / tile_id)
            with contextlib.nullcontext() if is_accepted else pytest.raises(kelvin.IngestError):
                [acknowledgements[tile_id]] = client.ingest(_DATASET, tmp_path / tile_id, **options)
                versions.append(acknowledgements[tile_id].version)
        assert acknowledgements["superseding"].superseded_tile_ids == ["obsolete"]
        del acknowledgements["obsolete"]
        expected_sums = query_sums(client, versions)
        assert expected_sums[-1] == 100 * (1 + 4 + 32 + 64 + 128 + 256 / 2 + 2048)
        release_cluster = dataclasses.replace(cluster, command=release_data.cluster.command)
        release_cluster.run_command("cluster", "backup", tmp_path / "catalog.backup")
    assert not list(cluster.directory.glob("data/coordinator-*/raft/**/snapshot.*"))
    for catalog_source in ("raft_log", "backup"):
        if catalog_source == "backup":
            cluster.restore_backup(tmp_path / "catalog.backup")
        with cluster.run_nodes() as client:
            live_versions = {tile["tile_id"]: tile["version"] for tile in client.list_tiles(_DATASET)}
            assert live_versions == {tile_id: reply.version for tile_id, reply in acknowledgements.items()}
            assert query_sums(client, versions) == expected_sums
            replies = client.ingest(_DATASET, [tmp_path / tile_id for tile_id in acknowledgements])
            assert {reply.tile_id: reply for reply in replies} == acknowledgements
            assert [(entry["tile_id"], entry["earlier_tile_id"]) for entry in client.list_duplicates(_DATASET)] == [
                ("kept", "first"),
                ("sorted_points", "points"),
            ]
            if catalog_source == "backup":
                assert_current_rules(client, tmp_path)
