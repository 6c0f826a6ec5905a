"""NetCDF's default fill value is a reading only in plain HDF5 whose valid range includes it."""

from pathlib import Path
from typing import Any

import h5py  # type: ignore[import-untyped]
import netCDF4
import numpy as np
import pytest

import kelvin

START_TIME = "2026-01-01T00:00:00Z"
UINT16_RANGE = np.array([0, 65535], "u2")
VALID_COUNT = 4
MISSING_COUNT = 3

# The type, attributes, options of the HDF5 dataset, options of the ingest, and expected count.
HDF5_CASES: dict[str, tuple[str, dict[str, Any], dict[str, Any], dict[str, Any], int]] = {
    "uint16_range": ("u2", {"valid_range": UINT16_RANGE}, {}, {}, VALID_COUNT),
    "uint32_maximum": ("u4", {"valid_max": np.uint32(2**32 - 1)}, {}, {}, VALID_COUNT),
    "int16_range": ("i2", {"valid_range": np.array([-32768, 32767], "i2")}, {}, {}, VALID_COUNT),
    "stated_range": ("u2", {}, {}, {"valid_ranges": {"v": (0, 65535)}}, VALID_COUNT),
    "open_range": ("u2", {}, {}, {"valid_ranges": {"v": (0, "")}}, MISSING_COUNT),
    "wide_range": ("u2", {}, {}, {"valid_ranges": {"v": (-1e9, 1e9)}}, MISSING_COUNT),
    "wide_int16_range": ("i2", {}, {}, {"valid_ranges": {"v": (-1e9, 1e9)}}, MISSING_COUNT),
    "wide_attribute": ("u2", {"valid_max": np.int32(100_000)}, {}, {}, MISSING_COUNT),
    "wide_float_range": ("f4", {}, {}, {"valid_ranges": {"v": (-3e38, 3e38)}}, MISSING_COUNT),
    "no_declaration": ("u2", {}, {}, {}, MISSING_COUNT),
    "dataset_fill": ("u2", {"valid_range": UINT16_RANGE}, {"fillvalue": 65535}, {}, MISSING_COUNT),
    "attribute_fill": ("u2", {"valid_range": UINT16_RANGE, "FillValue": 65535}, {}, {}, MISSING_COUNT),
    "stated_fill": ("u2", {"valid_range": UINT16_RANGE}, {}, {"fill_values": {"v": 65535}}, MISSING_COUNT),
}


def create_values(dtype: str) -> Any:
    return np.array([100, 200, 300, netCDF4.default_fillvals[dtype]], dtype)


def create_hdf5(path: Path, reading_count: int = 4) -> Any:
    file = h5py.File(path, "w")
    file["lat"], file["lon"] = np.arange(float(reading_count)), np.arange(float(reading_count))
    file.attrs["time_coverage_start"] = START_TIME
    return file


def write_netcdf(path: Path, file_format: Any = "NETCDF4", *, is_filled: bool = True, **attributes: Any) -> None:
    with netCDF4.Dataset(path, "w", format=file_format) as file:
        file.time_coverage_start = START_TIME
        file.createDimension("point", 4)
        for name in ("lat", "lon"):
            file.createVariable(name, "f8", ("point",))[:] = np.arange(4.0)
        variable = file.createVariable("v", "u2", ("point",), fill_value=None if is_filled else False)
        variable[:] = create_values("u2")
        variable.setncatts({"valid_range": UINT16_RANGE, **attributes})


def count_values(cluster_directory: Path, path: Path, variable: str = "v", **options: Any) -> int:
    client = kelvin.connect(cluster_directory)
    dataset = f"default_fill_{path.stem}"
    client.ingest(dataset, path, **options)
    query = {"dataset": dataset, "bbox": [-180, -90, 180, 90], "grid": {"width": 1, "height": 1}}
    return int(client.query({**query, "aggregates": {"n": {"op": "count", "value": variable}}})["n"].values.item())


@pytest.mark.parametrize("name", HDF5_CASES)
def test_plain_hdf5_follows_its_declarations(cluster_directory: Path, tmp_path: Path, name: str) -> None:
    dtype, attributes, dataset_options, options, expected_count = HDF5_CASES[name]
    with create_hdf5(path := tmp_path / f"{name}.h5") as file:
        file.create_dataset("v", data=create_values(dtype), **dataset_options).attrs.update(attributes)
    assert count_values(cluster_directory, path, **options) == expected_count


def test_unwritten_chunks_stay_missing(cluster_directory: Path, tmp_path: Path) -> None:
    with create_hdf5(path := tmp_path / "unwritten.h5", 8) as file:
        dataset = file.create_dataset("v", (8,), "u2", chunks=(4,))
        dataset[:4] = create_values("u2")
        dataset.attrs["valid_range"] = UINT16_RANGE
    assert count_values(cluster_directory, path) == VALID_COUNT


def test_components_with_their_own_scales_keep_the_value(cluster_directory: Path, tmp_path: Path) -> None:
    with create_hdf5(path := tmp_path / "components.h5") as file:
        file["v"] = np.stack([create_values("u2")] * 2, axis=1)
        file["v"].attrs.update({"valid_range": UINT16_RANGE, "Slope": [0.5, 0.25]})
    assert count_values(cluster_directory, path, "v_1") == VALID_COUNT


@pytest.mark.parametrize(
    ("file_format", "is_filled"), [("NETCDF4", True), ("NETCDF4", False), ("NETCDF3_64BIT_DATA", True)]
)
def test_range_does_not_override_netcdf_convention(
    cluster_directory: Path, tmp_path: Path, file_format: str, *, is_filled: bool
) -> None:
    write_netcdf(path := tmp_path / f"{file_format}_{is_filled}.nc".lower(), file_format, is_filled=is_filled)
    assert count_values(cluster_directory, path, valid_ranges={"v": (0, 65535)}) == MISSING_COUNT


def test_unsigned_attribute_keeps_the_value_in_netcdf(cluster_directory: Path, tmp_path: Path) -> None:
    write_netcdf(path := tmp_path / "unsigned.nc", _Unsigned="true")
    assert count_values(cluster_directory, path) == VALID_COUNT


@pytest.mark.xfail(raises=AssertionError, strict=True, reason="K1331: a saturated count has the bytes of padding")
def test_saturated_count_in_netcdf_is_a_reading(cluster_directory: Path, tmp_path: Path) -> None:
    write_netcdf(path := tmp_path / "saturated.nc")
    assert count_values(cluster_directory, path) == VALID_COUNT
