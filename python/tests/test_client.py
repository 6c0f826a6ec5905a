import contextlib
import json
import os
import pickle
import socket
import subprocess
import sys
import time
import warnings
from datetime import date, datetime, timedelta, timezone
from pathlib import Path
from typing import Any
from unittest.mock import patch

import numpy as np
import pytest
import xarray as xr
import zarr

import kelvin
from kelvin.connections import Response
from kelvin.packs import parse_pack
from kelvin.transport import Request

QUERY: dict[str, Any] = {
    "dataset": "points",
    "bbox": [0, 0, 50, 30],
    "time": [date(2026, 1, 1), np.datetime64("2026-01-03")],
    "grid": {"resolution": 0.1, "time_step": "P1D"},
    "aggregates": {
        "count": {"op": "count"},
        "total": {"op": "sum", "value": "value"},
        "largest": {"op": "max", "value": "value"},
        "spread": {"op": "histogram", "value": "value", "range": np.array([0, 100]), "bins": np.int64(2)},
    },
}


def write_points(path: Path, values: list[float]) -> Path:
    """Write two readings in the first cell on the first day, and one in the last cell on the second."""
    xr.Dataset(
        {"value": ("point", np.array(values, "float64"), {"units": "K"})},
        coords={
            "lat": ("point", [0.05, 0.05, 29.95], {"units": "degrees_north"}),
            "lon": ("point", [0.05, 0.05, 49.95], {"units": "degrees_east"}),
            "time": ("point", np.array(["2026-01-01", "2026-01-01", "2026-01-02"], "datetime64[ns]")),
        },
    ).to_netcdf(path)
    return path


@pytest.fixture(scope="module")
def client(cluster_directory: Path, tmp_path_factory: pytest.TempPathFactory) -> kelvin.Client:
    client = kelvin.connect(cluster_directory)
    client.ingest("points", write_points(tmp_path_factory.mktemp("tiles") / "-é 1.nc", [1, 60, 4]))
    return client


def test_query_returns_exact_grid(client: kelvin.Client) -> None:
    result = client.query(QUERY)
    assert dict(result.sizes) == {"time": 2, "lat": 300, "lon": 500, "spread_bin": 2}
    assert result.time[1] == np.datetime64("2026-01-02")
    assert result["count"].sum() == 3
    assert (result.total[0, 0, 0], result.total[1, -1, -1], result.total[1, 0, 0]) == (61, 4, 0)
    assert result.largest.notnull().sum() == 2
    assert result.largest.units == "K"
    assert result.spread[0, 0, 0].values.tolist() == [1, 1]


def test_empty_selection_warns(client: kelvin.Client) -> None:
    with pytest.warns(kelvin.EmptyResultWarning, match="selected no readings"):
        assert client.query(QUERY | {"bbox": [100, 0, 110, 10]})["count"].sum() == 0
    with pytest.warns(kelvin.EmptyResultWarning, match="selected no readings"):
        assert client.query(QUERY | {"where": "value == 5.5"})["count"].sum() == 0
    with warnings.catch_warnings():
        warnings.simplefilter("error", kelvin.EmptyResultWarning)
        client.query(QUERY)


def test_follower_names_leader(cluster_directory: Path) -> None:
    """A series of requests counts only if one leader answered them all, each at its first attempt."""
    deadline = time.monotonic() + 60
    while True:
        transport = kelvin.connect(cluster_directory)._transport
        with patch.object(transport, "send_request", wraps=transport.send_request) as send_request:
            first_response, second_response = (transport.request("GET", "/v1/cluster") for _ in range(2))
        headers = {"Authorization": f"Bearer {transport.token}"}
        with contextlib.suppress(kelvin.UnavailableError):
            responses = [transport.send_once("GET", f"{url}/v1/cluster", 30, headers) for url in transport.endpoints]
            leader_ids = {json.loads(reply.data)["leader"] for reply in (first_response, second_response, *responses)}
            if send_request.call_count == 2 and len(leader_ids) == 1:
                break
        assert time.monotonic() < deadline, "the cluster had no stable leader for 60 s"
    assert "kelvin-leader" not in second_response.headers
    leader_urls = [response.headers.get("kelvin-leader") for response in responses]
    assert set(leader_urls) == {None, transport.endpoints[leader_urls.index(None)]}


def test_lazy_result_equals_eager_result(client: kelvin.Client) -> None:
    query = client.submit(QUERY)
    assert query.wait()["state"] == "succeeded"
    xr.testing.assert_identical(query.get_result(lazy=True).load(), query.get_result(lazy=False))


