"""Small files to ingest, and the sums that they should give."""

from pathlib import Path

import netCDF4
import numpy as np
import rasterio
from rasterio.transform import from_origin

import kelvin

PIXEL_COUNT = 12
DOUBLING_SIDECAR = b'<PAMDataset><!-- <html> --><PAMRasterBand band="1"><Scale>2</Scale></PAMRasterBand></PAMDataset>'


def write_granule(path: Path, day: int, value: int = 1) -> Path:
    path.parent.mkdir(parents=True, exist_ok=True)
    with netCDF4.Dataset(path, "w", format="NETCDF3_CLASSIC") as file:
        for name, values in (("time", [day]), ("lat", [1, 2, 3]), ("lon", [1, 2, 3, 4])):
            file.createDimension(name, len(values))
            file.createVariable(name, "f8", (name,))[:] = values
        file["time"].units = "days since 2026-01-01"
        file.createVariable("sst", "i4", ("time", "lat", "lon"))[:] = value
    return path


def write_raster(path: Path, *band_values: int, dtype: str = "uint16") -> Path:
    """Write bands without a time or scaling. Each one's first pixel is 0."""
    path.parent.mkdir(parents=True, exist_ok=True)
    bands = np.array(band_values, "u2")[:, None, None] * (np.arange(PIXEL_COUNT).reshape(3, 4) > 0)
    profile = {"width": 4, "height": 3, "crs": "EPSG:4326", "transform": from_origin(0, 4, 1, 1), "dtype": dtype}
    with rasterio.open(path, "w", driver="GTiff", count=len(bands), **profile) as file:
        file.write(bands.astype(dtype))
    return path


def sum_by_day(client: kelvin.Client, dataset: str, variable: str = "sst") -> dict[int, float]:
    """Return the sum of each day from 2026-01-01 that has values."""
    result = client.query(
        {
            "dataset": dataset,
            "bbox": [0, 0, 10, 10],
            "time": ["2026-01-01T00:00:00Z", "2027-01-01T00:00:00Z"],
            "grid": {"width": 1, "height": 1, "time_step": "P1D"},
            "aggregates": {"total": {"op": "sum", "value": variable}, "n": {"op": "count", "value": variable}},
        },
        progress=False,
    ).load()
    return {int(day): float(result.total[day, 0, 0]) for day in np.flatnonzero(result.n)}
