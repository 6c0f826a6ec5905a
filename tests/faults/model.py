"""The tiles and queries of the workload, and their results as NumPy computes them.

A content is a numbered set of readings. Each has one marker reading, in a 2-degree cell south of 80 S that no other
reading falls in, so a grid of all readings shows how many times it contains each content. Coordinates are multiples of
1/64 degree and values are integers, so the expected results involve no rounding but the division of `mean`.
"""

import functools
import hashlib
import itertools
import math
from collections import Counter
from collections.abc import Iterable, Mapping
from dataclasses import dataclass
from typing import Any

import numpy as np
import numpy.typing as npt

Array = npt.NDArray[Any]
Ring = tuple[tuple[int, int], ...]
Polygon = tuple[Ring, ...]

BASE_CONTENT_COUNT = 24
"""Contents below this index are large and stay live, so that queries run for seconds."""

MUTABLE_TILE_COUNT = 16
CONTENTS_PER_TILE = 3
_FIRST_SMALL_CONTENT = BASE_CONTENT_COUNT + MUTABLE_TILE_COUNT * CONTENTS_PER_TILE
CONTENT_COUNT = _FIRST_SMALL_CONTENT + 20

EXTRA_CONTENTS = {
    "default": [],
    "large": list(range(BASE_CONTENT_COUNT)) * 2,
    "many_tiles": list(range(_FIRST_SMALL_CONTENT, CONTENT_COUNT)) * 850,
}
"""By dataset, its further tiles. Queries share scans of `large`, and plan the 17,000 of `many_tiles` in windows."""

_VALUE_LIMIT = 4096
_BIN_COUNT = 4
_DAY_COUNT = 8
_GLOBE = (-180, -90, 180, 90)
_POLAR_EXTENT = (-9_000_000, -9_000_000, 9_000_000, 9_000_000)
_POLAR_RADIUS_METERS = 6_371_228
_EDGE_TOLERANCE_METERS = 2.0**-14
_MARKER_DEGREES = 2
_MAX_MARKER_COUNT = 1000
COSTLY_CONDITION = "sin(value) + cos(value) + atan(value) < 4"  # true for every reading


@dataclass(frozen=True)
class Readings:
    lat: Array
    lon: Array
    value: Array


@dataclass(frozen=True)
class Shape:
    """A query. Each operation gives the array of its name; weight is its share of the workload."""

    resolution: float
    operations: tuple[str, ...]
    strategies: tuple[str, ...]
    weight: int
    box: tuple[int, int, int, int] = _GLOBE
    days: range | None = None
    """The selected values of get_day."""
    min_value: int = 0
    mask: tuple[Polygon, ...] = ()
    is_polar: bool = False
    """Whether box and resolution are metres on the original EASE-Grid of the north."""

    def selects_all_readings(self) -> bool:
        return (self.box, self.days, self.min_value, self.mask) == (_GLOBE, None, 0, ())

    def get_grid_size(self) -> tuple[int, int]:
        """Return the width and the height."""
        west, south, east, north = self.box
        span = east - west if self.is_polar else (east - west) % 360 or 360
        return round(span / self.resolution), round((north - south) / self.resolution)


_ALL_STRATEGIES = ("auto", "replicated", "partitioned", "hybrid")

# A polygon with a hole, one that overlaps it, one across the antimeridian, and a polar cap. Each slope is a power of
# two, so float64 arithmetic is exact for the readings on an edge.
_MASK: tuple[Polygon, ...] = (
    (((-120, -60), (40, -60), (40, 50), (-120, 50), (-120, -60)), ((-90, -30), (-26, -30), (-58, 34), (-90, -30))),
    (((-40, 0), (24, -64), (88, 0), (24, 64), (-40, 0)),),
    (((100, -70), (228, -70), (164, 58), (100, -70)),),
    (((-180, 70), (180, 70), (180, 90), (-180, 90), (-180, 70)),),
)

# With four compute nodes of 16 MiB, a few "medium" queries fill the memory and "passes" exceeds it.
SHAPES = {
    "coarse": Shape(2, ("count", "sum", "mean", "min", "histogram"), _ALL_STRATEGIES, 10),
    "median": Shape(2, ("count", "median"), _ALL_STRATEGIES, 2),
    "medium": Shape(0.5, ("count", "sum", "max"), _ALL_STRATEGIES, 6),
    "large": Shape(0.25, ("count", "sum"), ("auto", "partitioned"), 2),
    "passes": Shape(0.125, ("count", "sum", "max"), ("auto",), 1),
    "oversized": Shape(0.002, ("count", "sum", "max"), ("replicated",), 1),
    "small": Shape(1, ("count", "max"), ("auto",), 4, (10, -10, 30, 10), range(2, 6)),
    "filtered": Shape(2, ("count", "max"), _ALL_STRATEGIES, 1, days=range(1, 7), min_value=1000),
    "east": Shape(1, ("count", "sum"), _ALL_STRATEGIES, 1, (-60, -70, 180, 60)),
    "pacific": Shape(2, ("count", "histogram"), _ALL_STRATEGIES, 1, (41, -61, -19, 75), min_value=100),
    "tropics": Shape(1, ("count", "min"), _ALL_STRATEGIES, 1, (0, -45, 360, 35), range(7)),
    "masked": Shape(1, ("count", "sum"), _ALL_STRATEGIES, 0, mask=_MASK),
    "masked_pacific": Shape(2, ("count", "median"), _ALL_STRATEGIES, 0, (41, -61, -19, 75), mask=_MASK),
    "polar": Shape(50_000, ("count", "sum"), _ALL_STRATEGIES, 0, _POLAR_EXTENT, is_polar=True),
}

