"""Write a NetCDF fixture with the global attributes that gdalwarp gives one step of a series."""

from pathlib import Path

import netCDF4

OUTPUT_DIRECTORY = Path(__file__).parent.parent / "resources" / "fixtures"


def main() -> None:
    with netCDF4.Dataset(OUTPUT_DIRECTORY / "warped_step.nc", "w", format="NETCDF3_CLASSIC") as dataset:
        dataset.setncatts({"time_coverage_start": "2020-03-01T00:00:00Z", "GDAL_NETCDF_DIM_time_VALUES": [0, 1, 2, 3]})
        for name in ("lat", "lon"):
            dataset.createDimension(name, 2)
            dataset.createVariable(name, "f8", (name,))[:] = [1, 2]
        dataset.createVariable("Band1", "f4", ("lat", "lon"))[:] = 285


if __name__ == "__main__":
    main()
