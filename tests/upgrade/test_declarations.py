"""Tiles of 0.6.0 have no declarations until one of their files is ingested again."""

import dataclasses
from pathlib import Path

import numpy as np
import pytest
import rasterio
from clusters.base import select_distribution
from clusters.local import LocalCluster
from clusters.waiting import wait_for

import kelvin
from upgrade.releases import LATEST_FEATURE_LEVEL, build_release


def write_bands(directory: Path, day: int, descriptions: tuple[str, str]) -> Path:
    path = directory / f"day{day}.tif"
    transform = rasterio.Affine(1, 0, 20, 0, -1, 11)
    with rasterio.open(path, "w", "GTiff", 1, 1, 2, "EPSG:4326", transform, "float32") as raster:
        raster.write(np.float32([day, 10 * day]).reshape(2, 1, 1))
        raster.update_tags(time_coverage_start=f"2026-01-0{day}")
        raster.descriptions = descriptions
    return path


def test_rerun_records_the_band_descriptions_of_an_earlier_tile(tmp_path: Path) -> None:
    cluster = LocalCluster(select_distribution(), tmp_path / "cluster")
    release_cluster = dataclasses.replace(cluster, command=build_release("4f9e2dde") / "kelvin")
    first = write_bands(tmp_path, 1, ("VV", "VH"))
    with release_cluster.run_nodes("--coordinators", "1", "--storage", "2", "--compute", "1"):
        (acknowledgement,) = release_cluster.run_command("ingest", "radar", first)
    with cluster.run_nodes() as client:
        wait_for(lambda: cluster.get_status()["feature_level"] == LATEST_FEATURE_LEVEL, "the feature level has risen")
        assert client.ingest("radar", first)[0].version == acknowledgement["version"]
        with pytest.raises(kelvin.IngestError, match=r"vh.*vv.*--match-by-index"):
            client.ingest("radar", write_bands(tmp_path, 2, ("VH", "VV")))
        client.ingest("radar", write_bands(tmp_path, 3, ("VV", "VH")))
