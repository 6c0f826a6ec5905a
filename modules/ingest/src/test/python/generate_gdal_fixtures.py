"""Write a NetCDF fixture with the global attributes that gdalwarp gives one step of a series."""

from pathlib import Path

import netCDF4
import numpy as np
import rasterio

OUTPUT_DIRECTORY = Path(__file__).parent.parent / "resources" / "fixtures"


def write_image(name: str, **band_items: str) -> None:
    """Write one float32 band with the values 7.25, 7.5, ..., 11."""
    transform = rasterio.Affine(1, 0, 10, 0, -1, 50)
    options = {"width": 4, "height": 4, "count": 1, "dtype": "float32", "crs": "EPSG:4326", "transform": transform}
    with rasterio.open(OUTPUT_DIRECTORY / name, "w", **options) as image:
        image.write(7.25 + np.arange(16).reshape(4, 4) / 4, 1)
        image.update_tags(time_coverage_start="2020-03-01T00:00:00Z")
        image.update_tags(1, **band_items)


def write_points(name: str, variables: dict[str, tuple[tuple[str, ...], object, dict[str, str]]]) -> None:
    """Write the variables, each given as its dimensions, values and attributes."""
    with netCDF4.Dataset(OUTPUT_DIRECTORY / name, "w", format="NETCDF3_CLASSIC") as dataset:
        for variable_name, (dimensions, values, attributes) in variables.items():
            array = np.asarray(values)
            for dimension, length in zip(dimensions, array.shape, strict=True):
                if dimension not in dataset.dimensions:
                    dataset.createDimension(dimension, length)
            variable = dataset.createVariable(variable_name, "f8", dimensions)
            variable[:] = array
            variable.setncatts(attributes)


def write_known_bug_fixtures() -> None:
    write_image("interpolated_mosaic.tif", scale_factor="0.02", _FillValue="-32768", valid_range="{0,100}")
    for wavelength in ("0.833", "0.865"):
        write_image(f"wavelength_{wavelength}.tif", CENTRAL_WAVELENGTH_UM=wavelength)
    # The items that rioxarray 0.22.0 writes for any step of three days from xarray.open_dataset.
    write_image("rioxarray_step.tif")
    with rasterio.open(OUTPUT_DIRECTORY / "rioxarray_step.tif", "r+") as image:
        image.update_tags(time_coverage_end="2020-03-03T00:00:00Z")
        image.set_band_description(1, "sst")
    time_attributes = {"units": "hours since 2020-03-01"}
    write_points(
        "finer_time.nc",
        {
            "lat": (("line", "pixel"), [[1, 1], [2, 2]], {}),
            "lon": (("line", "pixel"), [[1, 2], [1, 2]], {}),
            "time": (("line",), [1, 2], time_attributes),
            "acq_time": (("line", "pixel"), [[1, 1.5], [2, 2.5]], time_attributes),
            "bt": (("line", "pixel"), [[1, 2], [3, 4]], {}),
        },
    )
    for order, heights in {"ascending": [123.45, 678.91], "descending": [678.91, 123.45]}.items():
        write_points(
            f"heights_{order}.nc",
            {
                "lat": (("time",), [1], {}),
                "lon": (("time",), [1], {}),
                "time": (("time",), [1], time_attributes),
                "height": (("time", "level"), [heights], {"units": "m"}),
                "t": (("time", "level"), [heights], {"coordinates": "lat lon height"}),
            },
        )


def main() -> None:
    write_image("encoding_fractional.tif")
    write_known_bug_fixtures()
    with netCDF4.Dataset(OUTPUT_DIRECTORY / "warped_step.nc", "w", format="NETCDF3_CLASSIC") as dataset:
        dataset.setncatts({"time_coverage_start": "2020-03-01T00:00:00Z", "GDAL_NETCDF_DIM_time_VALUES": [0, 1, 2, 3]})
        for name in ("lat", "lon"):
            dataset.createDimension(name, 2)
            dataset.createVariable(name, "f8", (name,))[:] = [1, 2]
        dataset.createVariable("Band1", "f4", ("lat", "lon"))[:] = 285


if __name__ == "__main__":
    main()
