"""HTTP, S3 and STAC."""

import gzip
import json
from pathlib import Path

import pytest
from clusters.local import LocalCluster

import kelvin
from sources.granules import PIXEL_COUNT, sum_by_day, write_granule, write_raster
from sources.servers import ACCESS_KEY, SECRET_KEY, FileServer, run_s3_server, serve_directory


def test_retries_and_names_failures(cluster: LocalCluster, client: kelvin.Client, server: FileServer) -> None:
    for day in range(4):
        write_granule(server.directory / f"day {day}.nc", day)
    server.faults |= {"/day 0.nc": [503, "truncate"], "/day 1.nc": ["truncate"] * 6, "/day 2.nc": [401]}
    urls = [f"{server.url}/day {day}.nc" for day in range(5)]
    lines = cluster.run_command("ingest", "http", *urls, status=1)
    codes = {line["tile_id"]: line["error"]["code"] for line in lines if "error" in line}
    assert codes == {"day 1.nc": "data_unavailable", "day 2.nc": "invalid_input", "day 4.nc": "not_found"}
    assert sum_by_day(client, "http") == {0: PIXEL_COUNT, 3: PIXEL_COUNT}

    server.requests.clear()
    write_granule(server.directory / "day 3.nc", 3, value=2)
    client.ingest("http", urls[:4], skip_unchanged=True, replace=True)
    assert {path for method, path, _ in server.requests if method == "GET"} == {f"/day {day}.nc" for day in (1, 2, 3)}
    assert sum_by_day(client, "http") == {0: 12, 1: 12, 2: 12, 3: 24}


@pytest.mark.parametrize("encoding", ["utf-8", "latin-1"])
def test_follows_location_with_unescaped_characters(client: kelvin.Client, server: FileServer, encoding: str) -> None:
    """K1283. The request has the bytes of the header, which the server writes as Latin-1."""
    write_granule(server.directory / "météo à midi.nc", 0)
    server.path_encoding = encoding
    server.redirects["/latest.nc"] = "/météo à midi.nc".encode(encoding).decode("latin-1")
    client.ingest(f"location_{encoding}", f"{server.url}/latest.nc")
    assert sum_by_day(client, f"location_{encoding}") == {0: PIXEL_COUNT}


def test_credentials_reach_only_their_host(cluster: LocalCluster, server: FileServer, tmp_path: Path) -> None:
    server.login = "ada:s3cret"
    write_granule(server.directory / "own.nc", 0)
    with serve_directory(tmp_path / "other", "127.0.0.2") as other:
        other.login = "someone:else"
        server.redirects["/moved.nc"] = f"{other.url}/moved.nc?signature=s3cret"
        base_url = server.url.replace("://", "://ada:s3cret@")
        urls = [f"{base_url}/{name}.nc?token=s3cret" for name in ("own", "moved", "absent")]
        lines = cluster.run_command("ingest", "logins", *urls, status=2)
        assert {authorization for _, _, authorization in other.requests} == {None}
    (tile,) = cluster.run_command("dataset", "tiles", "logins")
    assert tile["source"] == f"{server.url}/own.nc"
    assert "s3cret" not in json.dumps(lines) + cluster.read_logs()

    (tmp_path / "netrc").write_text("default login a password b\nmachine 127.0.0.1\n login ada password s3cret\n")
    assert cluster.run_command("ingest", "logins", f"{server.url}/own.nc")[0]["version"] == tile["version"]


@pytest.mark.xfail(raises=pytest.fail.Exception, reason="K1208: a password of digits and a slash is a port and a path")
def test_password_of_digits_and_a_slash_is_not_printed(cluster: LocalCluster, server: FileServer) -> None:
    """The server's address and port stand for the user and the password's start."""
    (line,) = cluster.run_command("ingest", "digits", f"{server.url}/s3cret@127.0.0.1/a.nc", status=2)
    if "s3cret" in json.dumps(line):
        pytest.fail("the error has the password")


def test_reads_sidecar_of_remote_raster(client: kelvin.Client, server: FileServer) -> None:
    path = write_raster(server.directory / "a.tif", 3)
    Path(f"{path}.aux.xml").write_text(
        '<PAMDataset><PAMRasterBand band="1"><Scale>2</Scale></PAMRasterBand></PAMDataset>'
    )
    options = {"time": "2026-01-01", "skip_unchanged": True}
    server.faults["/a.tif.aux.xml"] = [400]
    with pytest.raises(kelvin.IngestError, match="status 400"):
        client.ingest("raster", f"{server.url}/a.tif", **options)
    assert [client.ingest("raster", f"{server.url}/a.tif", **options)[0].skipped for _ in range(2)] == [False, True]
    assert sum_by_day(client, "raster", "band_1") == {0: 66}


