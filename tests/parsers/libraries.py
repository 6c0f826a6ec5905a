"""Reads a variable with netCDF4, h5py or rasterio."""

from dataclasses import dataclass
from pathlib import Path
from typing import Any

import h5py  # type: ignore[import-untyped]
import netCDF4
import numpy as np
import pyproj
import rasterio
import rasterio.warp
from rasterio.enums import ColorInterp, MaskFlags

from parsers.columns import Array

CF_ATTRIBUTES = ("_Unsigned", "missing_value", "valid_min", "valid_max", "valid_range", "scale_factor", "add_offset")


@dataclass(frozen=True)
class Variable:
    """What a library reads; `decoded` is float64, with NaN where a value is missing."""

    library: str
    attributes: dict[str, Any]
    packed: Array
    decoded: Array


def fill_with_nan(values: Any) -> Array:
    return np.asarray(np.ma.masked_invalid(np.ma.atleast_1d(values).astype("f8")).filled(np.nan))


def read_with_netcdf4(path: Path, source: str) -> Variable | None:
    """Return None if netCDF4 cannot open `path` or does not find `source`, as with some plain HDF5 files."""
    try:
        dataset = netCDF4.Dataset(path)
    except OSError:
        return None
    with dataset:
        try:
            variable = dataset[source]
        except LookupError:
            return None
        decoded = fill_with_nan(variable[...])
        variable.set_auto_maskandscale(False)
        return Variable("netCDF4", dict(vars(variable)), np.atleast_1d(variable[...]), decoded)


def read_with_h5py(path: Path, source: str) -> Variable | None:
    """Return None unless `source` is an HDF5 dataset. h5py has no CF decoder, so netCDF4 decodes what it reads."""
    if not h5py.is_hdf5(path):
        return None
    with h5py.File(path) as file:
        if source not in file:
            return None
        packed = np.atleast_1d(file[source][...])
        attributes = dict(file[source].attrs)
    with netCDF4.Dataset("decoder", "w", diskless=True) as dataset:
        dataset.createDimension("index", packed.size)
        fill_value = attributes.get("_FillValue")
        variable = dataset.createVariable("values", packed.dtype.str[1:], ("index",), fill_value=fill_value)
        variable[:] = packed.ravel()
        variable.setncatts({name: attributes[name] for name in CF_ATTRIBUTES if name in attributes})
        return Variable("h5py", attributes, packed, fill_with_nan(variable[:]).reshape(packed.shape))


def is_unwritten(path: Path, source: str) -> bool:
    if not h5py.is_hdf5(path):
        return False
    with h5py.File(path) as file:
        return source in file and bool(file[source].id.get_storage_size() == 0)


def read_with_rasterio(path: Path, source: str) -> Variable:
    band = int(source.removeprefix("band_"))
    with rasterio.open(path) as raster:
        packed = raster.read(band, masked=True)
        attributes = raster.tags() | raster.tags(band)
        scale, offset = raster.scales[band - 1], raster.offsets[band - 1]
        mask_flags = raster.mask_flag_enums[band - 1]
        has_alpha = ColorInterp.alpha in raster.colorinterp and raster.colorinterp[band - 1] != ColorInterp.alpha
        has_nodata = raster.nodatavals[band - 1] is not None or bool({"_FillValue", "missing_value"} & set(attributes))
        unused = {
            "unused_mask": (has_alpha and MaskFlags.alpha not in mask_flags)
            or (has_nodata and MaskFlags.nodata not in mask_flags),
            "unused_scaling": (scale, offset) == (1, 0) and bool({"scale_factor", "add_offset"} & set(attributes)),
        }
        return Variable("rasterio", unused, packed.data, fill_with_nan(packed) * scale + offset)


def locate_pixels(path: Path, rows: Array, columns: Array) -> tuple[Array, Array]:
    """Return the longitudes and latitudes of pixel centres; geographic coordinates keep their datum."""
    with rasterio.open(path) as raster:
        xs, ys = raster.xy(rows, columns)
        if not raster.crs.is_geographic:
            xs, ys = rasterio.warp.transform(raster.crs, "EPSG:4326", xs, ys)
    return np.asarray(xs), np.asarray(ys)


def locate_grid_cells(
    path: Path, source: str, axis_names: tuple[str, str], rows: Array, columns: Array
) -> tuple[Array, Array]:
    """Return PROJ's longitudes and latitudes under the grid mapping of `source`, from its x and y axes.

    Raises:
        LookupError: if the grid mapping lacks an attribute that pyproj needs, or an axis has unknown units.
    """
    with netCDF4.Dataset(path) as dataset:
        group = dataset[source].group()
        mapping = dict(vars(group[vars(dataset[source])["grid_mapping"]]))
        meters_per_unit = pyproj.CRS.from_cf(mapping).axis_info[0].unit_conversion_factor
        height = mapping.get("perspective_point_height", np.nan)
        meters_by_units = {"": meters_per_unit, "m": 1, "meter": 1, "metre": 1, "km": 1000, "rad": height}
        factor = meters_by_units[getattr(group[axis_names[0]], "units", "").rstrip("s")] / meters_per_unit
        xs, ys = (fill_with_nan(group[name][:]) * factor for name in axis_names)
    # CF gives these in the units of the axes, and pyproj reads them as metres.
    false_origin = {name: mapping.get(name, 0) * factor for name in ("false_easting", "false_northing")}
    system = pyproj.CRS.from_cf(mapping | false_origin)
    lons, lats = pyproj.Transformer.from_crs(system, "EPSG:4326", always_xy=True).transform(xs[columns], ys[rows])
    return np.asarray(lons), np.asarray(lats)
