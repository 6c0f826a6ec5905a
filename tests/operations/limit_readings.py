"""Seeded points with integer variables, and the results that NumPy computes from them for limit_queries."""

import functools
from pathlib import Path

import numpy as np
import xarray as xr
from faults.model import Array

from kelvin.transport import JsonObject
from operations.limit_queries import DATASET, MASK_BOX, REGIONAL_DATASET, START_TIME

SEED = 1

_READING_COUNT = 2000
_VARIABLE_COUNT = 129
_COORDINATE_SCALES = {DATASET: 1 / 64, REGIONAL_DATASET: 1 / 65_536}


@functools.cache
def create_readings(dataset: str) -> dict[str, Array]:
    """Return the columns by name. Each variable is a permutation, so no score of `best` ties."""
    random = np.random.default_rng(SEED)
    return {
        "lat": random.integers(-90 * 64, 90 * 64, _READING_COUNT) * _COORDINATE_SCALES[dataset],
        "lon": random.integers(-180 * 64, 180 * 64, _READING_COUNT) * _COORDINATE_SCALES[dataset],
        "time": random.integers(99_999, size=_READING_COUNT).astype(float),
    } | {f"v{index}": random.permutation(_READING_COUNT).astype(np.int32) for index in range(_VARIABLE_COUNT)}


def write_points(path: Path, dataset: str = DATASET) -> Path:
    units = {"lat": "degrees_north", "lon": "degrees_east", "time": f"seconds since {START_TIME}"}
    readings = create_readings(dataset)
    variables = {name: ("point", values, {"units": units.get(name, "1")}) for name, values in readings.items()}
    xr.Dataset(variables).to_netcdf(path)
    return path


def assert_exact_result(query: JsonObject, result: xr.Dataset) -> None:
    """Compare every cell; for REGIONAL_DATASET, the bounding box of its readings and the last cell."""
    readings, grid = create_readings(query["dataset"]), query["grid"]
    if "mask" in query:
        (west, south, east, north), lat, lon = MASK_BOX, readings["lat"], readings["lon"]
        is_selected = (west <= lon) & (lon < east) & (south <= lat) & (lat < north)
        readings = {name: values[is_selected] for name, values in readings.items()}
    shape = [grid["height"], grid["width"]]
    indices = [(readings["lat"] + 90) * (grid["height"] / 180), (readings["lon"] + 180) * (grid["width"] / 360)]
    if "time_step" in grid:
        shape.insert(0, int(np.diff(np.array(query["time"], "datetime64[s]")).astype(int)[0]))
        indices.insert(0, readings["time"])
    cells = tuple(index.astype(int) for index in indices)
    if query["dataset"] == REGIONAL_DATASET:
        assert list(result["a"].shape) == shape
        assert result["a"][-1, -1] == 0
        result = result.isel(
            {name: slice(index.min(), index.max() + 1) for name, index in zip(result["a"].dims, cells, strict=True)}
        )
        shape, cells = list(result["a"].shape), tuple(index - index.min() for index in cells)
    expected_arrays = {
        name + suffix: array
        for name, aggregate in query["aggregates"].items()
        for suffix, array in _compute_arrays(aggregate, readings, cells, shape).items()
    }
    assert set(result.data_vars) == set(expected_arrays)
    for name, expected in expected_arrays.items():
        assert np.array_equal(result[name].values, expected), f"{name}: expected {expected}, got {result[name].values}"


def _compute_arrays(
    aggregate: JsonObject, readings: dict[str, Array], cells: tuple[Array, ...], shape: list[int]
) -> dict[str, Array]:
    """Return the aggregate's arrays by the suffix of their names. `best` requires a reading in every cell."""
    if aggregate["op"] == "best":
        scores, best_scores = readings[aggregate["score"]], np.zeros(shape, int)
        np.maximum.at(best_scores, cells, scores)
        return {f"_{name}": readings[name][np.argsort(scores)[best_scores]] for name in aggregate["values"]}
    values = eval(aggregate.get("value", "1"), dict(readings))  # expressions have Python's syntax
    if aggregate["op"] == "histogram":
        shape, cells, values = [*shape, aggregate["bins"]], (*cells, values), 1
    array = np.zeros(shape)
    np.add.at(array, cells, values)
    return {"": array}