def test_lists_every_page_of_a_bucket(
    cluster: LocalCluster, client: kelvin.Client, tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    granules = [write_granule(tmp_path / "granule.nc", day).read_bytes() for day in range(4)]
    files = {f"archive/sst/m{index:04}.md5": b"checksum" for index in range(1010)}  # a page has 1,000 keys
    files |= {"archive/sst/a.nc": granules[0], "archive/sst/z/b c.nc.gz": gzip.compress(granules[1])}
    files |= {"archive/sst2/c.nc": granules[2], "archive/plain": granules[3]}
    with run_s3_server(tmp_path / "s3", files) as endpoint:
        monkeypatch.setenv("AWS_ENDPOINT_URL", endpoint)
        monkeypatch.setenv("AWS_ACCESS_KEY_ID", ACCESS_KEY)
        monkeypatch.setenv("AWS_SECRET_ACCESS_KEY", SECRET_KEY)
        urls = ["s3://archive/sst", "s3://archive/plain"]
        cluster.run_command("ingest", "bucket", *urls)
        assert sum_by_day(client, "bucket") == dict.fromkeys((0, 1, 3), PIXEL_COUNT)
        assert [line["skipped"] for line in cluster.run_command("ingest", "bucket", *urls, "--skip-unchanged")] == [
            True
        ] * 3
        assert len(cluster.run_command("ingest", "bucket", "s3://archive/none/", "s3://archive/no.nc", status=2)) == 2
        monkeypatch.setenv("AWS_SECRET_ACCESS_KEY", "wrong-secret")
        text = json.dumps(cluster.run_command("ingest", "bucket", *urls, status=2))
        assert "403" in text
        assert "wrong-secret" not in text
        assert ACCESS_KEY not in text


def create_item(day: int, **assets: dict) -> dict:
    properties = {"datetime": f"2026-01-{day + 1:02}T10:00:00Z"}
    return {"type": "Feature", "id": f"scene-{day}", "properties": properties, "assets": assets}


def test_applies_each_stac_asset_time_and_scaling(client: kelvin.Client, server: FileServer) -> None:
    for day in range(3):
        write_raster(server.directory / f"{day}/B04.tif", 100, 200)
    preview = {"href": "preview.tif", "roles": ["thumbnail"]}
    bands = [{"scale": 0.5, "offset": -10, "nodata": 0}, {"scale": 2}]
    items = [
        create_item(0, red={"href": "../0/B04.tif", "raster:bands": bands}, preview=preview),
        create_item(1, red={"href": f"{server.url}/1/B04.tif", "raster:scale": 4, "datetime": "2026-01-08T00:00:00Z"}),
        create_item(2, red={"href": "/2/B04.tif", "bands": [{"raster:offset": 1}, {}], "roles": ["data"]}),
    ]
    links = [
        {"rel": "next", "href": "page1", "method": "POST", "body": {"limit": 1, "token": "a"}},
        {"rel": "next", "href": "page2", "method": "POST", "body": {"token": "b"}, "merge": True},
        {"rel": "first", "href": "page0"},
    ]
    (server.directory / "api").mkdir()
    for index, (item, link) in enumerate(zip(items, links, strict=True)):
        page = {"type": "FeatureCollection", "features": [item], "links": [link]}
        (server.directory / f"api/page{index}").write_text(json.dumps(page))
    collection = {"type": "Collection", "links": [{"rel": "items", "href": "api/page0"}]}
    (server.directory / "collection.json").write_text(json.dumps(collection))
    server.faults["/api/page1"] = [429, "truncate"]
    tiles = client.ingest("stac", stac=f"{server.url}/collection.json")
    assert sorted(tile.tile_id for tile in tiles) == [f"scene-{day}/red" for day in range(3)]
    assert server.posted_bodies[-1] == {"limit": 1, "token": "b"}
    assert sum_by_day(client, "stac", "band_1") == {0: 11 * 40, 7: 11 * 400, 2: 11 * 101 + 1}
    client.ingest("stac_band", stac=f"{server.url}/collection.json", variables=["band_2"])
    assert sum_by_day(client, "stac_band", "band_2") == {0: 11 * 400, 7: 11 * 800, 2: 11 * 200}


def test_refuses_ambiguous_and_local_stac_assets(cluster: LocalCluster, server: FileServer, tmp_path: Path) -> None:
    write_raster(server.directory / "red.tif", 1)
    items = [
        create_item(0, red={"href": "red.tif"}, nir={"href": "nir.tif"}),
        create_item(1, red={"href": write_raster(tmp_path / "private.tif", 1).as_uri()}),
    ]
    (server.directory / "items").write_text(json.dumps({"type": "FeatureCollection", "features": items}))
    command = ("ingest", "assets", "--stac", f"{server.url}/items")
    ambiguous, local = cluster.run_command(*command, status=2)
    assert "--asset" in ambiguous["error"]["message"]
    assert "local file" in local["error"]["message"]
    lines = cluster.run_command(*command, "--asset", "red", status=2)
    assert [line["tile_id"] for line in lines if "error" not in line] == ["scene-0/red"]
