"""A sidecar that exists is applied, or its image is refused."""

import bz2
import gzip
import tarfile
from pathlib import Path

import numpy as np
import pytest
import rasterio

import kelvin
from sources.granules import DOUBLING_SIDECAR, sum_by_day, write_raster
from sources.servers import ACCESS_KEY, SECRET_KEY, FileServer, run_s3_server

OPTIONS = {"time": "2026-01-01", "skip_unchanged": True, "replace": True}
SCALED_SUMS = {0: 66}


def write_scaled_raster(path: Path) -> Path:
    write_raster(path, 3)
    Path(f"{path}.aux.xml").write_bytes(DOUBLING_SIDECAR)
    return path


def compress_files(directory: Path) -> None:
    """Do what `gzip -r` does."""
    for path in list(directory.iterdir()):
        Path(f"{path}.gz").write_bytes(gzip.compress(path.read_bytes()))
        path.unlink()


def assert_scaled_and_then_skipped(client: kelvin.Client, dataset: str, source: Path | str) -> None:
    assert [client.ingest(dataset, source, **OPTIONS)[0].skipped for _ in range(2)] == [False, True]
    assert sum_by_day(client, dataset, "band_1") == SCALED_SUMS


@pytest.mark.filterwarnings("error::UserWarning")
def test_finds_local_sidecars(client: kelvin.Client, tmp_path: Path) -> None:
    compress_files(write_scaled_raster(tmp_path / "compressed/a.tif").parent)
    assert_scaled_and_then_skipped(client, "compressed", tmp_path / "compressed")

    target = write_scaled_raster(tmp_path / "linked/z.tif")
    (target.parent / "b.tif").symlink_to("z.tif")
    (target.parent / "a.tif").symlink_to("b.tif")
    assert_scaled_and_then_skipped(client, "link", target.parent / "a.tif")
    with tarfile.open(archive_path := tmp_path / "linked.tar", "w") as archive:
        archive.add(target.parent, "linked")
    with pytest.warns(UserWarning, match="further path.*linked.tar!/linked/a.tif"):
        assert_scaled_and_then_skipped(client, "linked_tar", archive_path)


@pytest.mark.parametrize(
    ("name", "url_path"),
    [
        ("a.gtif", "a.gtif"),
        ("77", "77"),
        ("a.tif", "a.tif?token=1"),
        ("2026/a.tif", "latest.tif"),
        ("a.tif", "a.tif.gz"),
    ],
)
def test_finds_remote_sidecars(
    client: kelvin.Client, server: FileServer, tmp_path: Path, name: str, url_path: str
) -> None:
    write_scaled_raster(server.directory / name)
    server.redirects["/latest.tif"] = "/2026/a.tif"
    if url_path.endswith(".gz"):
        compress_files(server.directory)
    assert_scaled_and_then_skipped(client, tmp_path.name, f"{server.url}/{url_path}")


def test_finds_sidecar_beside_a_redirect_with_a_query(client: kelvin.Client, server: FileServer) -> None:
    write_scaled_raster(server.directory / "2026/a.tif")
    server.redirects["/latest.tif"] = "/2026/a.tif?version=3"
    assert_scaled_and_then_skipped(client, "redirect_query", f"{server.url}/latest.tif")

    server.redirects["/latest.tif"] = "/2026/a.tif?X-Amz-Signature=1"
    server.faults["/2026/a.tif.aux.xml"] = [403]
    with pytest.raises(kelvin.IngestError, match=r"aux\.xml: HTTP status 403"):
        client.ingest("redirect_signed", f"{server.url}/latest.tif", **OPTIONS)


def test_redirect_hides_no_sidecar_silently(client: kelvin.Client, server: FileServer) -> None:
    write_scaled_raster(server.directory / "store/a.tif")
    server.redirects["/a.tif"] = "/store/a.tif?X-Amz-Signature=1"
    assert_scaled_and_then_skipped(client, "redirect_root", f"{server.url}/a.tif")

    write_scaled_raster(server.directory / "store/scene")
    server.redirects["/latest.tif"] = "/store/scene?version=3"
    with pytest.warns(UserWarning, match="request to a service"):
        client.ingest("redirect_service", f"{server.url}/latest.tif", **OPTIONS)


def test_finds_sidecar_beside_a_signed_redirect_without_a_suffix(client: kelvin.Client, server: FileServer) -> None:
    """K1280."""
    write_scaled_raster(server.directory / "store/scene")
    server.redirects["/latest.tif"] = "/store/scene?X-Amz-Signature=1"
    assert_scaled_and_then_skipped(client, "signed_object", f"{server.url}/latest.tif")

    server.redirects["/latest.tif"] = "/store/scene?version=3&X-Amz-Signature=1"
    with pytest.warns(UserWarning, match="request to a service"):
        client.ingest("signed_service", f"{server.url}/latest.tif", **OPTIONS)


