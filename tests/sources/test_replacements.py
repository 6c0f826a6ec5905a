"""Which tiles `--replace` ends, whatever the order and the division of a command's sources."""

import hashlib
import json
import zipfile
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest
import xarray as xr
from clusters.local import LocalCluster

import kelvin
from sources.granules import PIXEL_COUNT, sum_by_day, write_granule, write_raster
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
    with pytest.raises(kelvin.IngestError, match=r"january\.zip.*is no duplicate.*--tile-id.*omit --replace"):
        client.ingest("months", write_download("in/february.zip", 31), replace=True)
    assert sum_by_day(client, "months") == {0: 12}
    (february,) = client.ingest("months", tmp_path / "in/february.zip")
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
    def ingest_day(day: int, member: Path) -> bool:
        """Return whether `replace` was a conflict."""
        url_path = url_pattern.format(day)
        write_archive(server.directory / url_path.partition("?")[0], member, "data.nc")
        try:
            client.ingest(tmp_path.name, f"{server.url}/{url_path}", replace=True)
        except kelvin.IngestError as error:
            if error.code != "conflict" or "is no duplicate" not in str(error):
                raise
            client.ingest(tmp_path.name, f"{server.url}/{url_path}")
            return True
        return False

    for value, expected_conflict_count in ((1, 3), (2, 0)):
        members = [write_granule(tmp_path / f"{day}.nc", day, value) for day in range(4)]
        with ThreadPoolExecutor(worker_count) as workers:
            assert sum(workers.map(ingest_day, range(4), members)) == expected_conflict_count
        assert sum_by_day(client, tmp_path.name) == dict.fromkeys(range(4), value * PIXEL_COUNT)


def write_series(path: Path, days: range, value: int) -> Path:
    """Write an archive whose member has several days."""
    steps = [xr.load_dataset(write_granule(path.with_suffix(".nc"), day, value), decode_times=False) for day in days]
    xr.concat(steps, "time").to_netcdf(path.with_suffix(".nc"))
    return write_archive(path, path.with_suffix(".nc"), "data.nc")


def test_member_replaces_only_a_tile_that_it_covers(
    cluster: LocalCluster, client: kelvin.Client, tmp_path: Path
) -> None:
    client.ingest("series", write_series(tmp_path / "v1.zip", range(4), 1))
    (tile,) = client.ingest("series", write_series(tmp_path / "v2.zip", range(5), 2), replace=True)
    assert tile.tile_id == "data.nc"
    shifted = write_series(tmp_path / "v3.zip", range(1, 7), 3)
    with pytest.raises(kelvin.IngestError, match="--tile-id and --replace"):
        client.ingest("series", shifted, replace=True)
    assert sum_by_day(client, "series") == dict.fromkeys(range(5), 2 * PIXEL_COUNT)
    client.ingest("series", shifted, keep_both=True)
    corrected = write_series(tmp_path / "v4.zip", range(20, 21), 4)
    cluster.run_command("ingest", "series", corrected, "--tile-id=data.nc", "--replace")
    assert sum_by_day(client, "series") == dict.fromkeys(range(1, 7), 3 * PIXEL_COUNT) | {20: 4 * PIXEL_COUNT}


@pytest.mark.parametrize("replace", [False, True])
def test_keep_both_keeps_the_member_of_another_archive(client: kelvin.Client, tmp_path: Path, replace: bool) -> None:
    for run in (1, 2):
        archive = write_series(tmp_path / f"run{run}.zip", range(2), run)
        client.ingest(tmp_path.name, archive, keep_both=True, replace=replace)
    assert sum_by_day(client, tmp_path.name) == dict.fromkeys(range(2), 3 * PIXEL_COUNT)


