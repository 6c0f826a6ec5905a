"""Compares a result with the reference's. The aggregates that it lacks, are computed here."""

from collections.abc import Iterator, Sequence
from fractions import Fraction
from pathlib import Path

import numpy as np
import pandas as pd
import reference
import xarray as xr

from random_queries.extended_grid import ExtendedGrid
from random_queries.queries import Query
from random_queries.tiles import Array

Readings = dict[str, Array]

_VARIABLE_NAMES = {"sst", "ice", "red", "nir", "radiance", "wide", "quality", "flags"}
_LOCAL_OPERATIONS = ("percentile", "median", "variance", "mode", "regression")
_VARIANCE_CELL_COUNT = 40
_MAX_VARIANCE_READING_COUNT = 2000


def read_tiles(paths: Sequence[Path]) -> list[Readings]:
    return [reference.read_tile(path, _VARIABLE_NAMES) for path in paths]


def find_differences(query: Query, tiles: Sequence[Readings], result: xr.Dataset) -> Iterator[str]:
    aggregates = query["aggregates"]
    local_names = [name for name, aggregate in aggregates.items() if aggregate["op"] in _LOCAL_OPERATIONS]
    grid = ExtendedGrid(query)
    accumulators = [reference.Accumulator(name, aggregates[name], grid) for name in aggregates.keys() - local_names]
    selections = [grid.select_readings(readings) for readings in tiles]
    for readings in selections:
        for accumulator in accumulators:
            accumulator.add_readings(readings, np.full(readings["lat"].shape, True))
    arrays = {name: array for accumulator in accumulators for name, array in accumulator.get_arrays().items()}
    for name in local_names:
        if aggregates[name]["op"] == "regression":
            arrays |= _compute_regression(grid, name, aggregates[name], selections, result)
        else:
            arrays[name] = _compute_statistic(grid, aggregates[name], selections, result[name].values)
    for name, expected in arrays.items():
        actual = result[name].values.astype(np.float64)
        if actual.shape != expected.shape:
            yield f"{name}: expected the shape {expected.shape}, got {actual.shape}"
            continue
        is_equal = (actual == expected) & (np.signbit(actual) == np.signbit(expected + 0.0))
        if (differs := ~(is_equal | (np.isnan(actual) & np.isnan(expected)))).any():
            index = tuple(map(int, np.argwhere(differs)[0]))
            yield f"{name}: {differs.sum()} cells differ; at {index} expected {expected[index]}, got {actual[index]}"


def _compute_statistic(grid: ExtendedGrid, aggregate: Query, selections: Sequence[Readings], actual: Array) -> Array:
    """Return a percentile, mode or variance. The last is exact in a sample of cells, and copies actual elsewhere."""
    cells, values = _evaluate_inputs([aggregate["value"]], selections)
    counts = np.bincount(cells, minlength=grid.cell_count)
    expected = np.full(grid.cell_count, np.nan)
    if aggregate["op"] == "mode":
        pairs = pd.DataFrame({"cell": cells, "value": values + 0.0}).value_counts().reset_index()
        modes = pairs.sort_values(["count", "value"], ascending=[False, True]).drop_duplicates("cell")
        expected[modes.cell] = modes.value
        return expected.reshape(grid.shape)
    if aggregate["op"] != "variance":
        values, starts = values[np.argsort(cells)], np.cumsum(counts) - counts
        percent, method = aggregate.get("q", 50), aggregate.get("method", "linear")
        for count in np.unique(counts[counts > 0]):
            group = np.flatnonzero(counts == count)
            rows = values[starts[group, np.newaxis] + np.arange(count)]
            expected[group] = np.percentile(rows, percent, axis=1, method=method)
        return expected.reshape(grid.shape)
    expected[counts > 0] = np.nan_to_num(actual.ravel()[counts > 0])
    for cell in _sample_cells(counts):
        fractions = [Fraction(value) for value in values[cells == cell]]
        mean = sum(fractions) / len(fractions)
        expected[cell] = sum(value * value for value in fractions) / len(fractions) - mean * mean
    return expected.reshape(grid.shape)


def _compute_regression(
    grid: ExtendedGrid, name: str, aggregate: Query, selections: Sequence[Readings], result: xr.Dataset
) -> dict[str, Array]:
    """Return the arrays of a regression. Like a variance, all but the count are exact in a sample of cells."""
    cells, x, y = _evaluate_inputs([aggregate["x"], aggregate["y"]], selections)
    counts = np.bincount(cells, minlength=grid.cell_count)
    names = [f"{name}_{suffix}" for suffix in ("slope", "intercept", "r2")]
    expected = np.stack([np.where(counts > 0, result[array].values.ravel(), np.nan) for array in names])
    for cell in _sample_cells(counts):
        xs, ys = (np.array([Fraction(value) for value in values[cells == cell]]) for values in (x, y))
        x_mean, y_mean = xs.sum() / xs.size, ys.sum() / ys.size
        xx, xy, yy = ((xs - x_mean) ** 2).sum(), ((xs - x_mean) * (ys - y_mean)).sum(), ((ys - y_mean) ** 2).sum()
        expected[:, cell] = np.nan
        if xx:
            expected[:, cell] = xy / xx, y_mean - x_mean * xy / xx, xy**2 / (xx * yy) if yy else np.nan
    arrays = zip([*names, f"{name}_count"], [*expected, counts], strict=True)
    return {array: values.reshape(grid.shape) for array, values in arrays}


def _evaluate_inputs(texts: Sequence[str], selections: Sequence[Readings]) -> list[Array]:
    """Return the cells and the values of the readings for which no expression is missing."""
    cells = np.concatenate([readings["cell_index"] for readings in selections])
    inputs = [np.concatenate([reference.evaluate_expression(text, part) for part in selections]) for text in texts]
    is_present = ~np.isnan(inputs).any(axis=0)
    return [values[is_present] for values in (cells, *inputs)]


def _sample_cells(counts: Array) -> Array:
    small_cells = np.flatnonzero((counts > 0) & (counts <= _MAX_VARIANCE_READING_COUNT))
    return small_cells[:: small_cells.size // _VARIANCE_CELL_COUNT + 1]
