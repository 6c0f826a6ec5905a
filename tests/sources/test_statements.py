"""The layers of options on a cluster, and which changes of them `--skip-unchanged` notices."""

import json
from pathlib import Path

import pytest
import rasterio
from clusters.local import LocalCluster

import kelvin
from sources.granules import sum_by_day, write_granule, write_raster
from sources.servers import FileServer


def write_item(server: FileServer, day: int, **asset_fields: object) -> str:
    """Return the URL of an item whose asset has neither a media type nor a suffix."""
    item = {
        "type": "Feature",
        "id": f"scene-{day}",
        "properties": {"datetime": f"2026-01-{day + 1:02}T10:00:00Z"},
        "assets": {"red": {"href": f"download/{day}", "roles": ["data"], **asset_fields}},
    }
    (server.directory / f"{day}.json").write_text(json.dumps(item))
    return f"{server.url}/{day}.json"


def test_saved_scale_precedes_stac_and_stac_is_not_saved(
    cluster: LocalCluster, client: kelvin.Client, server: FileServer
) -> None:
    urls = []
    for day in range(2):
        write_raster(server.directory / f"download/{day}", 10, 10)
        urls.append(write_item(server, day, **{"raster:bands": [{"scale": 2, "offset": -1}, {"scale": 3 + day}]}))
    client.ingest("layers", stac=urls[0], scales={"band_1": (2, 0)}, save_layout=True)
    client.ingest("layers", stac=urls[1])
    assert sum_by_day(client, "layers", "band_1") == {0: 220, 1: 220}
    assert sum_by_day(client, "layers", "band_2") == {0: 330, 1: 440}
    assert "band_2" not in json.dumps(cluster.run_command("dataset", "layouts", "layers"))


def test_command_of_refusal_keeps_the_item(cluster: LocalCluster, client: kelvin.Client, server: FileServer) -> None:
    write_raster(server.directory / "download/3", 10, dtype="float32")
    url = write_item(server, 3, **{"raster:scale": 2})
    (line,) = cluster.run_command("ingest", "unpacked", "--stac", url, status=2)
    words = line["error"]["message"].splitlines()[-1].replace("'", "").split()
    (tile,) = cluster.run_command("ingest", *words[words.index("unpacked") :])
    assert tile["tile_id"] == "scene-3/red"
    assert cluster.run_command("ingest", "unpacked", "--stac", url)[0]["version"] == tile["version"]
    assert sum_by_day(client, "unpacked", "band_1") == {3: 110}


def test_stac_nodata_matches_lowest_float(client: kelvin.Client, server: FileServer) -> None:
    with rasterio.open(write_raster(server.directory / "download/0", 10, dtype="float32"), "r+") as file:
        values = file.read()
        values[values == 0] = -3.4028234663852886e38
        file.write(values)
    client.ingest("lowest", stac=write_item(server, 0, nodata=-3.40282e38))
    assert sum_by_day(client, "lowest", "band_1") == {0: 110}


def test_items_with_different_units_do_not_share_a_variable(client: kelvin.Client, server: FileServer) -> None:
    for day in range(3):
        write_raster(server.directory / f"download/{day}", 10)
    client.ingest("units", stac=write_item(server, 0, unit="K"))
    client.ingest("units", stac=write_item(server, 1, bands=[{"unit": "kelvin"}]))
    with pytest.raises(kelvin.IngestError, match="degC"):
        client.ingest("units", stac=write_item(server, 2, **{"raster:bands": [{"unit": "degC"}]}))


def write_item_in_collection(server: FileServer, asset: dict[str, object], definition: dict[str, object]) -> str:
    url = write_item(server, 0, **asset)
    item = json.loads((server.directory / "0.json").read_text()) | {"links": [{"rel": "collection", "href": "c.json"}]}
    (server.directory / "0.json").write_text(json.dumps(item))
    (server.directory / "c.json").write_text(json.dumps({"item_assets": {"red": definition}}))
    return url


SCALED_BANDS = [{"name": "red", "raster:scale": 2}, {"name": "nir", "raster:scale": 3}]