@pytest.mark.parametrize("pipeline", ["BatchedCodecPipeline", "FusedCodecPipeline"])
def test_pickled_lazy_result_is_right_under_each_codec_pipeline(client: kelvin.Client, pipeline: str) -> None:
    query = client.submit(QUERY)
    with zarr.config.set({"codec_pipeline.path": f"zarr.core.codec_pipeline.{pipeline}"}):
        result = pickle.loads(pickle.dumps(query.get_result(lazy=True))).load()
    xr.testing.assert_identical(result, query.get_result(lazy=False))


def test_interrupt_during_submission_cancels_the_query(cluster_directory: Path, client: kelvin.Client) -> None:
    interrupted_client = kelvin.connect(cluster_directory)
    send_request = interrupted_client._transport.send_request
    query_ids: list[str] = []

    def interrupt_first_reply(request: Request) -> Response:
        response = send_request(request)
        if query_ids:
            return response
        query_ids.append(json.loads(response.data)["query_id"])
        raise KeyboardInterrupt

    with (
        patch.object(interrupted_client._transport, "send_request", interrupt_first_reply),
        patch("kelvin.client.RELEASE_TIMEOUT_SECONDS", 60),
        patch("kelvin.query.RELEASE_TIMEOUT_SECONDS", 60),
        pytest.raises(KeyboardInterrupt),
    ):
        interrupted_client.query(QUERY)
    status = client.get_query(query_ids[0]).get_status()
    assert status["state"] == "cancelled" or status["is_released"]


def test_released_lazy_result_raises_instead_of_reading_as_empty(client: kelvin.Client) -> None:
    query = client.submit(QUERY)
    result = query.get_result(lazy=True)
    query.cancel()
    with pytest.raises(kelvin.ConflictError):
        result.total.load()


def test_times_with_zone_are_converted(client: kelvin.Client) -> None:
    start = datetime(2026, 1, 2, 1, tzinfo=timezone(timedelta(hours=1)))
    assert client.query(QUERY | {"time": [start, date(2026, 1, 3)]})["count"].sum() == 1


def test_months_that_depend_on_the_zone_are_refused(client: kelvin.Client) -> None:
    """K1309. In UTC, the steps from 1 March at +09:00 start on the 28th."""
    zone = timezone(timedelta(hours=9))
    query = QUERY | {"grid": {"resolution": 10, "time_step": "P1M"}}
    end = datetime(2026, 6, 1, tzinfo=zone)
    for start in (datetime(2026, 3, 1, tzinfo=zone), "2026-03-01T00:00+09:00"):
        with pytest.raises(kelvin.InvalidQueryError, match="2026-02-28T15:00Z"):
            client.query(query | {"time": [start, end]})
    assert client.query(query | {"time": ["2026-02-28T15:00Z", end]}).sizes["time"] == 4
    assert client.query(query | {"time": [datetime(2026, 1, 1, tzinfo=zone), end]}).sizes["time"] == 5


def test_extended_precision_numbers_are_rounded_or_refused(client: kelvin.Client) -> None:
    assert client.query(QUERY | {"bbox": np.array([0, 0, 1, 1], np.longdouble)})["count"].sum() == 2
    with pytest.raises(kelvin.InvalidQueryError, match="no JSON form"):
        client.query(QUERY | {"bbox": np.array([0, 0, 1, 1], np.clongdouble)})


def test_numpy_times_are_rounded_like_text(client: kelvin.Client) -> None:
    end = np.datetime64("2026-01-01T00:00:00.0007", "ns")
    for bounds in ([np.datetime64("1500"), end], [np.array(np.datetime64("2026-01-01", "ns")), np.array(end)]):
        assert client.query(QUERY | {"time": bounds, "grid": {"resolution": 10}})["count"].sum() == 2


@pytest.mark.filterwarnings("ignore::kelvin.EmptyResultWarning")
def test_float32_variable_with_a_float64_scale_of_one_compares_in_float64(
    client: kelvin.Client, tmp_path: Path
) -> None:
    tile = xr.load_dataset(write_points(tmp_path / "plain.nc", [0.95, 0.95, 0.95]))
    tile["value"] = tile["value"].astype("float32").drop_encoding().assign_attrs(scale_factor=1.0)
    tile.to_netcdf(tmp_path / "scaled.nc")
    client.ingest("scaled", tmp_path / "scaled.nc")
    query = QUERY | {"dataset": "scaled", "grid": {"resolution": 10}, "where": "value < 0.95"}
    assert client.query(query)["count"].sum() == 3


