"""Compare the NetCDF and GeoTIFF files in a directory with the result.zarr beside them."""

import sys
from pathlib import Path

import numpy as np
import rasterio
import xarray as xr

ARRAY_NAMES = ("peak", "total", "spread")
ZARR_ATTRIBUTE_NAMES = ("zarr_conventions", "spatial:dimensions", "spatial:transform")


def check_netcdf(path: Path, expected: xr.Dataset) -> None:
    with xr.open_dataset(path, engine="netcdf4") as actual:
        assert set(actual.data_vars) == set(expected.data_vars) == set(ARRAY_NAMES)
        xr.testing.assert_equal(actual.drop_vars("time_bnds", errors="ignore"), expected)
        assert actual.attrs["query"] == expected.attrs["query"]
        assert actual.attrs["snapshot_version"] == expected.attrs["snapshot_version"]
        for name in ARRAY_NAMES:
            assert actual[name].dtype == expected[name].dtype
            assert actual[name].attrs == {
                key: value for key, value in expected[name].attrs.items() if key not in ZARR_ATTRIBUTE_NAMES
            }


def check_geotiff(path: Path, expected: xr.Dataset) -> None:
    shape = (-1, expected.sizes["lat"], expected.sizes["lon"])
    arrays = [expected[name].transpose(..., "lat", "lon") for name in ARRAY_NAMES]
    bands = np.concatenate([array.values.reshape(shape) for array in arrays])
    with rasterio.open(path) as actual:
        np.testing.assert_array_equal(actual.read(), bands[:, ::-1])
        np.testing.assert_allclose(actual.bounds, (170, -10, 190, 0), atol=1e-9)
        assert actual.crs.to_epsg() == 4326
        assert np.isnan(actual.nodata)
        assert actual.tags()["query"] == expected.attrs["query"]
        assert actual.units[0] == expected["peak"].attrs["units"]
        time_label = " time=2026-01-01" if "time" in expected.dims else ""
        assert actual.descriptions[0] == f"peak{time_label}"
        assert actual.descriptions[-1].endswith("bin=295.0")


def main() -> None:
    directory = Path(sys.argv[1])
    expected = xr.open_zarr(directory / "result.zarr", chunks=None).load()
    for stem in ("classic", "large"):
        check_netcdf(directory / f"{stem}.nc", expected)
        check_geotiff(directory / f"{stem}.tif", expected)


if __name__ == "__main__":
    main()
