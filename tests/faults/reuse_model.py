"""The tiles and queries of the reuse workload, and a reference that evaluates a query's JSON with NumPy and PROJ.

Unlike in model.py, coordinates are any float32 values, each scan line has its own time, and values can be missing.
Values and weights are short binary fractions, so that float64 sums of them and of their products are exact.
"""

import functools
import json
import re
from collections.abc import Callable
from dataclasses import dataclass
from pathlib import Path
from random import Random
from typing import Any

import numpy as np
import pyproj
import xarray as xr

from faults import model
from faults.model import Array

Query = dict[str, Any]

CONTENT_COUNT = 120
SMALL_CONTENTS = range(model.BASE_CONTENT_COUNT, CONTENT_COUNT - 3)
EXTREME_CONTENTS = range(SMALL_CONTENTS.stop, CONTENT_COUNT)
"""They need other accumulators than the rest: their values are negative, large, or have a finer quantum."""

_EPOCH = np.datetime64("2026-01-01T00", "h")
_HOUR_COUNT = 12 * 24
_STEP_HOURS = {"P1D": 24, "P2D": 48}


@dataclass(frozen=True)
class Readings:
    lat: Array
    lon: Array
    hour: Array
    value: Array
    weight: Array
    """NaN everywhere if the tile lacks the variable."""


_EXPRESSIONS: dict[str, Callable[[Readings], Array]] = {
    "value": lambda readings: readings.value,
    "weight": lambda readings: readings.weight,
    "weight - 1": lambda readings: readings.weight - 1,
    "value >= 100": lambda readings: readings.value >= 100,
    "value >= 101": lambda readings: readings.value >= 101,
    "weight > 1": lambda readings: readings.weight > 1,
    "lat < 60.5": lambda readings: readings.lat < 60.5,
    model.COSTLY_CONDITION: lambda readings: ~np.isnan(readings.value),
}


def _create_family(grid: Query, bbox: list[int] | None = None, where: str | None = None, **aggregates: Query) -> Query:
    return {
        "bbox": bbox or (None if "crs" in grid else [-180, -90, 180, 90]),
        "grid": grid,
        "where": where,
        "aggregates": {"count": {"op": "count"}}
        | {name: {"op": name, "value": "value"} | keys for name, keys in aggregates.items()},
    }


_POLAR_GRID = {"crs": "EPSG:6931", "extent": [-9e6, -9e6, 9e6, 9e6], "resolution": 60_000}

# Consecutive families differ in one detail, so that a state of the wrong one would give a wrong result.
FAMILIES = (
    _create_family({"resolution": 1}, sum={"weight": "weight"}, mean={"weight": "weight"}),
    _create_family({"resolution": 1}, sum={"weight": "weight"}, mean={"weight": "weight - 1"}),
    _create_family({"resolution": 0.25}, sum={"where": "value >= 100"}, max={}),
    _create_family({"resolution": 0.25}, sum={"where": "value >= 101"}, max={}),
    _create_family({"resolution": 2, "time_step": "P1D"}, where=model.COSTLY_CONDITION, mean={}, min={}),
    _create_family({"resolution": 2, "time_step": "P2D"}, where=model.COSTLY_CONDITION, mean={}, min={}),
    _create_family({"resolution": 0.5, "time_step": "P2D"}, sum={}),
    _create_family({"resolution": 2}, [100, -60, -80, 80], median={}, histogram={"range": [0, 256], "bins": 4}),
    _create_family({"resolution": 2}, [100, -60, -80, 80], "weight > 1", median={"where": "lat < 60.5"}),
    _create_family(_POLAR_GRID, mean={"weight": "weight"}, max={}),
    _create_family(_POLAR_GRID | {"crs": "EPSG:6932"}, mean={"weight": "weight"}, max={}),
    _create_family(
        {"crs": "EPSG:6933", "extent": [-17e6, -7e6, 17e6, 7e6], "resolution": 200_000, "time_step": "P2D"}, sum={}
    ),
)


def remove_bases(query: Query, random: Random) -> Query:
    """Return a costly variant of query that no kept state serves, so that identical queries wait for it."""
    return query | {"where": f"{model.COSTLY_CONDITION} + {random.randrange(1 << 30)}"}


def draw_query(dataset: str, random: Random) -> Query:
    """Return a query of a random family. Its time range often equals, extends or shifts that of an earlier one."""
    query = random.choice(FAMILIES) | {"dataset": dataset}
    if "time_step" in query["grid"] or random.random() < 0.7:
        hours = (
            random.choice((0, 0, 48, 48, 96, 7)),
            random.choice((144, 192, 240, random.randrange(120, _HOUR_COUNT))),
        )
        query["time"] = [str(_EPOCH + hour) for hour in hours]
    if random.random() < 0.1:
        query["strategy"] = random.choice(("partitioned", "hybrid"))
    return query


@functools.cache
def create_readings(content: int) -> Readings:
    random = np.random.default_rng([1, content])
    shape = (192, 200) if content < model.BASE_CONTENT_COUNT else (24, 140)
    rows, columns = np.indices(shape)
    lat = random.uniform(-89, 89 - 0.2 * shape[0]) + rows * 0.19 + np.sin(columns / 30) / 2
    lon = (random.uniform(0, 360) + columns * 0.23 + rows * 0.07) % 360 - 180
    hour = random.integers(_HOUR_COUNT - 24) + rows * 24 // shape[0]
    value = random.integers(1, 4096, shape) / 16
    if content in EXTREME_CONTENTS:
        value *= (-1, 4096, 1 / 256)[content - EXTREME_CONTENTS.start]
    weight = random.integers(0, 24, shape) / 8
    value[random.random(shape) < 0.05] = np.nan
    weight[random.random(shape) < (1 if content % 7 == 6 else 0.05)] = np.nan
    return Readings(lat.astype(np.float32).astype(float), lon.astype(np.float32).astype(float), hour, value, weight)


