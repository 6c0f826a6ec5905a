"""Prototype of K840's first option: a query skips the readings that an earlier tile of its snapshot has too.

A tile's masks are its variable `repeats`, in which bit n is set where the nth upload has the same reading. A query
tests the bits of its snapshot's tiles in `where`, so an unchanged cluster runs what a mask in the scan would do.

Usage: python benchmarks/repeat_masks.py CLUSTER_DIRECTORY OUTPUT_DIRECTORY
"""

import subprocess
import sys
from os import environ
from pathlib import Path
from typing import Any

import numpy as np
import xarray as xr

import kelvin

CLUSTER_DIRECTORY, OUTPUT_DIRECTORY = map(Path, sys.argv[1:])
CLIENT = kelvin.connect(CLUSTER_DIRECTORY)
START = np.datetime64("2026-01-01", "ms")
AGGREGATES = {"n": {"op": "count", "value": "v"}, "total": {"op": "sum", "value": "v"}}
GRID = {"bbox": [0, 0, 4, 3], "grid": {"resolution": 0.1}}


def list_readings(tile: xr.Dataset, names: list[str]) -> list[tuple[float, ...]]:
    columns = [
        tile[name].broadcast_like(tile.v).transpose(*tile.v.dims).values.ravel()
        for name in ["time", "lat", "lon", *names]
    ]
    return list(zip(columns[0].tolist(), *(column.astype("f4").tolist() for column in columns[1:]), strict=True))


class MaskedDataset:
    def __init__(self, name: str, compared_names: list[str]) -> None:
        self.name = name
        self.compared_names = compared_names
        self.upload_count = 0
        self.live_tiles: dict[str, tuple[int, set[tuple[float, ...]]]] = {}

    def ingest_tile(self, tile_id: str, tile: xr.Dataset, **options: Any) -> None:
        readings = list_readings(tile, self.compared_names)
        self.live_tiles.pop(tile_id, None)
        masks = [sum(bit for bit, other in self.live_tiles.values() if reading in other) for reading in readings]
        path = OUTPUT_DIRECTORY / tile_id
        tile.assign(repeats=(tile.v.dims, np.array(masks, "i4").reshape(tile.v.shape))).to_netcdf(path)
        CLIENT.ingest(self.name, path, keep_both=True, replace=True, **options)
        self.live_tiles[tile_id] = (1 << self.upload_count, set(readings))
        self.upload_count += 1

    def delete_tile(self, tile_id: str) -> None:
        CLIENT.delete_tile(self.name, tile_id)
        del self.live_tiles[tile_id]

    def create_query(self, where: str = "True", **fields: Any) -> dict[str, Any]:
        live_bits = sum(bit for bit, _ in self.live_tiles.values())
        condition = f"(repeats & {live_bits}) == 0 and ({where})"
        return {"dataset": self.name, "aggregates": AGGREGATES, "where": condition} | GRID | fields

    def count_values(self, where: str = "True", **fields: Any) -> int:
        return int(CLIENT.query(self.create_query(where, **fields)).n.sum())


def create_series(first_lon: float = 0.05) -> xr.Dataset:
    values = np.random.default_rng(1).integers(0, 100, (49, 30, 39)).astype("f4")
    lat, lon = (np.round(first_lon + 0.1 * np.arange(count), 2) for count in values.shape[1:])
    coordinates = {"time": START + np.arange(49).astype("m8[h]"), "lat": lat, "lon": lon}
    return xr.Dataset({"v": (("time", "lat", "lon"), values)}, coordinates)


def split_days(series: xr.Dataset) -> tuple[xr.Dataset, xr.Dataset]:
    return series.isel(time=slice(0, 25)), series.isel(time=slice(24, None))


