"""Results as GDAL and xarray read them from outputs and over HTTP."""

import contextlib
import json
import pickle
import re
import subprocess
import sys
from collections.abc import Iterator
from pathlib import Path
from typing import Any
from urllib.parse import urlsplit

import fsspec
import numpy as np
import pytest
import rasterio
import urllib3
import xarray as xr

import kelvin
from kelvin.ingest import find_command

QUERY: dict[str, Any] = {
    "dataset": "readers",
    "bbox": [0, 0, 60, 30],
    "grid": {"resolution": 0.05},
    "aggregates": {
        "count": {"op": "count"},
        "total": {"op": "sum", "value": "rain"},
        "mean": {"op": "mean", "value": "rain"},
    },
}


@pytest.fixture(scope="module")
def client(cluster_directory: Path, tmp_path_factory: pytest.TempPathFactory) -> kelvin.Client:
    """Most chunks of the query are empty, and one has only readings of 0."""
    path = tmp_path_factory.mktemp("tiles") / "rain.nc"
    xr.Dataset(
        {"rain": ("point", [0.0, 8.0])},
        coords={
            "lat": ("point", [0.01, 29.99], {"units": "degrees_north"}),
            "lon": ("point", [0.01, 59.99], {"units": "degrees_east"}),
            "time": ("point", np.array(["2026-01-01T01", "2026-01-02T01"], "datetime64[ns]")),
        },
    ).to_netcdf(path)
    client = kelvin.connect(cluster_directory)
    client.ingest("readers", path)
    return client


@pytest.fixture
def headers(cluster_directory: Path) -> Iterator[dict[str, str]]:
    """The headers of a request, which GDAL sends too."""
    authorization = f"Bearer {(cluster_directory / 'token').read_text()}"
    with rasterio.Env(GDAL_HTTP_HEADERS=f"Authorization: {authorization}"):
        yield {"Authorization": authorization}


def write_output(cluster_directory: Path, query: dict[str, Any], path: Path) -> Path:
    command = [find_command(), "query", "-", f"--cluster={cluster_directory}", f"--output={path}"]
    subprocess.run(command, input=json.dumps(query), text=True, check=True)
    return path


def get_store_url(client: kelvin.Client, query: kelvin.RemoteQuery) -> str:
    query.wait()
    return f"{client.get_cluster_status()['endpoints'][0]}/v1/queries/{query.id}/result.zarr"


def get_geotiff_url(client: kelvin.Client, query: kelvin.RemoteQuery, array_name: str) -> str:
    return get_store_url(client, query).replace("result.zarr", f"arrays/{array_name}.tif")


@pytest.mark.usefixtures("headers")
@pytest.mark.parametrize(("width", "height"), [(1, 3), (4, 1), (1, 1)])
def test_gdal_locates_a_single_row_or_column(
    client: kelvin.Client, cluster_directory: Path, tmp_path: Path, width: int, height: int
) -> None:
    aggregates = QUERY["aggregates"] | {"spread": {"op": "histogram", "value": "rain", "range": [0, 9], "bins": 2}}
    query = QUERY | {"grid": {"width": width, "height": height}, "aggregates": aggregates}
    path = write_output(cluster_directory, query, tmp_path / "a.zarr")
    transforms = {
        f'ZARR:"{path}":/total': (60 / width, 0, 0, 0, 30 / height, 0),
        get_geotiff_url(client, client.submit(query), "total"): (60 / width, 0, 0, 0, -30 / height, 30),
    }
    for source, transform in transforms.items():
        with rasterio.open(source) as raster:
            assert raster.transform[:6] == transform
            assert raster.crs.to_epsg() == 4326
            assert raster.read(1)[raster.index(59.99, 29.99)] == 8
    xr.open_zarr(path).to_netcdf(tmp_path / "a.nc")
    for lazy in (False, True):
        client.submit(query).get_result(lazy).to_netcdf(tmp_path / "a.nc", format="NETCDF3_64BIT")


@pytest.mark.usefixtures("headers")
def test_gdal_reads_the_values_and_masks_only_missing_ones(
    client: kelvin.Client, cluster_directory: Path, tmp_path: Path
) -> None:
    query = client.submit(QUERY)
    expected = query.get_result()
    store = write_output(cluster_directory, QUERY, tmp_path / "a.zarr")
    for name, array in expected.data_vars.items():
        sources = {f'ZARR:"{store}":/{name}': array, get_geotiff_url(client, query, str(name)): array[::-1]}
        for source, values in sources.items():
            with rasterio.open(source) as raster:
                assert raster.crs.to_epsg() == 4326
                np.testing.assert_array_equal(raster.read(1, masked=True).astype(float).filled(np.nan), values)


