"""Results as GDAL and xarray read them from outputs and over HTTP."""

import json
import subprocess
import threading
from collections.abc import Iterator
from functools import partial
from http.server import SimpleHTTPRequestHandler, ThreadingHTTPServer
from pathlib import Path
from typing import Any

import numpy as np
import pytest
import rasterio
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


@pytest.mark.usefixtures("headers")
@pytest.mark.parametrize(("width", "height"), [(1, 3), (4, 1), (1, 1)])
def test_gdal_locates_a_single_row_or_column(
    client: kelvin.Client, cluster_directory: Path, tmp_path: Path, width: int, height: int
) -> None:
    aggregates = QUERY["aggregates"] | {"spread": {"op": "histogram", "value": "rain", "range": [0, 9], "bins": 2}}
    query = QUERY | {"grid": {"width": width, "height": height}, "aggregates": aggregates}
    path = write_output(cluster_directory, query, tmp_path / "a.zarr")
    for store in (path, f"/vsicurl/{get_store_url(client, client.submit(query))}"):
        with rasterio.open(f'ZARR:"{store}":/total') as raster:
            assert raster.transform[:6] == (60 / width, 0, 0, 0, 30 / height, 0)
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
    for store in (
        write_output(cluster_directory, QUERY, tmp_path / "a.zarr"),
        f"/vsicurl/{get_store_url(client, query)}",
    ):
        for name, array in expected.data_vars.items():
            with rasterio.open(f'ZARR:"{store}":/{name}') as raster:
                assert raster.crs.to_epsg() == 4326
                np.testing.assert_array_equal(raster.read(1, masked=True).astype(float).filled(np.nan), array)


@pytest.mark.xfail(raises=AssertionError, strict=True, reason="K74: an empty chunk of a count has a file")
def test_count_has_no_more_files_than_mean(client: kelvin.Client, cluster_directory: Path, tmp_path: Path) -> None:
    store = write_output(cluster_directory, QUERY, tmp_path / "a.zarr")
    assert len(list((store / "count").rglob("*"))) == len(list((store / "mean").rglob("*")))


@pytest.mark.usefixtures("headers")
@pytest.mark.parametrize("options", [{}, {"GDAL_HTTP_USERAGENT": "Mozilla/5.0"}])
def test_gdal_fails_on_a_result_that_is_released_after_it_was_opened(
    client: kelvin.Client, options: dict[str, str]
) -> None:
    query = client.submit(QUERY)
    with rasterio.Env(**options), rasterio.open(f'ZARR:"/vsicurl/{get_store_url(client, query)}":/mean') as raster:
        query.cancel()
        with pytest.raises(rasterio.errors.RasterioIOError):
            raster.read(1)


@pytest.mark.xfail(
    raises=pytest.fail.Exception, strict=True, reason="K73: GDAL takes a refused connection for an empty chunk"
)
def test_gdal_fails_after_it_loses_its_server(client: kelvin.Client, cluster_directory: Path, tmp_path: Path) -> None:
    """GDAL gets no byte from a server that is gone, so a file server stands for any coordinator."""
    write_output(cluster_directory, QUERY, tmp_path / "a.zarr")
    with ThreadingHTTPServer(("127.0.0.1", 0), partial(SimpleHTTPRequestHandler, directory=str(tmp_path))) as server:
        threading.Thread(target=server.serve_forever).start()
        try:
            raster = rasterio.open(f'ZARR:"/vsicurl/http://127.0.0.1:{server.server_port}/a.zarr":/mean')
        finally:
            server.shutdown()
    with raster, pytest.raises(rasterio.errors.RasterioIOError):
        raster.read(1)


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