def check_history() -> None:
    """Ingest, replace and delete random windows, then compact, and compare every snapshot with its distinct readings."""
    random, series, dataset = np.random.default_rng(2), create_series(), MaskedDataset("history", ["v"])
    snapshots = []
    for _ in range(30):
        tile_id = f"tile_{random.integers(6)}"
        if tile_id in dataset.live_tiles and len(dataset.live_tiles) > 1 and random.random() < 0.4:
            dataset.delete_tile(tile_id)
        else:
            hour, column = random.integers(30), random.integers(20)
            dataset.ingest_tile(tile_id, series.isel(time=slice(hour, hour + 19), lon=slice(column, column + 19)))
        readings = set().union(*(readings for _, readings in dataset.live_tiles.values()))
        query = dataset.create_query()
        query["snapshot_version"] = int(CLIENT.query(query).attrs["snapshot_version"])
        snapshots.append((query, len(readings), sum(reading[3] for reading in readings)))
    for phase in ("tiles", "segments"):
        results = [(CLIENT.query(query | {"cache": False}), count, total) for query, count, total in snapshots]
        exact_count = sum(result.n.sum() == count and result.total.sum() == total for result, count, total in results)
        print(f"history on {phase}: {int(exact_count)} of {len(snapshots)} snapshots are exact")
        subprocess.run(
            [environ["KELVIN_COMMAND"], "dataset", "compact", "--cluster", CLUSTER_DIRECTORY, "history"], check=True
        )


def ingest_pair(name: str, tiles: tuple[xr.Dataset, ...], compared_names: list[str], **options: Any) -> MaskedDataset:
    dataset = MaskedDataset(name, compared_names)
    for index, tile in enumerate(tiles):
        dataset.ingest_tile(f"tile_{index}", tile, **options)
    return dataset


def check_other_variables() -> None:
    first, second = split_days(create_series())
    tiles = first.assign(orbit=1), second.assign(orbit=2)
    for names in (["v"], ["v", "orbit"]):
        dataset = ingest_pair("orbit_" + names[-1], tiles, names)
        print(f"compared {names}: {dataset.count_values()} values, expected {create_series().v.size};")
        print(f"  of orbit 2: {dataset.count_values('orbit == 2')}, expected {second.v.size}")
    dataset = ingest_pair("wind", (first, second.assign(wind=second.v + 1)), ["v"])
    wind_count = dataset.count_values(aggregates={"n": {"op": "count", "value": "wind"}})
    print(f"a variable of the later file alone: {wind_count} values, expected {second.v.size}")


def count_order_dependent_cells(name: str, tiles: tuple[xr.Dataset, ...], footprints: bool) -> None:
    datasets = [ingest_pair(f"{name}_{step + 1}", tiles[::step], ["v"], footprints=footprints) for step in (1, -1)]
    forward, backward = (CLIENT.query(dataset.create_query(footprints=footprints)).total for dataset in datasets)
    print(f"{name}: {int((forward != backward).sum())} of {forward.size} sums depend on the order of ingest")


def check_order() -> None:
    first, second = split_days(create_series(0.0))
    count_order_dependent_cells("equal_positions", (first, second), False)
    second = second.assign_coords(lat=second.lat.astype("f4"), lon=second.lon.astype("f4"))
    count_order_dependent_cells("float32_positions", (first, second), False)
    rows, columns = np.mgrid[:60, :30]
    lat, lon = 0.2 + 0.03 * rows + 0.0002 * rows**2, 0.5 + 0.1 * columns + 0.00005 * rows**2
    coordinates = {
        "lat": (("y", "x"), lat),
        "lon": (("y", "x"), lon),
        "time": ("y", START + rows[:, 0].astype("m8[s]")),
    }
    swath = xr.Dataset({"v": (("y", "x"), np.random.default_rng(3).random(lat.shape))}, coordinates)
    count_order_dependent_cells("footprints", (swath.isel(y=slice(0, 32)), swath.isel(y=slice(30, 60))), True)


def check_equal_measurements() -> None:
    """Two forecasts of rain without a reference time have a common step, and are mostly dry."""
    random = np.random.default_rng(4)
    tiles = tuple(
        day.assign(v=day.v.where(random.random(day.v.shape) < 0.2, 0) * random.random())
        for day in split_days(create_series())
    )
    query = ingest_pair("dry", tiles, ["v"]).create_query(time=["2026-01-02T00:00:00Z", "2026-01-02T00:01:00Z"])
    result = CLIENT.query(query)
    expected = np.mean([tiles[0].v[-1], tiles[1].v[0]])
    print(f"two forecasts: {int(result.n.sum())} values, expected {2 * tiles[0].v[0].size};")
    print(f"  mean {float(result.total.sum() / result.n.sum()):.3f}, expected {expected:.3f}")


check_other_variables()
check_order()
check_equal_measurements()
check_history()