@pytest.mark.parametrize(
    ("dataset", "asset"),
    [
        ("other_case", {"bands": [{"name": "NIR"}, {"name": "Red"}]}),
        ("raster_names", {"raster:bands": [{"name": "nir"}, {"name": "red"}]}),
    ],
)
def test_collection_scales_bands_by_name(
    client: kelvin.Client, server: FileServer, dataset: str, asset: dict[str, object]
) -> None:
    write_raster(server.directory / "download/0", 10, 10)
    client.ingest(dataset, stac=write_item_in_collection(server, asset, {"bands": SCALED_BANDS}))
    assert [sum_by_day(client, dataset, name) for name in ("band_1", "band_2")] == [{0: 330}, {0: 220}]


@pytest.mark.parametrize(
    ("dataset", "asset", "defined_bands", "cause"),
    [
        ("other_band", {"bands": [{"name": "red"}, {"name": "swir16"}]}, SCALED_BANDS, "'swir16' matches no"),
        ("short_collection", {}, SCALED_BANDS[:1], "only 1 band"),
        ("short_item", {"bands": SCALED_BANDS[:1]}, [], "only 1 band"),
    ],
)
def test_band_without_an_entry_needs_a_scale(
    client: kelvin.Client,
    server: FileServer,
    dataset: str,
    asset: dict[str, object],
    defined_bands: list[object],
    cause: str,
) -> None:
    write_raster(server.directory / "download/0", 10, 10)
    url = write_item_in_collection(server, asset, {"bands": defined_bands})
    with pytest.raises(kelvin.IngestError, match=f"{cause}.*--scale band_2="):
        client.ingest(dataset, stac=url)
    client.ingest(dataset, stac=url, scales={"band_2": (5, 0)})
    assert [sum_by_day(client, dataset, name) for name in ("band_1", "band_2")] == [{0: 220}, {0: 550}]


@pytest.mark.parametrize(
    ("dataset", "asset", "flags"),
    [
        ("complete_item", {"raster:scale": 2, "raster:offset": 0, "nodata": 0}, []),
        ("complete_flags", {"nodata": 0}, ["--scale", "2"]),
    ],
)
def test_complete_packing_needs_no_available_collection(
    cluster: LocalCluster,
    client: kelvin.Client,
    server: FileServer,
    dataset: str,
    asset: dict[str, object],
    flags: list[str],
) -> None:
    """K1316."""
    write_raster(server.directory / "download/0", 10)
    url = write_item_in_collection(server, asset, {"raster:scale": 3, "nodata": 10, "unit": "K"})
    server.faults["/c.json"] = [503] * 100
    (tile,) = cluster.run_command("ingest", dataset, "--stac", url, *flags)
    assert sum_by_day(client, dataset, "band_1") == {0: 220}
    server.faults.clear()
    assert cluster.run_command("ingest", dataset, "--stac", url, *flags)[0]["version"] == tile["version"]


def test_file_nodata_of_item_precedes_nodata_of_collection(
    cluster: LocalCluster, client: kelvin.Client, server: FileServer
) -> None:
    """K1348."""
    write_raster(server.directory / "download/0", 10)
    url = write_item_in_collection(server, {"raster:scale": 2, "raster:offset": 0, "file:nodata": [10]}, {"nodata": 7})
    (tile,) = cluster.run_command("ingest", "file_nodata", "--stac", url)
    assert sum(sum_by_day(client, "file_nodata", "band_1").values()) == 0
    server.faults["/c.json"] = [503] * 100
    assert cluster.run_command("ingest", "file_nodata", "--stac", url)[0]["version"] == tile["version"]


@pytest.mark.xfail(raises=pytest.fail.Exception, reason="K1349: an absent collection's nodata value is lost")
def test_absent_collection_keeps_its_nodata_beside_a_fill_flag(
    cluster: LocalCluster, client: kelvin.Client, server: FileServer
) -> None:
    write_raster(server.directory / "download/0", 10)
    url = write_item_in_collection(server, {"raster:scale": 2, "raster:offset": 0}, {"nodata": 10})
    arguments = ("ingest", "absent_nodata", "--stac", url, "--fill", "7", "--replace")
    cluster.run_command(*arguments)
    expected_sums = sum_by_day(client, "absent_nodata", "band_1")
    server.faults["/c.json"] = [404] * 100
    cluster.run_command(*arguments)
    if sum_by_day(client, "absent_nodata", "band_1") != expected_sums:
        pytest.fail("the collection's nodata value counts as data")


