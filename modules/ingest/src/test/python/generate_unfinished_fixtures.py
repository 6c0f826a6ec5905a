"""Write copies of files that their writers have not closed, and other files of UnfinishedFilesTest."""

import shutil
import tempfile
from pathlib import Path

import h5py
import netCDF4
import numpy as np
import rasterio
from rasterio.transform import Affine

OUTPUT_DIRECTORY = Path(__file__).resolve().parent.parent / "resources" / "fixtures"


def add_points(target: netCDF4.Dataset, count: int) -> None:
    target.time_coverage_start = "2026-01-01T00:00:00Z"
    target.createDimension("n", count)
    for name in ("lat", "lon"):
        target.createVariable(name, "f4", ("n",))[:] = np.arange(count)


def write_unclosed(path: Path) -> None:
    for name, file_format in (("unclosed.nc", "NETCDF4"), ("unclosed_classic.nc", "NETCDF3_CLASSIC")):
        with netCDF4.Dataset(path, "w", format=file_format) as dataset:
            add_points(dataset, 2)
            dataset.createVariable("value", "f4", ("n",))[0] = 1
            dataset.sync()
            shutil.copy(path, OUTPUT_DIRECTORY / name)
    with h5py.File(path, "w") as file:
        file["lat"] = file["lon"] = file["value"] = np.arange(2.0)
        file.flush()
        shutil.copy(path, OUTPUT_DIRECTORY / "unclosed.h5")
    with rasterio.open(path, "w", "GTiff", 16, 16, 1, "EPSG:4326", Affine(1, 0, 20, 0, -1, 11), "int16") as raster:
        raster.write(np.full((1, 16, 16), 300, "i2"))
        shutil.copy(path, OUTPUT_DIRECTORY / "unclosed.tif")


def write_classic_files(path: Path) -> None:
    """Write a finished file with the values of unclosed_classic.nc, and an unclosed one with uncounted records."""
    with netCDF4.Dataset(OUTPUT_DIRECTORY / "closed_classic.nc", "w", format="NETCDF3_CLASSIC") as dataset:
        add_points(dataset, 2)
        dataset.createVariable("value", "f4", ("n",))[:] = np.ma.masked_invalid([1, np.nan])
    with netCDF4.Dataset(path, "w", format="NETCDF3_CLASSIC") as dataset:
        dataset.time_coverage_start = "2026-01-01T00:00:00Z"
        dataset.createDimension("n", None)
        variables = [dataset.createVariable(name, "i2", ("n",)) for name in ("lat", "lon", "value")]
        for index in range(3000):
            for variable in variables:
                variable[index] = 1
            if index == 1:
                dataset.sync()
        shutil.copy(path, OUTPUT_DIRECTORY / "unclosed_records.nc")


def write_byte_pair() -> None:
    """Write a byte variable with an unwritten element, and one with a reading of 255 in its place."""
    for name, values in (("unwritten_byte.nc", [1]), ("saturated_byte.nc", [1, 255])):
        with netCDF4.Dataset(OUTPUT_DIRECTORY / name, "w", format="NETCDF3_64BIT_DATA") as dataset:
            add_points(dataset, 2)
            dataset.createVariable("value", "u1", ("n",))[: len(values)] = values


def write_partly_written() -> None:
    with netCDF4.Dataset(OUTPUT_DIRECTORY / "partly_written.nc", "w") as dataset:
        add_points(dataset, 6)
        dataset.createVariable("whole_chunk", "u1", ("n",), chunksizes=(2,))[:2] = [1, 2]
        dataset.createVariable("part_chunk", "u1", ("n",), chunksizes=(2,))[0] = 1
        dataset.createVariable("contiguous", "u1", ("n",), contiguous=True)[0] = 1


if __name__ == "__main__":
    with tempfile.TemporaryDirectory() as directory:
        write_unclosed(Path(directory, "open"))
        write_classic_files(Path(directory, "open"))
    write_byte_pair()
    write_partly_written()
