"""The rules for duplicates and units also hold against tiles that a release committed without a position hash."""

import dataclasses
from collections.abc import Sequence
from pathlib import Path

import numpy as np
import pytest
import xarray as xr
from clusters.local import LocalCluster
from clusters.waiting import wait_until

import kelvin
from upgrade.release_data import ReleaseData

TESTED_COMMITS = ("d6359ce", "20aa34f")


def write_granule(path: Path, lons: Sequence[float] = (1.0, 2.0, 3.0), units: str = "K") -> Path:
    """All granules have the same extent and reading count."""
    xr.Dataset(
        {"sst": ("reading", [290.0, 291.0, 292.0], {"units": units})},
        coords={
            "lat": ("reading", [1.0, 2.0, 3.0], {"units": "degrees_north"}),
            "lon": ("reading", list(lons), {"units": "degrees_east"}),
            "time": ((), 0.0, {"units": "days since 2026-01-01", "standard_name": "time"}),
        },
    ).to_netcdf(path)
    return path


def write_level(path: Path, height: float) -> Path:
    xr.load_dataset(write_granule(path)).assign_coords(height=height).to_netcdf(path)
    return path


def write_half(path: Path, index: int) -> Path:
    granule = xr.load_dataset(write_granule(path))
    granule.where(granule.reading % 2 == index).to_netcdf(path)
    return path


def assert_mixed_units_are_invalid(client: kelvin.Client, mislabelled_path: Path) -> None:
    query = {"dataset": "mixed", "bbox": [0, 0, 4, 4], "grid": {"width": 1, "height": 1}}
    assert client.query(query | {"aggregates": {"n": {"op": "count"}}})["n"].item() == 6
    query["aggregates"] = {"mean": {"op": "mean", "value": "sst"}}
    with pytest.raises(kelvin.KelvinError, match=r"different units.*--units") as error:
        client.query(query)
    assert error.value.code == "invalid_query"
    [reply] = client.ingest("mixed", mislabelled_path, units={"sst": "K"}, replace=True)
    assert client.query(query)["mean"].item() == 291
    with pytest.raises(kelvin.KelvinError, match="different units"):
        client.query(query | {"snapshot_version": reply.version - 1})


def test_legacy_tile_is_compared_by_reading_it(
    cluster: LocalCluster, release_data: ReleaseData, tmp_path: Path
) -> None:
    release_cluster = dataclasses.replace(cluster, command=release_data.cluster.command)
    with release_cluster.run_nodes():
        release_cluster.run_command("ingest", "legacy", write_granule(tmp_path / "v1.nc"))
        release_cluster.run_command("ingest", "levels", write_level(tmp_path / "low.nc", 10))
        spellings = [write_granule(tmp_path / f"{units}.nc", units=units) for units in ("K", "kelvin")]
        release_cluster.run_command("ingest", "spellings", *spellings)
        mixed = [write_granule(tmp_path / "K.nc"), write_granule(tmp_path / "degC.nc", [3.0, 2.5, 1.0], "degC")]
        release_cluster.run_command("ingest", "mixed", *mixed)
        halves = [write_half(tmp_path / f"half_{index}.nc", index) for index in range(2)]
        release_cluster.run_command("ingest", "halves", halves[0])
    with cluster.run_nodes() as client:
        client.ingest("legacy", write_granule(tmp_path / "neighbour.nc", [3.0, 2.5, 1.0], "kelvin"))
        with pytest.raises(kelvin.IngestError, match=r'units "degC".*units "K"'):
            client.ingest("legacy", write_granule(tmp_path / "celsius.nc", [2.75, 1.0, 3.0], "degC"))
        with pytest.raises(kelvin.IngestError, match=r'live tile "v1\.nc".*same positions and times'):
            client.ingest("legacy", write_granule(tmp_path / "v2.nc"))
        (acknowledgement,) = client.ingest("legacy", tmp_path / "v2.nc", replace=True)
        assert acknowledgement.superseded_tile_ids == ["v1.nc"]
        assert [tile["tile_id"] for tile in client.list_tiles("legacy")] == ["neighbour.nc", "v2.nc"]
        client.ingest("levels", write_level(tmp_path / "high.nc", 100), replace=True)
        client.ingest("levels", write_level(tmp_path / "revised.nc", 10), replace=True)
        assert [tile["tile_id"] for tile in client.list_tiles("levels")] == ["high.nc", "revised.nc"]
        assert client.ingest("halves", halves[1], replace=True)[0].superseded_tile_ids == []
        assert [entry["match"] for entry in client.list_duplicates("spellings")] == ["same_positions"]
        assert_mixed_units_are_invalid(client, mixed[1])
        # The release had dropped these units. They return once the leader has read the tiles' indexes.
        assert wait_until(lambda: client.describe_dataset("spellings")["variables"][-1]["units"] == "K", 60)


