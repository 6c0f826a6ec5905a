"""Reruns, shards, manifests and archives."""

import bz2
import contextlib
import ctypes
import gzip
import io
import json
import os
import select
import subprocess
import tarfile
import zipfile
from collections.abc import Callable, Iterator
from pathlib import Path

import netCDF4
import numpy as np
import pytest
from clusters.local import LocalCluster

import kelvin
from sources.granules import PIXEL_COUNT, sum_by_day, write_granule, write_raster

IN_ACCESS = 1


@contextlib.contextmanager
def watch_reads(paths: list[Path]) -> Iterator[Callable[[], bool]]:
    """Yield a function that returns whether any process has read one of paths since the with block began."""
    libc = ctypes.CDLL(None)
    with open(libc.inotify_init1(os.O_CLOEXEC), "rb") as events:
        for path in paths:
            assert libc.inotify_add_watch(events.fileno(), bytes(path), IN_ACCESS) > 0
        yield lambda: bool(select.select([events], [], [], 0)[0])


def list_errors(lines: list[dict]) -> dict[str, str]:
    return {line["tile_id"]: line["error"]["message"] for line in lines if "error" in line}


def test_skips_only_unchanged_files(cluster: LocalCluster, client: kelvin.Client, tmp_path: Path) -> None:
    paths = [write_granule(tmp_path / f"in/{day}.nc", day) for day in range(4)]

    def list_read_ids(**options: object) -> list[str]:
        tiles = client.ingest("daily", tmp_path / "in", skip_unchanged=True, **options)
        assert len(tiles) == len(paths)
        return sorted(tile.tile_id for tile in tiles if not tile.skipped)

    client.ingest("daily", tmp_path / "in")
    cluster.run_command("cluster", "stop")
    cluster.run_command("cluster", "start")
    with watch_reads(paths) as has_reads:
        assert list_read_ids() == []
        assert not has_reads()
    status = paths[0].stat()
    write_granule(paths[0], 0, value=3)
    os.utime(paths[0], ns=(status.st_atime_ns, status.st_mtime_ns))  # as `cp -p` does
    with watch_reads(paths[:1]) as has_changed_file_reads, watch_reads(paths[1:]) as has_skipped_file_reads:
        assert list_read_ids(replace=True) == ["0.nc"]
        assert has_changed_file_reads()
        assert not has_skipped_file_reads()
    assert sum_by_day(client, "daily")[0] == 36
    write_granule(paths[0], 0)
    write_granule(paths[1], 1, value=5)
    client.delete_tile("daily", "2.nc")
    assert list_read_ids(replace=True) == ["0.nc", "1.nc", "2.nc"]
    assert list_read_ids() == []
    assert sum_by_day(client, "daily") == {0: 12, 1: 60, 2: 12, 3: 12}
    assert len(list_read_ids(replace=True, scales={"sst": (2, 0)})) == 4
    assert sum_by_day(client, "daily")[1] == 120
    assert {tile["source"] for tile in cluster.run_command("dataset", "tiles", "daily")} == set(map(str, paths))


def test_reads_raster_again_when_its_sidecar_changes(client: kelvin.Client, tmp_path: Path) -> None:
    path = write_raster(tmp_path / "ndvi_2026_032.tif", 3)
    options = {"time_from_name": "_%Y_%j", "skip_unchanged": True, "replace": True}
    client.ingest("sidecars", path, **options)
    assert sum_by_day(client, "sidecars", "band_1") == {31: 33}
    Path(f"{path}.aux.xml").write_text(
        '<PAMDataset><PAMRasterBand band="1"><Scale>2</Scale></PAMRasterBand></PAMDataset>'
    )
    assert [client.ingest("sidecars", path, **options)[0].skipped for _ in range(2)] == [False, True]
    assert sum_by_day(client, "sidecars", "band_1") == {31: 66}


def test_shards_divide_a_manifest(client: kelvin.Client, tmp_path: Path) -> None:
    paths = [write_granule(tmp_path / f"día {day}.nc", day) for day in range(12)]
    manifest = tmp_path / "list.txt"
    manifest.write_text("# granules\r\n\r\n" + "\r\n".join(map(str, paths)), encoding="utf-16")
    shards = [client.ingest("shards", manifest=manifest, shard=(index, 3)) for index in range(3)]
    assert all(shards)
    assert sorted(tile.tile_id for shard in shards for tile in shard) == sorted(path.name for path in paths)