def test_finds_sidecars_in_listing_of_bucket(
    client: kelvin.Client, tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    files = {"archive/a b.tif": write_raster(tmp_path / "a.tif", 3).read_bytes()}
    files["archive/a b.tif.AUX.XML.bz2"] = bz2.compress(DOUBLING_SIDECAR)
    with run_s3_server(tmp_path / "s3", files) as endpoint:
        monkeypatch.setenv("AWS_ENDPOINT_URL", endpoint)
        monkeypatch.setenv("AWS_ACCESS_KEY_ID", ACCESS_KEY)
        monkeypatch.setenv("AWS_SECRET_ACCESS_KEY", SECRET_KEY)
        assert_scaled_and_then_skipped(client, "bucket", "s3://archive/")


@pytest.mark.parametrize("status", [403, 410])
def test_refused_sidecar_fails_its_image(client: kelvin.Client, server: FileServer, status: int) -> None:
    write_scaled_raster(server.directory / "a.tif")
    server.faults["/a.tif.aux.xml"] = [status]
    with pytest.raises(kelvin.IngestError, match=f"aux.xml: HTTP status {status}"):
        client.ingest(f"refused{status}", f"{server.url}/a.tif", **OPTIONS)


@pytest.mark.parametrize("absent_status", [400, 403])
def test_server_that_hides_absent_files(client: kelvin.Client, server: FileServer, absent_status: int) -> None:
    dataset, url = f"hidden{absent_status}", f"{server.url}/a.tif"
    write_scaled_raster(server.directory / "a.tif")
    server.absent_status = absent_status
    with pytest.warns(UserWarning, match=f"answers {absent_status} for absent files"):
        assert_scaled_and_then_skipped(client, dataset, url)
    server.faults["/a.tif.aux.xml"] = [absent_status] * 2
    with pytest.raises(kelvin.IngestError, match="was read with a sidecar"):
        client.ingest(dataset, url, **OPTIONS)
    assert sum_by_day(client, dataset, "band_1") == SCALED_SUMS


@pytest.mark.parametrize("suffix", ["", ".gz"])
def test_mask_of_server_that_answers_absent_names_with_a_page(
    client: kelvin.Client, server: FileServer, suffix: str
) -> None:
    path = write_raster(server.directory / "a.tif", 3)
    with rasterio.Env(GDAL_TIFF_INTERNAL_MASK=False), rasterio.open(path, "r+") as raster:
        raster.write_mask(np.uint8([[0] * 4, [0] * 4, [255] * 4]))
    if suffix:
        compress_files(server.directory)
    server.absent_status, server.absent_body = 200, b"<html>Not found</html>"
    with pytest.warns(UserWarning, match="answers 200 for absent files"):
        client.ingest(f"masked{suffix}", f"{server.url}/a.tif{suffix}", **OPTIONS)
    assert sum_by_day(client, f"masked{suffix}", "band_1") == {0: 12}


def test_image_for_every_name_is_no_mask(client: kelvin.Client, server: FileServer) -> None:
    server.absent_status, server.absent_body = 200, write_raster(server.directory / "a.tif", 3).read_bytes()
    with pytest.warns(UserWarning, match="answers 200 for absent files"):
        client.ingest("every_name", f"{server.url}/a.tif", **OPTIONS)
    assert sum_by_day(client, "every_name", "band_1") == {0: 33}
    assert "/a.tif.msk" not in [path for _, path, _ in server.requests]


@pytest.mark.xfail(raises=pytest.fail.Exception, reason="K950: a refused sidecar looks like an absent one")
@pytest.mark.filterwarnings("ignore:.*answers 403 for absent files")
def test_hidden_sidecar_is_applied_or_refused(client: kelvin.Client, server: FileServer) -> None:
    """The server treats an image without a sidecar, which must be accepted, like one whose sidecar it refuses."""
    url, server.absent_status = f"{server.url}/a.tif", 403
    write_raster(server.directory / "a.tif", 3)
    client.ingest("no_sidecar", url, time="2026-01-01")
    assert sum_by_day(client, "no_sidecar", "band_1") == {0: 33}
    first_requests, server.requests = server.requests, []

    (server.directory / "a.tif.aux.xml").write_bytes(DOUBLING_SIDECAR)
    server.faults["/a.tif.aux.xml"] = [403] * len(first_requests)
    try:
        client.ingest("hidden_sidecar", url, time="2026-01-01")
    except kelvin.IngestError:
        return
    assert server.requests == first_requests
    if sum_by_day(client, "hidden_sidecar", "band_1") != SCALED_SUMS:
        pytest.fail("the image was stored without the scale of its sidecar")
