"""Reads a field of an HDF4 file with pyhdf, and locates the cells of an HDF-EOS grid with GDAL."""

import json
from collections.abc import Callable
from contextlib import closing
from pathlib import Path
from typing import Any

import numpy as np
import pyhdf.VS  # noqa: F401  HDF.vstart uses this module without importing it.
import pyproj
import rasterio
from pyhdf.HDF import HDF
from pyhdf.SD import SD

from parsers.columns import Array
from parsers.libraries import Variable, run_gdal


def read_stored_values(path: Path, source: str) -> tuple[Array, dict[str, Any]] | None:
    """Find a dataset by its name and, among several of that name, by its grid or swath; or else a vdata."""
    structure, name = source.split("/")[1], source.rpartition("/")[2]
    file = SD(str(path))
    try:
        datasets = [file.select(index) for index in range(file.info()[0])]
        matches = [dataset for dataset in datasets if dataset.info()[0].replace("/", "_") == name]
        matches.sort(key=lambda dataset: not dataset.dim(0).info()[0].endswith(f":{structure}"))
        if matches:
            return matches[0].get(), matches[0].attributes()
    finally:
        file.end()
    with closing(HDF(str(path))) as file:
        tables = file.vstart()
        table = tables.attach(name) if tables.find(name) else None
        values = np.array(table[:]).ravel() if table else None
        if table:
            table.detach()
        tables.end()
    return None if values is None else (values, {})


def read_with_pyhdf(path: Path, source: str) -> Variable | None:
    """pyhdf has no decoder, so this applies the attributes as the HDF4 User's Guide defines them."""
    if (stored := read_stored_values(path, source)) is None:
        return None
    packed, attributes = stored
    is_missing = packed == attributes.get("_FillValue", np.nan)
    lower, upper = attributes.get("valid_range", (-np.inf, np.inf))
    if lower < upper:  # MODIS gives its signed bytes of flags the range 0 to -1.
        is_missing |= (packed < lower) | (packed > upper)
    decoded = attributes.get("scale_factor", 1) * (packed.astype("f8") - attributes.get("add_offset", 0))
    return Variable("pyhdf", attributes, packed, np.where(is_missing, np.nan, decoded))


def create_grid_locator(
    path: Path, lat_source: str, field_source: str
) -> Callable[[Array, Array], tuple[Array, Array]] | None:
    """Return GDAL's longitudes and latitudes by row and column, or None if the positions are not of a grid."""
    if not lat_source.endswith("/lat") or lat_source.count("/") != 2:
        return None
    _, grid_name, field_name = field_source.split("/")
    info = json.loads(run_gdal("gdalinfo", "-json", f'HDF4_EOS:EOS_GRID:"{path}":"{grid_name}":"{field_name}"'))
    system = pyproj.CRS(info["coordinateSystem"]["wkt"])
    transformer = pyproj.Transformer.from_crs(system, system.geodetic_crs, always_xy=True)
    transform = rasterio.Affine.from_gdal(*info["geoTransform"])
    return lambda rows, columns: transformer.transform(*(transform @ (columns + 0.5, rows + 0.5)))
