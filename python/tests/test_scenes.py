"""Joining the bands of Landsat and HLS scenes. The files have the products' names, types and packing."""

import tarfile
from pathlib import Path
from typing import Any

import numpy as np
import pytest
import rasterio
from rasterio.transform import from_origin

import kelvin

LANDSAT_9 = "LC09_L2SP_193027_20260601_20260602_02_T1"
LANDSAT_5 = "LT05_L2SP_193027_20100601_20200902_02_T1"
BANDS = ["red", "nir", "qa_pixel"]
SIDE = 8

pytestmark = pytest.mark.filterwarnings("ignore:.*all readings get the time")


@pytest.fixture(scope="module")
def client(cluster_directory: Path) -> kelvin.Client:
    return kelvin.connect(cluster_directory)


def write_band(path: Path, value: int, fill_value: int = 0, dtype: str = "uint16", west: float = 600_000) -> Path:
    """Write a constant band, whose first pixel is `fill_value`, which the file does not declare."""
    values = np.full((SIDE, SIDE), value, dtype)
    values[0, 0] = fill_value
    profile = {"crs": "EPSG:32632", "transform": from_origin(west, 5_200_020, 30, 30)}
    with rasterio.open(path, "w", "GTiff", SIDE, SIDE, 1, dtype=dtype, **profile) as file:
        file.write(values, 1)
    return path


def write_landsat(directory: Path, scene_id: str, red_number: int) -> list[Path]:
    """Write reflectances of 0.075 for red and 0.46 for near infrared, and the next band."""
    values = {red_number: 10_000, red_number + 1: 24_000, red_number + 2: 30_000}
    paths = [write_band(directory / f"{scene_id}_SR_B{number}.TIF", value) for number, value in values.items()]
    return [*paths, write_band(directory / f"{scene_id}_QA_PIXEL.TIF", 21824, fill_value=1)]


def summarize_values(client: kelvin.Client, dataset: str, value: str, **keys: Any) -> list[float]:
    """Return the count, the minimum and the maximum."""
    aggregates = {op: {"op": op, "value": value} for op in ("count", "min", "max")}
    query = {"dataset": dataset, "bbox": [0, 40, 20, 60], "grid": {"resolution": 20}, "aggregates": aggregates}
    result = client.query(query | keys)
    return [result[op].item() for op in aggregates]


def test_sensors_are_scaled_and_merged_by_what_their_bands_measure(client: kelvin.Client, tmp_path: Path) -> None:
    write_landsat(tmp_path, LANDSAT_9, 4)
    write_landsat(tmp_path, LANDSAT_5, 3)
    tiles = client.ingest("landsat", tmp_path, scenes=BANDS)
    assert {tile.tile_id for tile in tiles} == {LANDSAT_9, LANDSAT_5}
    ndvi = (0.46 - 0.075) / (0.46 + 0.075)
    summary = summarize_values(client, "landsat", "(nir - red) / (nir + red)", where="qa_pixel & 64")
    assert summary == pytest.approx([126, ndvi, ndvi])
    assert summarize_values(client, "landsat", "qa_pixel") == [126, 21824, 21824]
    assert {tile.version for tile in client.ingest("landsat", tmp_path, scenes=BANDS[::-1])} == {
        tile.version for tile in tiles
    }


def test_incomplete_scene_neither_blocks_nor_replaces_the_complete_one(client: kelvin.Client, tmp_path: Path) -> None:
    paths = write_landsat(tmp_path, LANDSAT_9, 4)
    for replace in (False, True):
        with pytest.raises(kelvin.IngestError, match=r"lacks nir \(SR_B5\), qa_pixel"):
            client.ingest("partial", paths[0], scenes=BANDS, replace=replace)
        client.ingest("partial", paths, scenes=BANDS)
        assert summarize_values(client, "partial", "nir") == pytest.approx([63, 0.46, 0.46])


def test_change_of_any_band_is_not_skipped(client: kelvin.Client, tmp_path: Path) -> None:
    paths = write_landsat(tmp_path, LANDSAT_9, 4)
    options: dict[str, Any] = {"scenes": BANDS, "skip_unchanged": True, "replace": True}
    assert [client.ingest("changed", paths, **options)[0].skipped for _ in range(2)] == [False, True]
    write_band(paths[0], 20_000)
    assert not client.ingest("changed", paths, **options)[0].skipped
    assert summarize_values(client, "changed", "red") == pytest.approx([63, 0.35, 0.35])


def test_archive_with_footprints_fills_a_finer_grid(client: kelvin.Client, tmp_path: Path) -> None:
    with tarfile.open(tmp_path / "scene.tar", "w") as archive:
        for path in write_landsat(tmp_path, LANDSAT_9, 4):
            archive.add(path, path.name)
    client.ingest("archived", tmp_path / "scene.tar", scenes=BANDS, footprints=True)
    grid = {"crs": "EPSG:32632", "extent": [600_030, 5_199_780, 600_240, 5_200_020], "resolution": 10}
    aggregates = {"red": {"op": "median", "value": "red"}}
    result = client.query({"dataset": "archived", "grid": grid, "footprints": "centre", "aggregates": aggregates})
    np.testing.assert_allclose(result.red, 0.075, rtol=1e-6)


def test_hls_sensors_share_the_narrow_infrared_band(client: kelvin.Client, tmp_path: Path) -> None:
    for sensor, day, suffix, other_suffix in (("L30", 150, "B05", "B06"), ("S30", 152, "B8A", "B05")):
        for band, value in ((suffix, 4000), (other_suffix, 1000)):
            write_band(tmp_path / f"HLS.{sensor}.T32TPS.2026{day}T101031.v2.0.{band}.tif", value, -9999, "int16")
    client.ingest("hls", tmp_path, scenes=["nir"])
    assert summarize_values(client, "hls", "nir") == pytest.approx([126, 0.4, 0.4])


def test_unusable_files_and_flags_are_refused(client: kelvin.Client, tmp_path: Path) -> None:
    paths = write_landsat(tmp_path, LANDSAT_9, 4)
    with pytest.raises(kelvin.InvalidInputError, match="--scale cannot be combined"):
        client.ingest("refused", paths, scenes=BANDS, scales={"*": (2, 0)})
    with pytest.raises(kelvin.InvalidInputError, match="the bands are"):
        client.ingest("refused", paths, scenes=["SR_B4"])
    with pytest.raises(kelvin.IngestError, match="original names"):
        client.ingest("refused", write_band(tmp_path / "T32TPS_20260601T101031_B04_10m.tif", 1), scenes=["red"])
    write_band(paths[0], 10_000, west=600_030)
    with pytest.raises(kelvin.IngestError, match="other pixel positions"):
        client.ingest("refused", paths, scenes=BANDS)