@pytest.mark.parametrize("day_count", [10, 11], ids=["equal", "appended"])
@pytest.mark.parametrize("difference", ["platform", "variable", "subset"])
def test_member_replaces_no_tile_that_another_file_could_not(
    client: kelvin.Client, tmp_path: Path, difference: str, day_count: int
) -> None:
    def load_series(name: str, days: range, value: int) -> xr.Dataset:
        path = write_series(tmp_path / f"{name}.zip", days, value).with_suffix(".nc")
        return xr.load_dataset(path, decode_times=False).assign_attrs(platform="Terra")

    def write_member(name: str, series: xr.Dataset) -> Path:
        series.to_netcdf(tmp_path / "member.nc")
        return write_archive(tmp_path / f"{name}.zip", tmp_path / "member.nc", "data.nc")

    stored, new = load_series("stored", range(10), 1), load_series("new", range(day_count), 2)
    if difference == "platform":
        new = new.assign_attrs(platform="Aqua")
    elif difference == "variable":
        stored["wind"] = stored.sst + stored.lat
    else:
        new = new.isel(time=[0, 9, *range(10, day_count)])
    client.ingest(tmp_path.name, write_member("first", stored))
    with pytest.raises(kelvin.IngestError, match="the live tile"):
        client.ingest(tmp_path.name, write_member("second", new), replace=True)
    assert sum_by_day(client, tmp_path.name) == dict.fromkeys(range(10), PIXEL_COUNT)


def test_member_on_a_shifted_grid_replaces_no_tile(client: kelvin.Client, tmp_path: Path) -> None:
    def write_member(name: str, days: list[int], shift_degrees: float) -> Path:
        axis = [0.1 * index + shift_degrees for index in range(40)]
        coordinates = {"time": ("time", days, {"units": "days since 2026-01-01"}), "lat": axis, "lon": axis}
        cube = xr.Dataset(coords=coordinates, attrs={"platform": "Terra", "instrument": "MODIS"})
        cube["sst"] = (cube.time + cube.lat + cube.lon).drop_attrs(deep=False)
        cube.to_netcdf(tmp_path / "member.nc")
        return write_archive(tmp_path / name, tmp_path / "member.nc", "data.nc")

    client.ingest("shifted_member", write_member("a.zip", list(range(10)), 0))
    with pytest.raises(kelvin.IngestError, match="--tile-id and --replace"):
        client.ingest("shifted_member", write_member("b.zip", [0, 9], 0.03), replace=True)


def test_member_is_added_beside_that_of_another_source(client: kelvin.Client, tmp_path: Path) -> None:
    client.ingest("beside", write_series(tmp_path / "z.zip", range(1), 1))
    sources = [write_series(tmp_path / "a.zip", range(1, 2), 1), tmp_path / "z.zip"]
    with pytest.warns(UserWarning, match="--replace has ended no tile"):
        client.ingest("beside", sources, replace=True)
    assert sum_by_day(client, "beside") == {0: PIXEL_COUNT, 1: PIXEL_COUNT}


@pytest.mark.parametrize("name", ["a.nc", "renamed.nc"])
def test_repeated_source_is_no_rival_of_itself(client: kelvin.Client, tmp_path: Path, name: str) -> None:
    client.ingest(tmp_path.name, write_granule(tmp_path / "v1/a.nc", 0))
    revision = write_granule(tmp_path / "v2" / name, 0, value=2)
    client.ingest(tmp_path.name, manifest=write_manifest(tmp_path / "list.txt", revision, revision), replace=True)
    assert sum_by_day(client, tmp_path.name) == {0: 2 * PIXEL_COUNT}