@pytest.mark.xfail(raises=AssertionError, strict=True, reason="K74: an empty chunk of a count has a file")
def test_count_has_no_more_files_than_mean(client: kelvin.Client, cluster_directory: Path, tmp_path: Path) -> None:
    store = write_output(cluster_directory, QUERY, tmp_path / "a.zarr")
    assert len(list((store / "count").rglob("*"))) == len(list((store / "mean").rglob("*")))


@pytest.mark.usefixtures("headers")
@pytest.mark.parametrize("is_zarr", [False, True])
def test_gdal_fails_on_a_result_that_is_released_after_it_was_opened(client: kelvin.Client, is_zarr: bool) -> None:
    query = client.submit(QUERY)
    source = (
        f'ZARR:"/vsicurl/{get_store_url(client, query)}":/mean' if is_zarr else get_geotiff_url(client, query, "mean")
    )
    with rasterio.Env(GDAL_HTTP_USERAGENT="Mozilla/5.0"), rasterio.open(source) as raster:
        query.cancel()
        with pytest.raises(rasterio.errors.RasterioIOError):
            raster.read(1)


@pytest.mark.usefixtures("headers")
def test_gdal_cannot_open_the_http_store(client: kelvin.Client) -> None:
    url = get_store_url(client, client.submit(QUERY))
    for source in (f'ZARR:"/vsicurl/{url}":/mean', f'ZARR:"/vsicurl/{url}/mean"'):
        with pytest.raises(rasterio.errors.RasterioIOError):
            rasterio.open(source)
    with pytest.raises(kelvin.KelvinError, match=r"/arrays/ARRAY\.tif"):
        client._transport.send_once("GET", f"{url}/zarr.json", 30, {"User-Agent": "GDAL/3.12"})


@pytest.mark.usefixtures("headers")
@pytest.mark.parametrize("thread_count", ["1", "4"])
def test_gdal_fails_after_it_loses_its_server(client: kelvin.Client, thread_count: str) -> None:
    url = urlsplit(get_geotiff_url(client, client.submit(QUERY), "mean"))
    # The proxy stands for a coordinator. A thread would deadlock: rasterio keeps the GIL during some requests.
    command = [sys.executable, Path(__file__).with_name("http_proxy.py"), url.netloc]
    with subprocess.Popen(command, stdout=subprocess.PIPE, text=True) as proxy, contextlib.ExitStack() as stack:
        stack.callback(proxy.kill)
        stack.enter_context(rasterio.Env(GDAL_NUM_THREADS=thread_count, GDAL_HTTP_TIMEOUT=60))
        raster = stack.enter_context(rasterio.open(f"http://127.0.0.1:{int(proxy.stdout.readline())}{url.path}"))
        assert raster.read(1, window=((0, 1), (1199, 1200))).item() == 8
        proxy.kill()
        proxy.wait()
        with pytest.raises(rasterio.errors.RasterioIOError):
            raster.read(1)


def test_http_geotiff_equals_the_exported_one(
    client: kelvin.Client, cluster_directory: Path, headers: dict[str, str], tmp_path: Path
) -> None:
    query = QUERY | {
        "time": ["2026-01-01", "2026-01-04"],
        "grid": {"width": 700, "height": 333, "time_step": "P1D"},
        "aggregates": {"spread": {"op": "histogram", "value": "rain", "range": [0, 9], "bins": 2}},
    }
    url = get_geotiff_url(client, client.submit(query), "spread")
    (tmp_path / "copy.tif").write_bytes(urllib3.request("GET", url, headers=headers).data)
    with rasterio.open(write_output(cluster_directory, query, tmp_path / "a.tif")) as expected:
        assert expected.read().sum(axis=(1, 2)).tolist() == [1, 0, 0, 1, 0, 0]
        for source in (url, tmp_path / "copy.tif"):
            with rasterio.open(source) as raster:
                assert (raster.profile, raster.descriptions) == (expected.profile, expected.descriptions)
                np.testing.assert_array_equal(raster.read(), expected.read())


def test_objects_honour_ranges_and_etags(client: kelvin.Client, headers: dict[str, str]) -> None:
    query = client.submit(QUERY)
    store_url = get_store_url(client, query)
    redirect_headers = headers | {"Kelvin-Allow-Redirect": "true"}
    redirect = urllib3.request("GET", f"{store_url}/count/c.0.0", headers=redirect_headers, redirect=False)
    urls = [f"{store_url}/{key}" for key in ("zarr.json", "lon/c.0", "count/c.0.0", "count/c.0.1")]
    urls += [redirect.headers["Location"], get_geotiff_url(client, query, "mean")]
    urls += client._transport.request_json("GET", f"/v1/queries/{query.id}/slices")["slices"][0]["urls"]

    def get_response(url: str, request_headers: dict[str, str]) -> tuple[int, bytes]:
        response = urllib3.request("GET", url, headers=headers | request_headers)
        return response.status, response.data

    for url in urls:
        whole = urllib3.request("GET", url, headers=headers)
        content, etag = whole.data, whole.headers["ETag"]
        assert fsspec.filesystem("http", headers=headers).cat_file(url, 16, 32) == content[16:32]
        assert get_response(url, {"Range": "bytes=-7"}) == (206, content[-7:])
        assert get_response(url, {"Range": "bytes=9-", "If-Range": etag}) == (206, content[9:])
        assert get_response(url, {"Range": f"bytes=9-{10**30}"}) == (206, content[9:])
        assert get_response(url, {"Range": "bytes=9-", "If-Range": '"other"'}) == (200, content)
        assert get_response(url, {"If-None-Match": f'"other", W/{etag}'}) == (304, b"")
        assert get_response(url, {"If-Match": '"other"'})[0] == 412
        assert get_response(url, {"Range": f"bytes={len(content)}-"})[0] == 416


