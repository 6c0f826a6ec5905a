"""This checkout's `--replace` against nodes of 0.6.0, which ignore the dry_run of an upload."""

import dataclasses
import hashlib
import zipfile
from collections.abc import Iterator
from pathlib import Path

import pytest
import xarray as xr
from clusters.base import select_distribution
from clusters.local import LocalCluster
from sources.granules import PIXEL_COUNT, sum_by_day, write_granule

import kelvin
from upgrade.releases import build_release


@pytest.fixture(scope="module")
def cluster(tmp_path_factory: pytest.TempPathFactory) -> Iterator[LocalCluster]:
    """The release's running nodes, with this checkout's command."""
    cluster = LocalCluster(select_distribution(), tmp_path_factory.mktemp("cluster"))
    release_cluster = dataclasses.replace(cluster, command=build_release("4f9e2dde") / "kelvin")
    with release_cluster.run_nodes("--coordinators", "1", "--storage", "2", "--compute", "1"):
        yield cluster


def write_archive(path: Path, day: int, value: int) -> Path:
    with zipfile.ZipFile(path, "w") as archive:
        archive.write(write_granule(path.with_suffix(".nc"), day, value=value), "data.nc")
    return path


def test_reissued_member_is_not_added_beside_its_tile(cluster: LocalCluster, tmp_path: Path) -> None:
    client = kelvin.connect(cluster.directory)
    client.ingest("member", write_archive(tmp_path / "v1.zip", day=0, value=1))
    revision = write_archive(tmp_path / "v2.zip", day=1, value=2)
    with pytest.raises(kelvin.IngestError, match=r"below feature level 6.*--tile-id and --replace"):
        client.ingest("member", revision, replace=True)
    assert sum_by_day(client, "member") == {0: PIXEL_COUNT}
    cluster.run_command("ingest", "member", revision, "--tile-id=data.nc", "--replace")
    assert sum_by_day(client, "member") == {1: 2 * PIXEL_COUNT}


def test_shard_commits_no_tile_of_another_shard(cluster: LocalCluster, tmp_path: Path) -> None:
    client = kelvin.connect(cluster.directory)
    client.ingest("shard", write_granule(tmp_path / "stored.nc", 0))
    revision, other = write_granule(tmp_path / "a_v1.tif", 0, value=2), tmp_path / "z_v2.tif"
    granule = xr.load_dataset(revision, decode_times=False, engine="netcdf4")
    granule.assign_coords(lon=granule.lon + 5).to_netcdf(other)
    shard_index = hashlib.sha256(revision.name.encode()).digest()[7] % 2
    with pytest.raises(kelvin.IngestError, match=r"z_v2.tif of another shard.*without --shard"):
        client.ingest("shard", [revision, other], replace=True, shard=(shard_index, 2))
    assert [tile["tile_id"] for tile in client.list_tiles("shard")] == ["stored.nc"]
    client.ingest("shard", [revision, other], replace=True)
    assert sorted(tile["tile_id"] for tile in client.list_tiles("shard")) == [revision.name, other.name]