def test_scale_of_asset_applies_beyond_its_list_of_bands(client: kelvin.Client, server: FileServer) -> None:
    write_raster(server.directory / "download/0", 10, 10, 10)
    client.ingest("unlisted", stac=write_item(server, 0, bands=[{"name": "a"}, {"name": "b"}], **{"raster:scale": 2}))
    assert sum_by_day(client, "unlisted", "band_3") == {0: 220}


@pytest.mark.parametrize(("fill", "expected_sum"), [("10", 0), ("nan", 110)])
def test_nodata_of_unmatched_bands_needs_a_fill_value(
    cluster: LocalCluster, client: kelvin.Client, server: FileServer, fill: str, expected_sum: int
) -> None:
    write_raster(server.directory / "download/0", 10)
    url = write_item_in_collection(server, {"raster:bands": [{}]}, {"raster:bands": [{"nodata": 10}, {"nodata": 7}]})
    with pytest.raises(kelvin.IngestError, match=r"lists 2 band.*--fill band_1="):
        client.ingest(f"nodata_{fill}", stac=url)
    cluster.run_command("ingest", f"nodata_{fill}", "--stac", url, "--fill", f"band_1={fill}")
    assert sum(sum_by_day(client, f"nodata_{fill}", "band_1").values()) == expected_sum


def test_time_from_name_precedes_layout_file(client: kelvin.Client, tmp_path: Path) -> None:
    path = write_raster(tmp_path / "ndvi_20260105.tif", 1)
    client.ingest("named", path, time_from_name="_%Y%m%d", layout={"time": "2026-01-01"})
    assert sum_by_day(client, "named", "band_1") == {4: 11}


def test_scenes_check_the_type_and_scaling_of_bands(client: kelvin.Client, tmp_path: Path) -> None:
    name, options = "LC08_L2SP_190028_20260101_20260824_02_T1_SR_B4.TIF", {"scenes": ["red"], "time": "2026-01-01"}
    with pytest.raises(kelvin.IngestError, match="float32, not uint16"):
        client.ingest("scenes", write_raster(tmp_path / "unpacked" / name, 1, dtype="float32"), **options)
    with rasterio.open(path := write_raster(tmp_path / "repacked" / name, 10, dtype="int16"), "r+") as file:
        file.scales = [0.5]
    client.ingest("scenes", path, **options)
    assert sum_by_day(client, "scenes", "red") == {0: 55}


def test_reads_file_again_when_saved_layouts_change(client: kelvin.Client, tmp_path: Path) -> None:
    first, second = (write_granule(tmp_path / f"{day}.nc", day) for day in range(2))
    client.ingest("saved", first)
    client.ingest("saved", second, scales={"sst": (2, 0)}, save_layout=True)
    tiles = [client.ingest("saved", first, skip_unchanged=True, replace=True)[0] for _ in range(2)]
    assert [tile.skipped for tile in tiles] == [False, True]
    assert sum_by_day(client, "saved") == {0: 24, 1: 24}


def test_reads_url_again_unless_only_its_signature_changes(client: kelvin.Client, server: FileServer) -> None:
    write_granule(server.directory / "a.nc", 0)
    queries = ["day=1&X-Amz-Signature=a", "day=1&X-Amz-Signature=b", "day=2&X-Amz-Signature=b"]
    tiles = [client.ingest("query", f"{server.url}/a.nc?{query}", skip_unchanged=True)[0] for query in queries]
    assert [tile.skipped for tile in tiles] == [False, True, False]
    server.faults["/a.nc"] = [404]  # as from a server without HEAD
    assert not client.ingest("query", f"{server.url}/a.nc?{queries[-1]}", skip_unchanged=True)[0].skipped