def test_manifest_names_each_failure_and_never_replaces_its_own_tile(
    cluster: LocalCluster, client: kelvin.Client, tmp_path: Path
) -> None:
    first, second = (write_granule(tmp_path / f"{day}/sst.nc", day) for day in (1, 2))
    renamed = json.dumps({"source": str(second), "tile_id": "second"})
    lines = [first, second, tmp_path / "absent.nc", '{"source": 1', renamed]
    text = "\n".join(map(str, lines))
    replies = cluster.run_command("ingest", "lines", "--manifest", "-", "--replace", standard_input=text, status=2)
    assert list_errors(replies).keys() == {"sst.nc", "absent.nc", "standard input, line 4"}
    assert sum_by_day(client, "lines") == {1: PIXEL_COUNT, 2: PIXEL_COUNT}


def test_unpacks_compressed_files_and_archives(cluster: LocalCluster, client: kelvin.Client, tmp_path: Path) -> None:
    granules = [write_granule(tmp_path / f"{day}.nc", day).read_bytes() for day in range(6)]
    (directory := tmp_path / "in").mkdir()
    (directory / "0.nc.gz").write_bytes(gzip.compress(granules[0][:99]) + gzip.compress(granules[0][99:]))
    (directory / "1.nc.bz2").write_bytes(bz2.compress(granules[1]))
    for day, suffix in ((2, "tar"), (3, "tar.gz"), (4, "tar.bz2")):
        with tarfile.open(directory / f"{day}.{suffix}", "w:" + suffix[4:]) as archive:
            archive.add(tmp_path / f"{day}.nc", f"./month/{day}.nc")
    with zipfile.ZipFile(directory / "5.zip", "w", zipfile.ZIP_DEFLATED) as archive:
        archive.writestr("month/5.nc.gz", gzip.compress(granules[5]))
        archive.writestr("__MACOSX/month/._5.nc.gz", "resource fork")
    tiles = client.ingest("packed", directory)
    assert sum_by_day(client, "packed") == dict.fromkeys(range(6), PIXEL_COUNT)
    plain_tiles = client.ingest("packed", [tmp_path / f"{day}.nc" for day in range(6)])
    assert {tile.tile_id: tile.version for tile in tiles} == {tile.tile_id: tile.version for tile in plain_tiles}
    assert f"{directory}/2.tar!/month/2.nc" in [
        tile["source"] for tile in cluster.run_command("dataset", "tiles", "packed")
    ]
    client.ingest("packed", directory)
    assert all(tile.skipped for tile in client.ingest("packed", directory, skip_unchanged=True))