def write_swath(path: Path, kind: str, lon_shift: float = 0, shift_seconds: float = 0, height: float = 10) -> Path:
    """Adjacent readings are 0.01 degrees apart, except in the kind "points"."""
    rows, columns = np.mgrid[:300, :200]
    dimensions: tuple[str, ...] = ("y", "x") if kind == "raster" else ("reading",)
    if kind == "track":
        rows = columns = np.arange(5000)
    elif kind == "points":
        rows, columns = np.random.default_rng(1).integers(300, size=(2, 5000))
    xr.Dataset(
        {"sst": (dimensions, np.ones(rows.shape))},
        coords={
            "lat": (dimensions, 1 + 0.01 * rows),
            "lon": (dimensions, 179 + 0.01 * columns + lon_shift),
            "time": (dimensions, rows + shift_seconds, {"units": "seconds since 2026-01-01"}),
            "height": height,
        },
    ).to_netcdf(path)
    return path


def test_revision_of_legacy_tile_is_a_conflict(
    cluster: LocalCluster, release_data: ReleaseData, tmp_path: Path
) -> None:
    kinds = ("raster", "track", "points")
    release_cluster = dataclasses.replace(cluster, command=release_data.cluster.command)
    with release_cluster.run_nodes():
        for kind in kinds:
            release_cluster.run_command("ingest", f"revised_{kind}", write_swath(tmp_path / "v1.nc", kind))
        pair = [write_swath(tmp_path / f"{index}.nc", "raster", 0.001 * index) for index in range(2)]
        release_cluster.run_command("ingest", "pair", *pair)
    with cluster.run_nodes() as client:
        for kind in kinds:
            dataset = f"revised_{kind}"
            (tile,) = client.list_tiles(dataset)
            assert client.ingest(dataset, write_swath(tmp_path / "v1.nc", kind))[0].version == tile["version"]
            for lon_shift, shift_seconds in [(0.002, 0), (-0.002, 0), (0, 1)]:
                revised = write_swath(tmp_path / "v2.nc", kind, lon_shift, shift_seconds)
                with pytest.raises(kelvin.IngestError, match=r'"v1\.nc".*nearly the same.*--tile-id'):
                    client.ingest(dataset, revised, replace=True)
            client.ingest(dataset, write_swath(tmp_path / "adjacent.nc", kind, 0.06 if kind == "points" else 0.009))
            client.ingest(dataset, write_swath(tmp_path / "later.nc", kind, 0, 30))
            client.ingest(dataset, write_swath(tmp_path / "higher.nc", kind, 0.002, height=100))
            client.ingest(dataset, write_swath(tmp_path / "kept.nc", kind, -0.001), keep_both=True)
            client.ingest(dataset, write_swath(tmp_path / "v1.nc", kind, -0.002), replace=True)
            assert len(list(client.list_tiles(dataset))) == 5
        # Each of two near tiles that the release accepted can be replaced under its own id.
        for index in range(2):
            path = write_swath(tmp_path / f"{index}.nc", "raster", 0.002 + 0.001 * index, 1)
            client.ingest("pair", path, replace=True)


def remove_heights(paths: list[Path]) -> list[Path]:
    for path in paths:
        xr.load_dataset(path, decode_times=False).drop_vars("height").drop_encoding().to_netcdf(path)
    return paths


def test_legacy_tile_cannot_move_onto_replaced_neighbour(
    cluster: LocalCluster, release_data: ReleaseData, tmp_path: Path
) -> None:
    def write_beam(name: str, lon_shift: float) -> list[Path]:
        return remove_heights([write_swath(tmp_path / name, "track", lon_shift)])

    release_cluster = dataclasses.replace(cluster, command=release_data.cluster.command)
    with release_cluster.run_nodes():
        release_cluster.run_command("ingest", "beams", *write_beam("left.nc", 0.001), *write_beam("right.nc", 0.002))
    with cluster.run_nodes() as client:
        client.ingest("beams", write_beam("right.nc", 0.003), replace=True)
        with pytest.raises(kelvin.IngestError, match=r'"right\.nc".*same positions'):
            client.ingest("beams", write_beam("left.nc", 0.003), replace=True)


