"""The tiles and queries of the workload, and their results as NumPy computes them.

A content is a numbered set of readings. Each has one marker reading, in a 2-degree cell south of 80 S that no other
reading falls in, so a grid shows how many times it contains each content. Coordinates are multiples of 1/64 degree
and values are integers, so the expected results involve no rounding but the division of `mean`.
"""

import functools
import hashlib
from collections.abc import Iterable, Mapping
from dataclasses import dataclass
from typing import Any

import numpy as np
import numpy.typing as npt

Array = npt.NDArray[Any]

BASE_CONTENT_COUNT = 24
"""Contents below this index are large and stay live, so that queries run for seconds."""

MUTABLE_TILE_COUNT = 16
CONTENTS_PER_TILE = 3
CONTENT_COUNT = BASE_CONTENT_COUNT + MUTABLE_TILE_COUNT * CONTENTS_PER_TILE

_VALUE_LIMIT = 4096
_BIN_COUNT = 4
_MARKER_DEGREES = 2
_COSTLY_CONDITION = "sin(value) + cos(value) + atan(value) < 4"  # true for every reading


@dataclass(frozen=True)
class Readings:
    lat: Array
    lon: Array
    value: Array


@dataclass(frozen=True)
class Shape:
    """A global query. Each operation gives the array of its name; weight is its share of the workload."""

    resolution: float
    operations: tuple[str, ...]
    strategies: tuple[str, ...]
    weight: int


_ALL_STRATEGIES = ("auto", "replicated", "partitioned", "hybrid")

# With four compute nodes of 16 MiB, a few "medium" queries fill the memory and "passes" exceeds it.
SHAPES = {
    "coarse": Shape(2, ("count", "sum", "mean", "min", "histogram"), _ALL_STRATEGIES, 10),
    "median": Shape(2, ("count", "median"), _ALL_STRATEGIES, 2),
    "medium": Shape(0.5, ("count", "sum", "max"), _ALL_STRATEGIES, 6),
    "large": Shape(0.25, ("count", "sum"), ("auto", "partitioned"), 2),
    "passes": Shape(0.125, ("count", "sum", "max"), ("auto",), 1),
    "oversized": Shape(0.002, ("count", "sum", "max"), ("replicated",), 1),
}


def create_query(dataset: str, shape_name: str, strategy: str) -> dict[str, Any]:
    shape = SHAPES[shape_name]
    aggregates: dict[str, dict[str, Any]] = {name: {"op": name, "value": "value"} for name in shape.operations}
    if "histogram" in aggregates:
        aggregates["histogram"] |= {"range": [0, _VALUE_LIMIT], "bins": _BIN_COUNT}
    return {
        "dataset": dataset,
        "bbox": [-180, -90, 180, 90],
        "grid": {"resolution": shape.resolution},
        "where": _COSTLY_CONDITION,
        "aggregates": aggregates,
        "strategy": strategy,
    }


@functools.cache
def create_readings(content: int) -> Readings:
    """Return a sheared swath. Some cross the antimeridian, and content 0 reaches the pole."""
    random = np.random.default_rng(content)
    size, spacing = (384, 8) if content < BASE_CONTENT_COUNT else (96, 40)
    rows, columns = np.indices((size, size))
    south = 90 * 64 - (size - 1) * spacing if content == 0 else random.integers(-78 * 64, 28 * 64)
    lat = (south + rows * spacing) / 64
    lon = (random.integers(360 * 64) + columns * spacing + rows * 3) % (360 * 64) / 64 - 180
    marker_row, marker_column = divmod(content, 360 // _MARKER_DEGREES)
    lat[0, 0], lon[0, 0] = -89 + marker_row * _MARKER_DEGREES, -179 + marker_column * _MARKER_DEGREES
    return Readings(lat, lon, random.integers(1, _VALUE_LIMIT, (size, size)))


def identify_contents(count: Array) -> list[int]:
    """Return each content as many times as its marker appears in a global grid of counts."""
    factor = count.shape[1] * _MARKER_DEGREES // 360
    markers = count[: 5 * factor].reshape(5, factor, -1, factor).sum(axis=(1, 3)).ravel()
    return [int(content) for content in np.repeat(np.arange(markers.size), np.minimum(markers, 10).astype(int))]


def hash_arrays(arrays: Mapping[str, Array]) -> dict[str, str]:
    """Return a digest of each array's float64 bits."""
    return {
        name: hashlib.sha256(np.ascontiguousarray(array, np.float64).data).hexdigest()[:16]
        for name, array in arrays.items()
    }


def _map_readings(resolution: float, contents: Iterable[int]) -> tuple[Array, Array]:
    """Return the cell index and value of each reading."""
    width, height = round(360 / resolution), round(180 / resolution)
    cells, values = [np.zeros(0, int)], [np.zeros(0)]
    for readings in map(create_readings, contents):
        rows = np.minimum(((readings.lat + 90) / resolution).astype(int), height - 1)
        cells.append((rows * width + ((readings.lon + 180) / resolution).astype(int)).ravel())
        values.append(readings.value.ravel())
    return np.concatenate(cells), np.concatenate(values)


def _add_contents(shape: Shape, state: dict[str, Array], contents: Iterable[int]) -> dict[str, Array]:
    """Return a copy of state that includes contents."""
    cells, values = _map_readings(shape.resolution, contents)
    state = {name: array.copy() for name, array in state.items()}
    np.add.at(state["count"], cells, 1.0)
    for name, function in (("sum", np.add), ("min", np.minimum), ("max", np.maximum)):
        if name in state:
            function.at(state[name], cells, values)
    if "histogram" in state:
        np.add.at(state["histogram"], cells * _BIN_COUNT + (values * _BIN_COUNT // _VALUE_LIMIT).astype(int), 1.0)
    if "median" in state:  # the sorted (cell, value) pairs, packed into one integer each
        added_keys = np.sort(cells * _VALUE_LIMIT + values.astype(int))
        state["median"] = np.sort(np.concatenate([state["median"], added_keys]), kind="stable")
    return state


@functools.lru_cache(maxsize=16)
def _compute_base_state(shape: Shape, contents: tuple[int, ...]) -> dict[str, Array]:
    cell_count = round(360 / shape.resolution) * round(180 / shape.resolution)
    state: dict[str, Array] = {
        "count": np.zeros(cell_count),
        "sum": np.zeros(cell_count),
        "min": np.full(cell_count, np.inf),
        "max": np.full(cell_count, -np.inf),
        "histogram": np.zeros(cell_count * _BIN_COUNT),
        "median": np.zeros(0, int),
    }
    return _add_contents(shape, {name: state[name] for name in shape.operations if name in state}, contents)


@functools.cache
def compute_digests(shape_name: str, contents: tuple[int, ...]) -> dict[str, str]:
    """Return hash_arrays of the exact result over contents."""
    shape = SHAPES[shape_name]
    base_state = _compute_base_state(shape, tuple(content for content in contents if content < BASE_CONTENT_COUNT))
    arrays = _add_contents(shape, base_state, (content for content in contents if content >= BASE_CONTENT_COUNT))
    count = arrays["count"]
    if "mean" in shape.operations:
        arrays["mean"] = arrays["sum"] / np.maximum(count, 1)
    if "median" in arrays:
        ranks = (np.cumsum(count) - count + (count - 1) // 2).astype(int)
        arrays["median"] = arrays["median"][ranks] % _VALUE_LIMIT
    for name in arrays.keys() & {"mean", "min", "max", "median"}:
        arrays[name] = np.where(count > 0, arrays[name], np.nan)
    return hash_arrays(arrays)
