"""Which tiles `--replace` ends, whatever the order and the division of a command's sources."""

import hashlib
import json
import zipfile
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest
from clusters.local import LocalCluster

import kelvin
from sources.granules import PIXEL_COUNT, sum_by_day, write_granule
from sources.servers import FileServer

FILLER_COUNT = 300
"""More sources than the command lists before its first uploads have ended."""


def write_manifest(path: Path, *sources: Path | str) -> Path:
    path.write_text("".join(f"{source}\n" for source in sources))
    return path


def write_archive(path: Path, member: Path, name: str) -> Path:
    path.parent.mkdir(exist_ok=True)
    with zipfile.ZipFile(path, "w") as archive:
        archive.write(member, name)
    return path


def list_failures(lines: list[dict]) -> dict[str, str]:
    return {line["tile_id"]: line["error"]["message"] for line in lines if "error" in line}


@pytest.fixture(scope="module")
def fillers(tmp_path_factory: pytest.TempPathFactory) -> list[Path]:
    directory = tmp_path_factory.mktemp("fillers")
    return [write_granule(directory / f"{index}.nc", 10 + index) for index in range(FILLER_COUNT)]


@pytest.mark.parametrize("old_name", ["a_v1.nc", "v1/z_v2.nc"])
@pytest.mark.parametrize("form", ["manifest", "archives"])
def test_old_revision_does_not_win_by_order(
    cluster: LocalCluster, client: kelvin.Client, tmp_path: Path, fillers: list[Path], form: str, old_name: str
) -> None:
    dataset = tmp_path.name
    old, new = write_granule(tmp_path / old_name, 0, value=1), write_granule(tmp_path / "z_v2.nc", 0, value=2)
    sources = [old, *fillers, new]
    if form == "archives":
        members = [old, *fillers[:8], new]
        sources = [write_archive(tmp_path / f"in/{index}.zip", path, path.name) for index, path in enumerate(members)]
    client.ingest(dataset, sources[-1])
    manifest = write_manifest(tmp_path / "list.txt", *sources)
    lines = cluster.run_command("ingest", dataset, "--manifest", manifest, "--replace", status=2)
    assert list_failures(lines).keys() == {old.name}
    assert len(lines) == len(sources)
    assert sum_by_day(client, dataset)[0] == 2 * PIXEL_COUNT


def test_old_revision_does_not_win_by_shard(cluster: LocalCluster, client: kelvin.Client, tmp_path: Path) -> None:
    old, new = write_granule(tmp_path / "a_v1.tif", 0, value=1), write_granule(tmp_path / "z_v2.tif", 0, value=2)
    old_shard, new_shard = (hashlib.sha256(path.name.encode()).digest()[7] % 2 for path in (old, new))
    assert old_shard != new_shard
    client.ingest("shards", new)
    cluster.run_command("ingest", "shards", old, new, "--replace", f"--shard={old_shard}/2", status=2)
    assert sum_by_day(client, "shards") == {0: 2 * PIXEL_COUNT}


def test_revisions_supersede_once_the_listing_has_ended(
    client: kelvin.Client, tmp_path: Path, fillers: list[Path]
) -> None:
    client.ingest("revised", [write_granule(tmp_path / f"v1/{name}", day) for day, name in enumerate(["a", "b", "c"])])
    renamed, packed, moved = (
        write_granule(tmp_path / f"v2/{name}", day, value=2) for day, name in enumerate(["a2.nc", "b2.nc", "c"])
    )
    sources = [renamed, write_archive(tmp_path / "b.zip", packed, packed.name), moved, *fillers, *fillers[:3]]
    tiles = client.ingest("revised", manifest=write_manifest(tmp_path / "list.txt", *sources), replace=True)
    assert len(tiles) == len(sources)
    assert {tile.tile_id: list(tile.superseded_tile_ids) for tile in tiles if tile.superseded_tile_ids} == {
        "a2.nc": ["a"],
        "b2.nc": ["b"],
    }
    sums = sum_by_day(client, "revised")
    assert [sums[day] for day in range(3)] == [2 * PIXEL_COUNT] * 3


@pytest.mark.parametrize("gap", ["absent.zip", "absent_directory", '{"source": 1'])
def test_incomplete_listing_ends_no_tile(
    cluster: LocalCluster, client: kelvin.Client, tmp_path: Path, gap: str
) -> None:
    dataset = tmp_path.name
    client.ingest(dataset, write_granule(tmp_path / "z_v2.nc", 0, value=2))
    old = write_granule(tmp_path / "a_v1.nc", 0)
    sources = ["--manifest", write_manifest(tmp_path / "list.txt", old, gap)] if "{" in gap else [old, tmp_path / gap]
    lines = cluster.run_command("ingest", dataset, *sources, "--replace", status=2)
    assert "could not be listed" in list_failures(lines)["a_v1.nc"]
    assert sum_by_day(client, dataset) == {0: 2 * PIXEL_COUNT}


def test_archives_share_a_member_name(cluster: LocalCluster, client: kelvin.Client, tmp_path: Path) -> None:
    def write_download(name: str, day: int, value: int = 1) -> Path:
        return write_archive(tmp_path / name, write_granule(tmp_path / "member.nc", day, value), "data.nc")

    client.ingest("months", write_download("in/january.zip", 0))
    (february,) = client.ingest("months", write_download("in/february.zip", 31), replace=True)
    assert february.tile_id == "february.zip/data.nc"
    write_download("in/march.zip", 59)
    client.ingest("months", tmp_path / "in")
    assert sum_by_day(client, "months") == {0: 12, 31: 12, 59: 12}
    assert [tile.skipped for tile in client.ingest("months", tmp_path / "in", skip_unchanged=True)] == [True] * 3

    write_download("in/january.zip", 0, value=2)
    write_download("in/march.zip", 59, value=2)
    client.ingest("months", tmp_path / "in", replace=True)
    assert sum_by_day(client, "months") == {0: 24, 31: 12, 59: 24}

    revisions = [write_download("january_v2.zip", 0, value=3), write_download("february_v2.zip", 31, value=3)]
    for revision in revisions:
        (line,) = cluster.run_command("ingest", "months", revision, status=2)
        assert line["error"]["code"] == "conflict", json.dumps(line)
        client.ingest("months", revision, replace=True)
    assert sum_by_day(client, "months") == {0: 36, 31: 36, 59: 24}
    assert {tile["tile_id"] for tile in cluster.run_command("dataset", "tiles", "months")} == {
        "data.nc",
        "february_v2.zip/data.nc",
        "march.zip/data.nc",
    }


@pytest.mark.parametrize(
    ("url_pattern", "worker_count"), [("{}.zip", 4), ("{}/download.zip", 1), ("download.zip?day={}", 1)]
)
def test_members_of_different_days_never_replace_each_other(
    client: kelvin.Client, server: FileServer, tmp_path: Path, url_pattern: str, worker_count: int
) -> None:
    def ingest_day(day: int, member: Path) -> None:
        url_path = url_pattern.format(day)
        write_archive(server.directory / url_path.partition("?")[0], member, "data.nc")
        client.ingest(tmp_path.name, f"{server.url}/{url_path}", replace=True)

    for value in (1, 2):
        members = [write_granule(tmp_path / f"{day}.nc", day, value) for day in range(4)]
        with ThreadPoolExecutor(worker_count) as workers:
            list(workers.map(ingest_day, range(4), members))
        assert sum_by_day(client, tmp_path.name) == dict.fromkeys(range(4), value * PIXEL_COUNT)
