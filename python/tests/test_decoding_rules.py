"""Files for which netCDF4 is no valid reference, compared with values that follow from docs/decoding.md."""

from pathlib import Path

import netCDF4
import numpy as np

import kelvin


def test_fractional_epoch_big_endian_float32_and_inner_unlimited_dimension(
    cluster_directory: Path, tmp_path: Path
) -> None:
    packed, scale = np.array([[1.1, 2.3, 3.7], [4.9, 5.3, 6.1]], ">f4"), np.float32(0.1)
    with netCDF4.Dataset(tmp_path / "a.nc", "w") as file:
        file.createDimension("lat", 2)
        file.createDimension("lon", None)
        file.createVariable("lat", "f8", "lat")[:] = [0.5, 1.5]
        file.createVariable("lon", "f8", "lon")[:] = [0.5, 1.5, 2.5]
        file.createVariable("time", "f8", ("lat", "lon"))[:] = [[0.0, 1.0, 2.0], [0.25, 1.75, 1000]]
        file["time"].units = "milliseconds since 1970-01-01 00:00:00.0625"
        file.createVariable("scaled", ">f4", ("lat", "lon"), endian="big")[:] = packed
        file["scaled"].scale_factor = scale
        file.createVariable("partial", "f8", ("lat", "lon"), chunksizes=(1, 2))[:, :1] = [[7], [8]]
    client = kelvin.connect(cluster_directory)
    client.ingest("decoding-rules", tmp_path / "a.nc")
    values = {"millis": "round(time * 1000)", "scaled": "scaled", "partial": "partial"}
    aggregates = {name: {"op": "max", "value": value} for name, value in values.items()}

    result = client.query(
        {"dataset": "decoding-rules", "bbox": [0, 0, 3, 2], "grid": {"resolution": 1}, "aggregates": aggregates}
    )

    np.testing.assert_array_equal(result["scaled"], packed * scale, strict=True)
    np.testing.assert_array_equal(result["partial"], [[7, np.nan, np.nan], [8, np.nan, np.nan]])
    np.testing.assert_array_equal(result["millis"], [[62, 64, 64], [63, 64, 1062]])