def test_pickled_lazy_result_has_a_token_for_itself_alone(client: kelvin.Client) -> None:
    transport = client._transport
    user_token = transport.request_json("PUT", "/v1/users/reader", b'{"role": "ingest"}')["token"]
    other_query = client.submit(QUERY)
    for token in (transport.token, user_token):
        query = kelvin.connect(transport.endpoints, token=token).submit(QUERY)
        payload = pickle.dumps(query.get_result(lazy=True))
        assert token.encode() not in payload
        xr.testing.assert_identical(pickle.loads(payload).load(), query.get_result())

        [result_token] = {
            match.decode() for match in re.findall(rb"result\.[0-9a-f]{16}\.[0-9a-f]{16}\.\w{64}", payload)
        }
        reader = transport.copy_with_token(result_token)
        assert reader.request("GET", f"/v1/queries/{query.id}/arrays/mean.tif").data.startswith(b"II+")
        for method, path in [
            ("DELETE", f"/v1/queries/{query.id}"),
            ("GET", f"/v1/queries/{query.id}/result-token"),
            ("GET", f"/v1/queries/{other_query.id}/result.zarr/zarr.json"),
            ("GET", f"/v1/queries/{other_query.id}/arrays/mean.tif"),
            ("GET", "/v1/queries"),
            ("GET", "/v1/cluster/backup"),
            ("PUT", "/v1/users/other"),
        ]:
            with pytest.raises(kelvin.KelvinError, match="only reads the status and the result"):
                reader.request(method, path)
        altered = transport.copy_with_token(result_token.replace(query.id, other_query.id))
        with pytest.raises(kelvin.KelvinError, match="unknown or was revoked"):
            altered.request("GET", f"/v1/queries/{other_query.id}")
    transport.request("DELETE", "/v1/users/reader")
    with pytest.raises(kelvin.KelvinError, match="unknown or was revoked"):
        pickle.loads(payload).load()


@pytest.mark.parametrize(
    "reader_headers", [{"User-Agent": "GDAL/3.12", "Kelvin-Allow-Redirect": "true"}, {"User-Agent": "aiohttp/3.12"}]
)
def test_reader_without_failover_is_not_redirected_to_a_compute_node(
    client: kelvin.Client, headers: dict[str, str], reader_headers: dict[str, str]
) -> None:
    query = client.submit(QUERY)
    query.wait()
    path = f"/v1/queries/{query.id}/result.zarr/count/c.0.0"
    expected = client._transport.request("GET", path).data
    for endpoint in client.get_cluster_status()["endpoints"]:
        response = client._transport.send_once("GET", endpoint + path, 120, headers | reader_headers)
        assert (response.status, response.data) == (200, expected)


@pytest.mark.parametrize(("is_consolidated", "is_uppercase"), [(True, False), (False, False), (False, True)])
def test_xarray_reads_the_http_store(
    client: kelvin.Client, headers: dict[str, str], is_consolidated: bool, is_uppercase: bool
) -> None:
    query = client.submit(QUERY)
    url = get_store_url(client, query).replace(query.id, query.id.upper() if is_uppercase else query.id)
    result = xr.open_zarr(url, chunks=None, consolidated=is_consolidated, storage_options={"headers": headers})
    xr.testing.assert_identical(result.load(), query.get_result())


def test_mean_is_not_labelled_as_an_area_mean(client: kelvin.Client) -> None:
    expected = "time: lat: lon: mean (unweighted, of the readings in the cell)"
    assert client.query(QUERY)["mean"].cell_methods == expected


def test_netcdf_times_with_milliseconds_are_exact(
    client: kelvin.Client, cluster_directory: Path, tmp_path: Path
) -> None:
    query = QUERY | {
        "time": ["2026-01-01T00:00:00.123Z", "2026-01-04T00:00:00Z"],
        "grid": {"resolution": 10, "time_step": "P1D"},
    }
    result = xr.load_dataset(write_output(cluster_directory, query, tmp_path / "a.nc"))
    assert result.encoding["unlimited_dims"] == {"time"}
    xr.testing.assert_equal(result.drop_vars("time_bnds"), client.query(query))