def write_file(content: int, path: Path) -> None:
    readings = create_readings(content)
    dimensions = ("y", "x")
    coordinates = {
        "lat": (dimensions, readings.lat.astype(np.float32), {"units": "degrees_north"}),
        "lon": (dimensions, readings.lon.astype(np.float32), {"units": "degrees_east"}),
        "time": ("y", readings.hour[:, 0].astype(float), {"units": "hours since 2026-01-01", "standard_name": "time"}),
    }
    arrays = {"value": readings.value, "weight": readings.weight}
    variables = {
        name: (dimensions, array.astype(np.float32)) for name, array in arrays.items() if not np.isnan(array).all()
    }
    xr.Dataset(variables, coordinates).to_netcdf(path)


def _get_grid_size(grid: Query, bbox: list[float]) -> tuple[int, int]:
    """Return the width and the height."""
    west, south, east, north = grid.get("extent", bbox)
    span = east - west if "crs" in grid else (east - west) % 360 or 360
    return round(span / grid["resolution"]), round((north - south) / grid["resolution"])


@functools.cache
def _locate_readings(area_json: str, content: int) -> Array:
    """Return each reading's index in one step of the grid, or -1."""
    grid, bbox = json.loads(area_json)
    readings = create_readings(content)
    width, height = _get_grid_size(grid, bbox)
    west, south, _, _ = grid.get("extent", bbox)
    if "crs" in grid:
        x, y = pyproj.Proj(grid["crs"])(readings.lon, readings.lat)
        offsets = np.array([x - west, y - south]) + 2.0**-14
    else:
        offsets = np.array([(readings.lon - west) % 360, readings.lat - south]) + 2.0**-38
    columns, rows = np.floor(offsets / grid["resolution"]).astype(int)
    return np.where((columns >= 0) & (columns < width) & (rows >= 0) & (rows < height), rows * width + columns, -1)


def _select_readings(query: Query, contents: tuple[int, ...]) -> tuple[Readings, Array, int]:
    """Return the selected readings, their cell indices, and the number of cells."""
    readings = Readings(
        *(
            np.concatenate([getattr(create_readings(content), name).ravel() for content in contents])
            for name in Readings.__annotations__
        )
    )
    area_json = json.dumps([query["grid"], query["bbox"]])
    cells = np.concatenate([_locate_readings(area_json, content).ravel() for content in contents])
    width, height = _get_grid_size(query["grid"], query["bbox"])
    is_selected, step_count = cells >= 0, 1
    if "time" in query:
        start, end = (int((np.datetime64(text, "h") - _EPOCH).astype(int)) for text in query["time"])
        is_selected &= (readings.hour >= start) & (readings.hour < end)
        if step_hours := _STEP_HOURS.get(query["grid"].get("time_step")):
            cells += (readings.hour - start) // step_hours * width * height
            step_count = -((start - end) // step_hours)
    if query["where"]:
        is_selected &= _EXPRESSIONS[re.sub(r" \+ \d+$", "", query["where"])](readings)  # see remove_bases
    selection = Readings(*(array[is_selected] for array in vars(readings).values()))
    return selection, cells[is_selected], step_count * width * height


def _compute_array(aggregate: Query, readings: Readings, cells: Array, cell_count: int) -> Array:
    values, weights, condition = (
        _EXPRESSIONS[aggregate[key]](readings) if key in aggregate else np.ones(cells.size)
        for key in ("value", "weight", "where")
    )
    is_used = (condition != 0) & ~np.isnan(values) & ~np.isnan(weights)
    cells, values, weights = cells[is_used], values[is_used], weights[is_used]
    count = np.bincount(cells, minlength=cell_count)
    result = np.full(cell_count, np.nan)
    match aggregate["op"]:
        case "count":
            return count
        case "sum":
            return np.bincount(cells, values * weights, cell_count) + 0.0
        case "mean":
            total, weight_total = (np.bincount(cells, terms, cell_count) for terms in (values * weights, weights))
            return np.divide(total, weight_total, result, where=weight_total != 0) + 0.0
        case "min" | "max":
            (np.fmin if aggregate["op"] == "min" else np.fmax).at(result, cells, values)
        case "median":
            sorted_values, starts = values[np.lexsort((values, cells))], (np.cumsum(count) - count)[count > 0]
            lower, upper = (sorted_values[starts + rank[count > 0] // 2] for rank in (count - 1, count))
            result[count > 0] = (lower + upper) / 2
        case "histogram":
            (low, high), bin_count = aggregate["range"], aggregate["bins"]
            bins = np.minimum(np.floor((values - low) * bin_count / (high - low)), bin_count - 1).astype(int)
            is_in_range = (values >= low) & (values <= high)
            return np.bincount((cells * bin_count + bins)[is_in_range], minlength=cell_count * bin_count)
    return result


def compute_digests(query_json: str, contents: tuple[int, ...]) -> dict[str, str]:
    """Return model.hash_arrays of the exact result of a query over contents."""
    query = json.loads(query_json)
    selection = _select_readings(query, contents)
    return model.hash_arrays({name: _compute_array(keys, *selection) for name, keys in query["aggregates"].items()})