def test_near_legacy_tiles_can_be_replaced_together_but_not_by_each_other(
    cluster: LocalCluster, release_data: ReleaseData, tmp_path: Path
) -> None:
    def write_beams(shift_seconds: int) -> list[Path]:
        return [
            write_swath(tmp_path / f"{day}_{beam}.nc", "track", 0.001 * (beam + 1), 86400 * day + shift_seconds)
            for day in range(20)
            for beam in range(2)
        ]

    def write_members(lon_shift: float) -> list[Path]:
        return [write_swath(tmp_path / f"member_{index}.nc", "track", lon_shift) for index in range(2)]

    release_cluster = dataclasses.replace(cluster, command=release_data.cluster.command)
    with release_cluster.run_nodes():
        left, right, *others = remove_heights(write_beams(0))
        release_cluster.run_command("ingest", "beams", left, right, *others)
        release_cluster.run_command("ingest", "members", *remove_heights(write_members(0.001)))
    with cluster.run_nodes() as client:
        with pytest.raises(kelvin.IngestError, match=r'"0_1\.nc".*same positions.*--keep-both'):
            client.ingest("beams", right.replace(left), replace=True)
        assert len(client.ingest("beams", remove_heights(write_beams(18)), replace=True)) == 40
        assert len(client.ingest("members", remove_heights(write_members(0.002)), replace=True)) == 2


def test_one_of_two_coincident_replacements_commits(
    cluster: LocalCluster, release_data: ReleaseData, tmp_path: Path
) -> None:
    def write_beams(lon_shifts: dict[str, float], shift_seconds: int) -> list[Path]:
        return [
            write_swath(tmp_path / f"{day}_{beam}.nc", "track", lon_shift, 86400 * day + shift_seconds)
            for day in range(20)
            for beam, lon_shift in lon_shifts.items()
        ]

    release_cluster = dataclasses.replace(cluster, command=release_data.cluster.command)
    with release_cluster.run_nodes():
        release_cluster.run_command("ingest", "beams", *write_beams({"a": 0, "b": 0.001, "c": 0.002}, 0))
    with cluster.run_nodes() as client:
        client.ingest("beams", write_beams({"a": 0}, 18), replace=True)
        with pytest.raises(kelvin.IngestError, match="same positions") as error:
            client.ingest("beams", write_beams({"b": 0.001, "c": 0.001}, 18), replace=True)
        assert len(error.value.acknowledgements) == 20


def write_pressure_levels(path: Path, day: int, levels: list[float]) -> Path:
    """Each value of t equals its level."""
    granule = xr.load_dataset(write_granule(path), decode_times=False)
    granule["t"] = ("level", "reading"), [[level] * 3 for level in levels]
    granule = granule.assign_coords(level=("level", levels, {"units": "hPa"}), time=((), day, granule.time.attrs))
    granule.drop_vars("sst").to_netcdf(path)
    return path


@pytest.mark.filterwarnings("ignore:.*is named")
def test_rerun_finds_legacy_tile_with_another_level_order(
    cluster: LocalCluster, release_data: ReleaseData, tmp_path: Path
) -> None:
    paths = [
        write_pressure_levels(tmp_path / f"{day}.nc", day, levels)
        for day, levels in enumerate([[500.0, 850.0], [500.0, 850.0], [850.0, 500.0]])
    ]
    release_cluster = dataclasses.replace(cluster, command=release_data.cluster.command)
    with release_cluster.run_nodes():
        release_cluster.run_command("ingest", "pressures", *paths)
    with cluster.run_nodes() as client:
        versions = {tile["tile_id"]: tile["version"] for tile in client.list_tiles("pressures")}
        for path in paths[:2]:
            assert client.ingest("pressures", path)[0].version == versions[path.name]
        with pytest.raises(kelvin.IngestError, match="already has different content"):
            client.ingest("pressures", paths[2])
    with cluster.run_nodes() as client:
        client.ingest("pressures", paths[2], replace=True)
        result = client.query(
            {
                "dataset": "pressures",
                "bbox": [0, 0, 4, 4],
                "grid": {"width": 1, "height": 1},
                "aggregates": {f"sum_{index}": {"op": "sum", "value": f"t_{index}"} for index in range(2)},
            }
        )
        assert [result.sum_0.item(), result.sum_1.item()] == [9 * 500, 9 * 850]
