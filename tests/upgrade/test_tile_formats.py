"""Tiles that a release stored in format 1, on a cluster that writes format 2."""

import shutil
from collections import Counter
from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path

import numpy as np
import pytest
import xarray as xr
from clusters.local import LocalCluster
from clusters.tile_files import get_format_version, list_blocks
from clusters.waiting import wait_for

import kelvin
from kelvin.transport import JsonObject

TESTED_COMMITS = ("d27fe60c", "4cb9b28")

_KINDS = ("raster", "track", "points")
_AGGREGATES = {
    "count": {"op": "count"},
    "sum": {"op": "sum", "value": "sst"},
    "variance": {"op": "variance", "value": "sst * lat"},
    "widened_count": {"op": "sum", "value": "widened > 0.1"},
    "bins": {"op": "histogram", "value": "sst", "range": [270, 310], "bins": 4},
}


def write_granule(directory: Path, kind: str, day: int = 1, offset: float = 0, name: str = "") -> Path:
    """The variable widened has float32 values, and float64 packing attributes that do not change them."""
    random = np.random.default_rng(day)
    rows, columns = np.mgrid[:300, :200]
    dimensions: tuple[str, ...] = ("y", "x") if kind == "raster" else ("reading",)
    if kind == "track":
        rows, columns = np.linspace(0, 300, 20_000), np.linspace(0, 200, 20_000)
    elif kind == "points":
        rows, columns = random.uniform(0, 200, (2, 150_000))
    lat, lon = (0.0103 * index + random.uniform(1, 1.0001, index.shape) for index in (rows, columns))
    coordinate_type = "float64" if kind == "track" else "float32"
    sst = np.where(random.random(rows.shape) < 0.2, np.nan, random.uniform(280, 300, rows.shape) + offset)
    widened = random.choice(np.float32([0.1, 0.05]), rows.shape)
    path = directory / (name or f"{kind}_{day}.nc")
    xr.Dataset(
        {"sst": (dimensions, sst.astype("float32")), "widened": (dimensions, widened, {"scale_factor": 1.0})},
        coords={
            "lat": (dimensions, lat.astype(coordinate_type)),
            "lon": (dimensions, lon.astype(coordinate_type)),
            "time": np.datetime64(f"2026-01-{day:02}", "ns"),
        },
    ).to_netcdf(path)
    return path


@contextmanager
def run_upgraded_nodes(cluster: LocalCluster) -> Iterator[kelvin.Client]:
    with cluster.run_nodes() as client:
        wait_for(lambda: cluster.get_status()["feature_level"] >= 2, "the cluster writes tile format 2")
        yield client


def read_tile_files(cluster: LocalCluster) -> dict[Path, bytes]:
    return {path: path.read_bytes() for path in cluster.directory.glob("data/storage-*/tiles/*/*")}


def count_new_files_by_format(cluster: LocalCluster, earlier_files: dict[Path, bytes]) -> Counter[int]:
    files = read_tile_files(cluster)
    return Counter(get_format_version(files[path]) for path in files.keys() - earlier_files.keys())


def ingest_files(cluster: LocalCluster, dataset: str, *arguments: str | Path) -> dict[str, int]:
    """Return the acknowledged versions by tile id."""
    return {reply["tile_id"]: reply["version"] for reply in cluster.run_command("ingest", dataset, *arguments)}


def create_query(dataset: str, **fields: object) -> JsonObject:
    query = {"dataset": dataset, "bbox": [0, 0, 5, 5], "grid": {"width": 100, "height": 100}}
    return query | {"aggregates": _AGGREGATES} | fields