def test_refuses_bad_archives_and_unsupported_files(
    cluster: LocalCluster, client: kelvin.Client, tmp_path: Path, staging_directory: Path
) -> None:
    directory = write_granule(tmp_path / "in/good.nc", 0).parent
    granule = write_granule(tmp_path / "other.nc", 1).read_bytes()
    (directory / "cut.nc.gz").write_bytes(gzip.compress(granule)[:-6])
    (directory / "large.nc.bz2").write_bytes(bz2.compress(bytes(8 << 20)))
    (directory / "forecast.grib2").write_bytes(b"GRIB")
    (directory / "README.txt").write_text("no data")
    with zipfile.ZipFile(directory / "escape.zip", "w") as archive:
        archive.writestr("../../../escaped.nc", granule)
    with zipfile.ZipFile(buffer := io.BytesIO(), "w") as archive:
        archive.writestr("flipped.nc", granule)
    (directory / "flipped.zip").write_bytes(buffer.getvalue().replace(granule, granule[:-1] + b"\7"))
    with tarfile.open(directory / "cut.tar", "w", format=tarfile.USTAR_FORMAT) as archive:
        archive.add(tmp_path / "other.nc", "other.nc")
    os.truncate(directory / "cut.tar", 512 + -(-len(granule) // 512) * 512)
    errors = list_errors(cluster.run_command("ingest", "bad", directory, "--max-source-size", "4MiB", status=2))
    expected = {"cut.nc": "truncated", "large.nc": "--max-source-size", "forecast.grib2": "not supported"}
    expected |= {"escape.zip": "within its directory", "flipped.zip": "checksum", "cut.tar": "end marker"}
    assert {Path(name).name for name in errors} == expected.keys()
    assert all(expected[Path(name).name] in message for name, message in errors.items()), errors
    assert sum_by_day(client, "bad") == {0: PIXEL_COUNT}
    assert not list(staging_directory.iterdir())
    assert not (tmp_path / "escaped.nc").exists()


@pytest.mark.parametrize(
    ("flag", "value"), [("--shard", "3/3"), ("--time-from-name", "%m%d"), ("--memory", "1.5GiB"), ("--memory", "8MiB")]
)
def test_refuses_invalid_flags(cluster: LocalCluster, tmp_path: Path, flag: str, value: str) -> None:
    (reply,) = cluster.run_command("ingest", "flags", write_granule(tmp_path / "a.nc", 0), flag, value, status=2)
    assert flag in reply["error"]["message"]


def test_loses_no_file_that_resembles_another(cluster: LocalCluster, client: kelvin.Client, tmp_path: Path) -> None:
    first, second = (write_granule(tmp_path / f"{day}/data.nc", day) for day in (1, 2))
    os.utime(second, ns=(0, first.stat().st_mtime_ns))
    client.ingest("twins", first)
    (conflict,) = cluster.run_command("ingest", "twins", second, "--skip-unchanged", status=2)
    assert conflict["error"]["code"] == "conflict"

    raster = write_raster(tmp_path / "linked/r_20260102.tif", 1)
    os.link(raster, raster.with_name("r_20260103.tif"))
    raster.with_name("r_20260104.tif").symlink_to(raster.name)
    with tarfile.open(path := tmp_path / "linked.tar", "w") as archive:
        archive.add(raster.parent, "linked")
    for dataset, source in (("linked", raster.parent), ("linked_tar", path)):
        client.ingest(dataset, source, time_from_name="_%Y%m%d")
        assert sum_by_day(client, dataset, "band_1") == {1: 11, 2: 11, 3: 11}

    (directory := tmp_path / "others").mkdir()
    (directory / "twice.tar").write_bytes(2 * path.read_bytes())
    (directory / "B04.jp2").write_bytes(b"data")
    errors = list_errors(cluster.run_command("ingest", "others", directory, status=2))
    assert "concatenated" in errors[str(directory / "twice.tar")]
    assert "not supported" in errors["B04.jp2"]


def test_reads_variants_of_gnu_tar(client: kelvin.Client, tmp_path: Path) -> None:
    write_granule(tmp_path / "data/a.nc", 0)
    subprocess.run(["tar", "--listed-incremental=snapshot", "-cf", "incremental.tar", "data"], cwd=tmp_path, check=True)
    client.ingest("incremental", tmp_path / "incremental.tar")
    assert sum_by_day(client, "incremental") == {0: PIXEL_COUNT}

    # A header holds four extents, and each extension record 21.
    with netCDF4.Dataset(write_granule(path := tmp_path / f"data/{'x' * 100}.nc", 1), "a") as file:
        file.createDimension("block", 30)
        file.createDimension("byte", 1 << 14)
        file.createVariable("padding", "i1", ("block", "byte"))[:] = np.arange(1 << 14) == 0
    content = path.read_bytes()
    with path.open("wb") as sparse_file:
        sparse_file.truncate(len(content))
        for offset in range(0, len(content), 4096):
            if any(block := content[offset : offset + 4096]):
                sparse_file.seek(offset)
                sparse_file.write(block)
    subprocess.run(["tar", "--sparse", "--format=gnu", "-cf", "sparse.tar", "data"], cwd=tmp_path, check=True)
    with tarfile.open(tmp_path / "sparse.tar") as archive:
        assert len(archive.getmember(f"data/{path.name}").sparse or b"") > 25
    client.ingest("sparse", tmp_path / "sparse.tar")
    client.ingest("plain", tmp_path / "data")
    assert sum_by_day(client, "sparse") == sum_by_day(client, "plain")
    assert len(sum_by_day(client, "sparse")) == 2


def test_rerun_with_another_spelling_of_the_instant_is_no_conflict(client: kelvin.Client, tmp_path: Path) -> None:
    raster = write_raster(tmp_path / "a.tif", 1)

    def ingest_at(dataset: str, time: str) -> int:
        (manifest := tmp_path / "list.jsonl").write_text(json.dumps({"source": str(raster), "time": time}))
        (tile,) = client.ingest(dataset, manifest=manifest)
        return tile.version

    spellings = ["2026-01-02T00:00:00+00:00", "2026-01-02T01:00:00+01:00", "2026-01-02T00:00:00.000Z"]
    for index, first_spelling in enumerate(spellings):
        dataset = f"spelling_{index}"
        version = ingest_at(dataset, first_spelling)
        assert {ingest_at(dataset, time) for time in [*spellings, "2026-01-02T00:00:00Z"]} == {version}
    with pytest.raises(kelvin.IngestError, match="--replace"):
        ingest_at("spelling_0", "2026-01-02T00:00:01Z")


def test_members_with_one_name_must_be_extracted(client: kelvin.Client, tmp_path: Path) -> None:
    """K1284."""
    with zipfile.ZipFile(path := tmp_path / "days.zip", "w") as archive:
        for day in range(2):
            archive.write(write_granule(tmp_path / f"{day}.nc", day), f"{day}/a.nc")
    with pytest.raises(kelvin.IngestError, match=r"1/a\.nc has the same tile id.*extract it and ingest it with"):
        client.ingest("member_names", path)