@pytest.mark.parametrize("form", ["files", "archives"])
@pytest.mark.parametrize("shards", [["0/1"], ["0/2", "1/2"], ["1/2", "0/2"]])
def test_neither_of_two_revisions_supersedes_a_tile(
    cluster: LocalCluster, client: kelvin.Client, tmp_path: Path, form: str, shards: list[str]
) -> None:
    dataset = tmp_path.name
    client.ingest(dataset, [write_granule(tmp_path / f"stored{day}.nc", day) for day in range(2)])
    days_by_name = {"a_v1.tif": 0, "z_v2.tif": 0, "only.nc": 1}
    sources = [write_granule(tmp_path / name, day, 2 + index) for index, (name, day) in enumerate(days_by_name.items())]
    if form == "archives":
        sources = [write_archive(path.with_suffix(".zip"), path, path.name) for path in sources]
    failures = {}
    for shard in shards:
        lines = cluster.run_command("ingest", dataset, *sources, "--replace", f"--shard={shard}", status=2)
        failures |= list_failures(lines)
    assert failures.keys() == {"a_v1.tif", "z_v2.tif"}
    assert "z_v2.tif has them too" in failures["a_v1.tif"]
    assert sum_by_day(client, dataset) == {0: PIXEL_COUNT, 1: 4 * PIXEL_COUNT}


def test_dry_run_of_another_shard_adds_no_tile(cluster: LocalCluster, client: kelvin.Client, tmp_path: Path) -> None:
    client.ingest("own_shard", write_granule(tmp_path / "stored.nc", 0))
    revision, other = write_granule(tmp_path / "a_v1.tif", 0, value=2), tmp_path / "z_v2.tif"
    granule = xr.load_dataset(revision, decode_times=False, engine="netcdf4")
    granule.assign_coords(lon=granule.lon + 5).to_netcdf(other)
    shard_index = hashlib.sha256(revision.name.encode()).digest()[7] % 2
    cluster.run_command("ingest", "own_shard", revision, other, "--replace", f"--shard={shard_index}/2")
    assert [tile["tile_id"] for tile in cluster.run_command("dataset", "tiles", "own_shard")] == [revision.name]


def test_empty_manifest_changes_nothing(cluster: LocalCluster, client: kelvin.Client, tmp_path: Path) -> None:
    client.ingest("unchanged", write_granule(tmp_path / "a.nc", 0))
    manifest = write_manifest(tmp_path / "list.txt")
    assert cluster.run_command("ingest", "unchanged", "--manifest", manifest, "--replace") == []
    assert sum_by_day(client, "unchanged") == {0: PIXEL_COUNT}


def test_moved_archives_keep_their_tiles(client: kelvin.Client, tmp_path: Path) -> None:
    """K1215: all but two of the ids have a hash of the archive's path."""
    directory = tmp_path / "downloads"
    directory.mkdir()
    for value in range(1, 6):
        write_archive(directory / f"{value}/download.zip", write_raster(tmp_path / "data.tif", value), "data.tif")
    options = {"keep_both": True, "time": "2026-01-01"}
    tiles = client.ingest("moved", directory, **options)
    moved_tiles = client.ingest("moved", directory.rename(tmp_path / "moved"), **options)
    assert sorted(tile.version for tile in moved_tiles) == sorted(tile.version for tile in tiles)
    assert sum_by_day(client, "moved", "band_1") == {0: 11 * 15}


@pytest.mark.xfail(raises=pytest.fail.Exception, reason="K1327: each file meets its successor's old tile")
def test_series_is_shifted_by_a_whole_step(client: kelvin.Client, tmp_path: Path) -> None:
    def write_series(first_day: int) -> list[Path]:
        return [write_granule(tmp_path / f"{index:02}.nc", first_day + index, index + 1) for index in range(24)]

    client.ingest("shifted", write_series(0))
    paths, refusal = write_series(1), None
    try:
        client.ingest("shifted", paths, replace=True)
    except kelvin.IngestError as error:
        refusal = str(error)
        client.delete_tiles("shifted", id_pattern="*")
        client.ingest("shifted", paths)
    assert sum_by_day(client, "shifted") == {day: day * PIXEL_COUNT for day in range(1, 25)}
    if refusal is not None:
        assert "--replace ends only one" in refusal
        pytest.fail("--replace refused files of the series")
