"""The pixels of a GeoTIFF that count as readings, compared with GDAL's nodata mask."""

from pathlib import Path

import numpy as np
import pytest
import rasterio

import kelvin


@pytest.mark.parametrize(
    ("data_type", "nodata"),
    [
        *(("float64", value) for value in (-9999.9, 1e20, -3.4028235e38, -1.797693e308, -9999, 0)),
        *(("float32", value) for value in (-9999.9, 9.96921e36, -3.40282e38, -3.4e38, 1, 0)),
        ("int16", -9999.9),
        ("uint8", 254.5),
        ("int32", 2_000_000_000),
    ],
)
def test_missing_pixels_are_those_of_gdal(
    cluster_directory: Path, tmp_path: Path, data_type: str, nodata: float
) -> None:
    limits = np.finfo(data_type) if data_type.startswith("float") else np.iinfo(data_type)
    values = [nodata * (1 + step * 3e-8) for step in range(-40, 41)] + [nodata - 1, nodata + 1, 0, 1e-30, limits.min]
    pixels = np.clip(np.array([values], "float64"), limits.min, limits.max).astype(data_type)
    profile = {"width": pixels.size, "height": 1, "count": 2, "dtype": data_type, "nodata": nodata, "crs": "EPSG:4326"}
    path = tmp_path / "image.tif"
    with rasterio.open(path, "w", transform=rasterio.Affine(1, 0, 0, 0, -1, 1), **profile) as file:
        file.write(np.stack([pixels, pixels[:, ::-1]]))
    with rasterio.open(path) as file:
        expected = file.read_masks() // 255
    client = kelvin.connect(cluster_directory)
    client.ingest(tmp_path.name, path, time="2026-01-01")
    aggregates = {name: {"op": "count", "value": name} for name in ("band_1", "band_2")}

    result = client.query(
        {"dataset": tmp_path.name, "bbox": [0, 0, pixels.size, 1], "grid": {"resolution": 1}, "aggregates": aggregates}
    )

    np.testing.assert_array_equal([result[name] for name in aggregates], expected)
