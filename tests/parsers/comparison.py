"""Compares each reading of a tile with what the libraries read."""

import itertools
import re
from collections.abc import Callable, Iterator
from contextlib import suppress
from dataclasses import dataclass, field
from functools import partial
from pathlib import Path

import netCDF4
import numpy as np

from parsers import deviations, libraries
from parsers.columns import Array, Column, Tile
from parsers.libraries import Variable

# Kelvin and a library may differ in whether they unpack in float32.
SCALING_TOLERANCE = 4 * float(np.finfo("f4").eps)
METERS_PER_DEGREE = 111_320
MAX_LOCATED_PIXEL_COUNT = 100_000
PROJECTED_LATITUDE = re.compile(r"\S*latitude from (\S+) and (\S+)")
PixelLocator = Callable[[Array, Array], tuple[Array, Array]]
SINGLE_TIME_VARIABLE = re.compile(r"(/[^()]*) \(\w+ since [^()]*\)")


@dataclass
class Report:
    array_count: int = 0
    differences: list[str] = field(default_factory=list)
    notes: list[str] = field(default_factory=list)

    def add_mismatches(self, subject: str, is_mismatch: Array, rule: str | None = None) -> None:
        if is_mismatch.any():
            message = f"{subject}: {is_mismatch.sum()} of {is_mismatch.size}"
            (self.notes if rule else self.differences).append(f"{message} ({rule})" if rule else message)


def list_alignments(source_shape: tuple[int, ...], column_shape: tuple[int, ...]) -> Iterator[Array]:
    """Yield, for each way to match axes by length, the flat source index of each element of a column."""
    indices = np.arange(np.prod(source_shape)).reshape(source_shape).squeeze()
    component_count, *lengths = column_shape
    candidates = [[*(axis for axis, own in enumerate(indices.shape) if own == length), None] for length in lengths]
    for axes in itertools.product(*candidates):
        bound_axes = [axis for axis in axes if axis is not None]
        extra_axes = [axis for axis in range(indices.ndim) if axis not in bound_axes]
        shape = (component_count, *(1 if axis is None else indices.shape[axis] for axis in axes))
        if len(set(bound_axes)) == len(bound_axes) and np.prod(shape) == indices.size:
            yield np.broadcast_to(indices.transpose(extra_axes + bound_axes).reshape(shape), column_shape)


def compare_column(column: Column, variable: Variable, report: Report) -> None:
    subject = f"{column.source} against {variable.library}"
    packed = variable.packed
    has_other_signedness = {packed.dtype.kind, column.dtype.kind} == {"i", "u"}
    if has_other_signedness:
        packed = packed.astype(column.dtype)
    is_present = ~np.isnan(column.decoded)
    indices = min(
        list_alignments(packed.shape, column.packed.shape),
        key=lambda candidate: int(np.count_nonzero(is_present & (packed.take(candidate) != column.packed))),
        default=None,
    )
    if indices is None:
        report.notes.append(f"{subject}: not compared, as its shape {packed.shape} is expanded to the readings")
        return
    report.array_count += 1
    report.add_mismatches(f"{subject}: packed values differ", is_present & (packed.take(indices) != column.packed))
    expected = variable.decoded.take(indices)
    is_expected = ~np.isnan(expected)
    is_scaled = np.any(is_present & (column.decoded != column.packed))
    tolerance = SCALING_TOLERANCE * np.abs(expected[is_expected]).max(initial=0) if is_scaled else 0
    rule = deviations.explain_values(variable, has_other_signedness)
    report.add_mismatches(f"{subject}: decoded values differ", np.abs(column.decoded - expected) > tolerance, rule)
    signedness_rule = rule if has_other_signedness else None
    rule = signedness_rule or deviations.explain_mask(variable, is_missing_in_kelvin=True)
    # No rule drops all of a variable that has more distinct values than a few fill codes.
    is_dropped = not is_present.any() and np.unique(expected[is_expected]).size > 3
    report.add_mismatches(f"{subject}: missing only in Kelvin", is_expected & ~is_present, None if is_dropped else rule)
    rule = signedness_rule or deviations.explain_mask(variable, is_missing_in_kelvin=False)
    report.add_mismatches(f"{subject}: missing only in the library", is_present & ~is_expected, rule)