OVERLAPPING_SHAPES = ("coarse", "coarse", "coarse", "median", "filtered", "filtered", "pacific", "pacific")
"""Shapes with enough readings, and few enough cells, to share scans with the others of their box."""


def create_query(dataset: str, shape_name: str, strategy: str) -> dict[str, Any]:
    shape = SHAPES[shape_name]
    aggregates: dict[str, dict[str, Any]] = {name: {"op": name, "value": "value"} for name in shape.operations}
    if "histogram" in aggregates:
        aggregates["histogram"] |= {"range": [0, _VALUE_LIMIT], "bins": _BIN_COUNT}
    query = {
        "dataset": dataset,
        "bbox": shape.box,
        "grid": {"resolution": shape.resolution},
        "where": COSTLY_CONDITION + (f" and value >= {shape.min_value}" if shape.min_value else ""),
        "aggregates": aggregates,
        "strategy": strategy,
    }
    if shape.is_polar:
        query["grid"] = {"crs": "EPSG:3408", "extent": query.pop("bbox"), "resolution": shape.resolution}
    if shape.days:
        query["time"] = [f"2026-01-{day + 1:02}" for day in (shape.days.start, shape.days.stop)]
    if shape.mask:
        query["mask"] = {"type": "MultiPolygon", "coordinates": shape.mask}
    return query


def get_day(content: int) -> int:
    """Return the time of the content's readings, in days since 2026-01-01."""
    return content % _DAY_COUNT


@functools.cache
def create_readings(content: int) -> Readings:
    """Return a sheared swath. Some cross the antimeridian, and content 0 reaches the pole."""
    random = np.random.default_rng(content)
    size, spacing = (384, 8) if content < BASE_CONTENT_COUNT else (96, 40)
    if content >= _FIRST_SMALL_CONTENT:
        size, spacing = 8, 64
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
    marker_counts = np.minimum(markers, _MAX_MARKER_COUNT).astype(int)
    return [int(content) for content in np.repeat(np.arange(markers.size), marker_counts)]


def hash_arrays(arrays: Mapping[str, Array]) -> dict[str, str]:
    """Return a digest of each array's float64 bits."""
    return {
        name: hashlib.sha256(np.ascontiguousarray(array, np.float64).data).hexdigest()[:16]
        for name, array in arrays.items()
    }


def evaluate_mask(mask: Iterable[Polygon], lat: Array, lon: Array) -> Array:
    """Return whether each position is inside mask, by the rules of docs/queries.md and without a division."""
    is_selected = np.zeros(lat.shape, bool)
    for polygon, shift in itertools.product(mask, (-360, 0, 360)):
        is_inside = np.zeros(lat.shape, bool)
        for edge in itertools.chain.from_iterable(map(itertools.pairwise, polygon)):
            (x0, y0), (x1, y1) = sorted(edge, key=lambda vertex: vertex[1])
            is_in_range = (y0 <= lat) & ((lat < y1) | (y1 == 90))
            is_inside ^= is_in_range & ((lon + shift - x0) * (y1 - y0) < (lat - y0) * (x1 - x0))
        is_selected |= is_inside
    return is_selected


def _locate_readings(shape: Shape, readings: Readings) -> tuple[Array, Array, Array]:
    """Return each reading's row and column, and whether it is in the grid."""
    width, height = shape.get_grid_size()
    west, south, _, north = shape.box
    if shape.is_polar:
        radius, angle = 2 * _POLAR_RADIUS_METERS * np.sin(np.radians(45 - readings.lat / 2)), np.radians(readings.lon)
        x, y = radius * np.array([np.sin(angle), -np.cos(angle)]) + _EDGE_TOLERANCE_METERS
        rows, columns = np.floor(np.array([y - south, x - west]) / shape.resolution).astype(int)
        return rows, columns, (rows >= 0) & (rows < height) & (columns >= 0) & (columns < width)
    rows = np.minimum(((readings.lat - south) / shape.resolution).astype(int), height - 1)
    columns = ((readings.lon - west) % 360 / shape.resolution).astype(int)
    return rows, columns, (readings.lat >= south) & ((readings.lat < north) | (north == 90)) & (columns < width)


def _map_readings(shape: Shape, contents: Iterable[int]) -> tuple[Array, Array]:
    """Return the cell index and value of each selected reading."""
    width, _ = shape.get_grid_size()
    cells, values = [np.zeros(0, int)], [np.zeros(0)]
    for content, tile_count in Counter(contents).items():
        if shape.days and get_day(content) not in shape.days:
            continue
        readings = create_readings(content)
        rows, columns, is_selected = _locate_readings(shape, readings)
        is_selected &= readings.value >= shape.min_value
        if shape.mask:
            is_selected &= evaluate_mask(shape.mask, readings.lat, readings.lon)
        cells += [(rows * width + columns)[is_selected]] * tile_count
        values += [readings.value[is_selected]] * tile_count
    return np.concatenate(cells), np.concatenate(values)


def _add_contents(shape: Shape, state: dict[str, Array], contents: Iterable[int]) -> dict[str, Array]:
    """Return a copy of state that includes contents."""
    cells, values = _map_readings(shape, contents)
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
    cell_count = math.prod(shape.get_grid_size())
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
        lower, upper = (
            arrays["median"].take((np.cumsum(count) - count + rank).astype(int), mode="clip") % _VALUE_LIMIT
            for rank in ((count - 1) // 2, count // 2)
        )
        arrays["median"] = (lower + upper) / 2
    for name in arrays.keys() & {"mean", "min", "max", "median"}:
        arrays[name] = np.where(count > 0, arrays[name], np.nan)
    return hash_arrays(arrays)