def test_explain_names_strategy(client: kelvin.Client) -> None:
    assert client.explain(QUERY | {"strategy": "partitioned"})["strategy"] == "partitioned"


def test_errors_are_typed(client: kelvin.Client, cluster_directory: Path) -> None:
    with pytest.raises(kelvin.InvalidQueryError, match="valeu"):
        client.query(QUERY | {"where": "valeu > 1"})
    with pytest.raises(kelvin.InvalidQueryError, match="no JSON form"):
        client.query(QUERY | {"bbox": object()})
    with pytest.raises(kelvin.RefusedError):
        client.query(QUERY | {"grid": {"resolution": 0.0005}, "strategy": "replicated"})
    with pytest.raises(kelvin.NotFoundError):
        client.describe_dataset("absent")
    with pytest.raises(kelvin.AuthenticationError):
        kelvin.connect(cluster_directory, token="wrong").list_datasets()
    with pytest.raises(kelvin.InvalidInputError, match="clear text"):
        kelvin.connect("http://kelvin.invalid:80", token="token")


def test_bad_file_does_not_stop_ingest(client: kelvin.Client, tmp_path: Path) -> None:
    (tmp_path / "bad.nc").write_text("not NetCDF")
    write_points(tmp_path / "good #1.nc", [1, 2, 3])
    with pytest.raises(kelvin.IngestError, match=r"bad\.nc") as failure:
        client.ingest("mixed", tmp_path)
    assert [(tile.tile_id, tile.reading_count) for tile in failure.value.acknowledgements] == [("good #1.nc", 3)]
    assert [tile["tile_id"] for tile in client.list_tiles("mixed")] == ["good #1.nc"]
    client.delete_tile("mixed", "good #1.nc")
    assert list(client.list_tiles("mixed")) == []


def test_ingest_takes_more_paths_than_a_command_line_holds(client: kelvin.Client, tmp_path: Path) -> None:
    path = write_points(tmp_path / f"{'a' * 200}.nc", [1, 2, 3])
    path_count = os.sysconf("SC_ARG_MAX") // len(str(path)) + 1
    assert len(client.ingest("many", [path] * path_count)) == 1


def test_ingest_passes_several_fill_values_and_a_scale(client: kelvin.Client, tmp_path: Path) -> None:
    path = write_points(tmp_path / "a.nc", [1, 2, 3])
    client.ingest("overridden", path, fill_values={"value": [1, 2]}, scales={"value": (10, 5)}, assume_complete=True)
    (variable,) = (entry for entry in client.describe_dataset("overridden")["variables"] if entry["name"] == "value")
    assert (variable["min"], variable["max"]) == (35, 35)


def test_fails_over_from_silent_endpoint(client: kelvin.Client, cluster_directory: Path) -> None:
    with socket.create_server(("127.0.0.1", 0)) as silent:
        endpoints = [f"http://127.0.0.1:{silent.getsockname()[1]}", *client.get_cluster_status()["endpoints"]]
        second_client = kelvin.connect(endpoints, token=(cluster_directory / "token").read_text())
        assert second_client.describe_dataset("points")["reading_count"] == 3


def test_damaged_pack_is_detected(client: kelvin.Client) -> None:
    query = client.submit(QUERY)
    query.wait()
    pack = client._transport.request("GET", f"/v1/queries/{query.id}/metadata").data
    assert json.loads(bytes(parse_pack(pack)["zarr.json"]))["node_type"] == "group"
    for offset in [*range(40), len(pack) - 1]:
        for damaged in (pack[:offset], pack[:offset] + bytes([pack[offset] ^ 1]) + pack[offset + 1 :]):
            with pytest.raises(kelvin.KelvinError, match="slice pack"):
                parse_pack(damaged)


def test_example_removes_clouds(cluster_directory: Path, tmp_path: Path) -> None:
    project = Path(__file__).parent.parent
    output = subprocess.check_output(
        [sys.executable, project / "examples" / "greenest_pixel.py", cluster_directory, tmp_path / "a.png"],
        env=os.environ | {"PYTHONPATH": str(project / "src")},
        text=True,
    )
    cloudy_ndvi, composite_ndvi = (float(word) for word in output.split() if word.startswith("0."))
    assert composite_ndvi > cloudy_ndvi + 0.1
    assert (tmp_path / "a.png").read_bytes().startswith(b"\x89PNG")
