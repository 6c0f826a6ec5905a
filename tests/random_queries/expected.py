"""Compares a result with the reference's. Percentiles and variances, which it lacks, are computed here."""

from collections.abc import Iterator, Sequence
from fractions import Fraction
from pathlib import Path

import numpy as np
import reference
import xarray as xr

from random_queries.queries import Query
from random_queries.tiles import Array

Readings = dict[str, Array]

_VARIABLE_NAMES = {"sst", "ice", "red", "nir", "radiance", "wide", "quality", "flags"}
_LOCAL_OPERATIONS = ("percentile", "median", "variance")
_VARIANCE_CELL_COUNT = 40
_MAX_VARIANCE_READING_COUNT = 2000
_POSITION_LIMITS = {"lat": (-90, 90), "lon": (-180, 360)}
_MAX_DECODING_ERROR_DEGREES = 1e-12


def read_tiles(paths: Sequence[Path]) -> list[Readings]:
    """A packed position on a limit is valid, although -9000000 * 1e-5 decodes to -90.00000000000001."""
    tiles = [reference.read_tile(path, _VARIABLE_NAMES) for path in paths]
    for tile in tiles:
        for name, limits in _POSITION_LIMITS.items():
            clamped = np.clip(tile[name], *limits)
            tile[name] = np.where(np.abs(clamped - tile[name]) < _MAX_DECODING_ERROR_DEGREES, clamped, tile[name])
    return tiles


def find_differences(query: Query, tiles: Sequence[Readings], result: xr.Dataset) -> Iterator[str]:
    aggregates = query["aggregates"]
    local_names = [name for name, aggregate in aggregates.items() if aggregate["op"] in _LOCAL_OPERATIONS]
    reference_aggregates = {name: aggregates[name] for name in aggregates.keys() - local_names}
    reference_query = query | {"aggregates": reference_aggregates}
    arrays = reference.evaluate_query(reference_query, tiles) if reference_aggregates else {}
    for name in local_names:
        arrays[name] = _compute_statistic(query, aggregates[name], tiles, result[name].values)
    for name, expected in arrays.items():
        actual = result[name].values.astype(np.float64)
        if actual.shape != expected.shape:
            yield f"{name}: expected the shape {expected.shape}, got {actual.shape}"
            continue
        is_equal = (actual == expected) & (np.signbit(actual) == np.signbit(expected + 0.0))
        if (differs := ~(is_equal | (np.isnan(actual) & np.isnan(expected)))).any():
            index = tuple(map(int, np.argwhere(differs)[0]))
            yield f"{name}: {differs.sum()} cells differ; at {index} expected {expected[index]}, got {actual[index]}"


def _compute_statistic(query: Query, aggregate: Query, tiles: Sequence[Readings], actual: Array) -> Array:
    """Return a percentile or variance. The variance is exact in a sample of cells, and copies actual elsewhere."""
    grid = reference.Grid(query)
    cell_parts, value_parts = [], []
    for readings in map(grid.select_readings, tiles):
        values = reference.evaluate_expression(aggregate["value"], readings)
        is_selected = np.nan_to_num(reference.evaluate_expression(query.get("where", "1"), readings)) != 0
        is_selected &= ~np.isnan(values)
        cell_parts.append(readings["cell_index"][is_selected])
        value_parts.append(values[is_selected])
    cells, values = np.concatenate(cell_parts), np.concatenate(value_parts)
    counts = np.bincount(cells, minlength=grid.cell_count)
    expected = np.full(grid.cell_count, np.nan)
    if aggregate["op"] != "variance":
        values, starts = values[np.argsort(cells)], np.cumsum(counts) - counts
        percent, method = aggregate.get("q", 50), aggregate.get("method", "linear")
        for count in np.unique(counts[counts > 0]):
            group = np.flatnonzero(counts == count)
            rows = values[starts[group, np.newaxis] + np.arange(count)]
            expected[group] = np.percentile(rows, percent, axis=1, method=method)
        return expected.reshape(grid.shape)
    expected[counts > 0] = np.nan_to_num(actual.ravel()[counts > 0])
    small_cells = np.flatnonzero((counts > 0) & (counts <= _MAX_VARIANCE_READING_COUNT))
    for cell in small_cells[:: small_cells.size // _VARIANCE_CELL_COUNT + 1]:
        fractions = [Fraction(value) for value in values[cells == cell]]
        mean = sum(fractions) / len(fractions)
        expected[cell] = sum(value * value for value in fractions) / len(fractions) - mean * mean
    return expected.reshape(grid.shape)