@pytest.mark.parametrize("release_commit", ["4f9e2dde", *TESTED_COMMITS])
def test_repeated_ingest_gets_its_first_acknowledgement(
    cluster: LocalCluster, release_cluster: LocalCluster, tmp_path: Path
) -> None:
    paths = [write_granule(tmp_path, kind) for kind in _KINDS]
    with release_cluster.run_nodes():
        versions = ingest_files(release_cluster, "repeated", *paths)
    release_files = read_tile_files(cluster)
    with run_upgraded_nodes(cluster) as client:
        catalog_version = cluster.get_status()["version"]
        for options in ([], ["--replace"]):
            assert ingest_files(cluster, "repeated", *paths, *options) == versions
            cluster.run_command("generate", "points", "--layout", "points", "--tiles", "12", "--size", "96", *options)
        assert cluster.get_status()["version"] == catalog_version
        assert not count_new_files_by_format(cluster, release_files)

        for kind in _KINDS:
            with pytest.raises(kelvin.IngestError, match=rf'"{kind}_1\.nc".*same positions and times'):
                client.ingest("repeated", write_granule(tmp_path, kind, offset=1, name="duplicate.nc"))
            # A subset has another position hash, so a compute node decodes both tiles.
            granule = xr.load_dataset(tmp_path / "duplicate.nc")
            granule.isel(dict.fromkeys(granule.dims, slice(10, None))).to_netcdf(tmp_path / "subset.nc")
            with pytest.raises(kelvin.IngestError, match=rf'"{kind}_1\.nc".*over half of the smaller tile'):
                client.ingest("repeated", tmp_path / "subset.nc")
        paths = [write_granule(tmp_path, kind, offset=1) for kind in _KINDS]
        with pytest.raises(kelvin.IngestError, match="already has different content"):
            client.ingest("repeated", paths)
        new_versions = ingest_files(cluster, "repeated", *paths, "--replace")
        assert min(new_versions.values()) > catalog_version
        for options in ([], ["--replace"]):
            assert ingest_files(cluster, "repeated", *paths, *options) == new_versions
        # The copies of a refused upload remain until they are collected.
        assert set(count_new_files_by_format(cluster, release_files)) == {2}


@pytest.mark.parametrize("options", [[], ["--replace"]], ids=["plain", "replace"])
def test_repeated_ingest_restores_lost_tiles_and_blocks(
    cluster: LocalCluster, release_cluster: LocalCluster, tmp_path: Path, options: list[str]
) -> None:
    earlier_files = read_tile_files(cluster)
    paths = [write_granule(tmp_path, kind) for kind in _KINDS]
    with release_cluster.run_nodes():
        versions = ingest_files(release_cluster, "restored", *paths)
    with run_upgraded_nodes(cluster) as client:
        paths += [write_granule(tmp_path, kind, day=2) for kind in _KINDS]
        versions |= ingest_files(cluster, "restored", *paths[len(_KINDS) :])
        expected = client.query(create_query("restored"))
    assert count_new_files_by_format(cluster, earlier_files) == {1: 6, 2: 6}

    # In each format, one tile loses its files, one its last block, and one its index.
    originals = {path: content for path, content in read_tile_files(cluster).items() if path not in earlier_files}
    names = sorted({(get_format_version(content), path.name) for path, content in originals.items()})
    for path, content in originals.items():
        variant = names.index((get_format_version(content), path.name)) % 3
        if variant == 0:
            path.unlink()
        else:
            block = list_blocks(content)[-1 if variant == 1 else 0]
            path.write_bytes(content[: block.start] + bytes(len(block)) + content[block.stop :])
    for directory in cluster.directory.glob("data/compute-*/cache"):
        shutil.rmtree(directory)
    with cluster.run_nodes() as client:
        assert ingest_files(cluster, "restored", *paths, *options) == versions
        files = read_tile_files(cluster)
        assert {path: files.get(path) == content for path, content in originals.items()} == dict.fromkeys(
            originals, True
        )
        xr.testing.assert_equal(client.query(create_query("restored")), expected)


def test_mixed_formats_give_the_values_of_the_release(
    cluster: LocalCluster, release_cluster: LocalCluster, tmp_path: Path
) -> None:
    """The second run of each query can read the caches."""
    early_paths, late_paths = ([write_granule(tmp_path, kind, day) for kind in _KINDS] for day in (1, 2))
    variants: list[JsonObject] = [
        {},
        {"bbox": [0.987, 1.0123, 3.3, 3.71], "grid": {"width": 37, "height": 41}},
        {"bbox": [1, 1, 3, 3], "grid": {"width": 1700, "height": 1300}},
        {"where": "lon > 1.5 and sst < 295"},
    ]
    with release_cluster.run_nodes() as client:
        ingest_files(release_cluster, "unmixed", *early_paths, *late_paths)
        ingest_files(release_cluster, "mixed", *early_paths)
        # Version 1 of the query language has no edge tolerance, but no random coordinate is that near to an edge.
        expected_results = [client.query(create_query("unmixed", **fields)) for fields in variants]
    assert all(result["widened_count"].sum() > 0 for result in expected_results)
    release_files = read_tile_files(cluster)
    with run_upgraded_nodes(cluster) as client:
        client.query(create_query("mixed"))
        ingest_files(cluster, "mixed", *late_paths)
        assert count_new_files_by_format(cluster, release_files) == {2: 6}
        for fields, expected in zip(variants, expected_results, strict=True):
            for strategy in ("auto", "replicated", "partitioned", "hybrid") * 2:
                actual = client.query(create_query("mixed", strategy=strategy, **fields))
                xr.testing.assert_equal(actual.reset_coords(drop=True), expected.reset_coords(drop=True))