def compare_times(path: Path, column: Column, report: Report) -> None:
    match = SINGLE_TIME_VARIABLE.fullmatch(column.source)
    variable = libraries.read_with_netcdf4(path, match[1]) if match else None
    if variable is None or "units" not in variable.attributes:
        report.notes.append(f"time is not compared, as it is not one CF variable: {column.source}")
        return
    is_present = ~np.isnan(variable.decoded)
    numbers, inverse = np.unique(variable.decoded[is_present], return_inverse=True)
    dates = netCDF4.num2date(numbers, variable.attributes["units"], variable.attributes.get("calendar", "standard"))
    expected_millis = np.full(variable.decoded.shape, np.nan)
    expected_millis[is_present] = (
        np.array([date.isoformat() for date in np.asarray(dates).flat], "M8[us]").astype("i8")[inverse] / 1000
    )
    mismatches = [
        ~np.isclose(column.decoded, expected_millis.take(indices), rtol=0, atol=0.51, equal_nan=True)
        for indices in list_alignments(expected_millis.shape, column.decoded.shape)
    ]
    if mismatches:
        report.array_count += 1
        report.add_mismatches("time against netCDF4: instants differ", min(mismatches, key=np.count_nonzero))
    else:
        report.notes.append("time is not compared, as it is expanded to the readings")


def compare_pixel_positions(locate_pixels: PixelLocator, tile: Tile, tolerance_meters: float, report: Report) -> None:
    lats, lons = (column.decoded[(0,) * (column.decoded.ndim - 2)] for column in (tile.lat, tile.lon))
    located = np.flatnonzero(~np.isnan(lats))
    report.add_mismatches("pixels without a position", np.isnan(lats), "not on the Earth" if located.size else None)
    if located.size:
        rows, columns = np.unravel_index(located[:: located.size // MAX_LOCATED_PIXEL_COUNT + 1], lats.shape)
        expected_lons, expected_lats = locate_pixels(rows, columns)
        east_degrees = ((lons[rows, columns] - expected_lons + 180) % 360 - 180) * np.cos(np.radians(expected_lats))
        distances = METERS_PER_DEGREE * np.hypot(east_degrees, lats[rows, columns] - expected_lats)
        report.array_count += 2
        report.add_mismatches(
            f"positions differ from PROJ's by up to {distances.max():.1f} m", ~(distances <= tolerance_meters)
        )


def compare_tile(path: Path, tile: Tile, tolerance_meters: float) -> Report:
    report = Report()
    if tile.file_format == "GeoTIFF":
        compare_pixel_positions(partial(libraries.locate_pixels, path), tile, tolerance_meters, report)
        for column in tile.variables:
            compare_column(column, libraries.read_with_rasterio(path, column.source), report)
    elif tile.lat.decoded.size:
        compare_times(path, tile.time, report)
        columns = [tile.lat, tile.lon, *tile.variables]
        if not tile.variables:
            report.differences.append("Kelvin ingests no variable")
        elif axes := PROJECTED_LATITUDE.fullmatch(tile.lat.source):
            for column in tile.variables:
                with suppress(LookupError):
                    locator = partial(libraries.locate_grid_cells, path, column.source, (axes[1], axes[2]))
                    compare_pixel_positions(locator, tile, tolerance_meters, report)
                    columns = tile.variables
                    break
        for column in columns:
            readers = (libraries.read_with_netcdf4, libraries.read_with_h5py)
            variables = [variable for read_variable in readers if (variable := read_variable(path, column.source))]
            if np.isnan(column.decoded).all() and libraries.is_unwritten(path, column.source):
                report.notes.append(f"{column.source}: missing, as it was never written")
                continue
            for variable in variables:
                # h5py does not pad a variable to the length of an unlimited dimension, as netCDF4 does.
                if variable.packed.shape == variables[0].packed.shape:
                    compare_column(column, variable, report)
            if not variables and (column is tile.lat or column is tile.lon):
                report.notes.append(f"{column.source}: not compared, as it is computed")
            elif not variables:
                report.differences.append(f"{column.source}: no library finds this variable")
    return report
