"""The transport against a server that gives prepared responses."""

import asyncio
import json
import multiprocessing
import socket
import struct
import threading
import time
from collections.abc import Iterator
from contextlib import ExitStack, contextmanager
from pathlib import Path
from unittest.mock import Mock, patch

import google_crc32c
import pytest
from zarr.core.buffer import default_buffer_prototype

from kelvin.client import Client
from kelvin.download import SliceDownloader
from kelvin.errors import KelvinError, UnavailableError, create_error
from kelvin.store import ResultStore
from kelvin.transport import JsonObject, Transport

PLAIN = b"HTTP/1.1 200 OK\r\nContent-Length: 2\r\n\r\nok"
CHUNKED = b"HTTP/1.1 200 OK\r\nTransfer-Encoding: chunked\r\n\r\n2\r\nok\r\n0\r\n\r\n"
TRUNCATED = b"HTTP/1.1 200 OK\r\nContent-Length: 3\r\n\r\nok"


def create_json_response(status: int, document: object) -> bytes:
    body = json.dumps(document)
    return f"HTTP/1.1 {status} Status\r\nContent-Length: {len(body)}\r\n\r\n{body}".encode()


def create_chunk_response(status: int, encoded_key: str, body: bytes) -> bytes:
    """The checksum is that of b"ok"."""
    headers = f"Kelvin-Chunk-Key: {encoded_key}\r\nKelvin-Chunk-Crc32c: {google_crc32c.value(b'ok'):08x}"
    return f"HTTP/1.1 {status} Status\r\n{headers}\r\nContent-Length: {len(body)}\r\n\r\n".encode() + body


@contextmanager
def serve_responses(responses_by_connection: list[list[bytes]]) -> Iterator[tuple[Transport, str]]:
    """Close each connection after its responses."""
    with socket.create_server(("127.0.0.1", 0)) as listener:

        def serve_connections() -> None:
            for responses in responses_by_connection:
                with listener.accept()[0] as connection:
                    for response in responses:
                        connection.recv(4096)
                        connection.sendall(response)

        threading.Thread(target=serve_connections, daemon=True).start()
        endpoint = f"http://127.0.0.1:{listener.getsockname()[1]}"
        yield Transport([endpoint], "token", None, False, 0), f"{endpoint}/object"


def test_connection_is_reused_and_replaced_once_the_server_has_closed_it() -> None:
    with serve_responses([[PLAIN, PLAIN], [PLAIN]]) as (transport, url):
        assert [transport.send_once("GET", url, 30).data for _ in range(3)] == [b"ok"] * 3


def test_chunked_response_is_read() -> None:
    with serve_responses([[CHUNKED], [CHUNKED]]) as (transport, url):
        assert transport.send_once("GET", url, 30).data == b"ok"


@pytest.mark.parametrize(
    ("responses", "timeout_seconds", "code"), [([[TRUNCATED], [TRUNCATED]], 30, "unavailable"), ([], 0.05, "timeout")]
)
def test_incomplete_response_is_an_error(responses: list[list[bytes]], timeout_seconds: float, code: str) -> None:
    with serve_responses(responses) as (transport, url), pytest.raises(KelvinError) as failure:
        transport.send_once("GET", url, timeout_seconds)
    assert failure.value.code == code


def test_refused_connections_are_retried_for_the_whole_retry_timeout() -> None:
    with socket.socket() as refusing:
        refusing.bind(("127.0.0.1", 0))
        transport = Transport([f"http://127.0.0.1:{refusing.getsockname()[1]}"], "token", None, False, 3)
        start_time = time.monotonic()
        with pytest.raises(UnavailableError, match="is the cluster running"):
            transport.request("GET", "/v1/datasets")
        assert time.monotonic() - start_time >= 3


def test_stopped_local_cluster_is_not_awaited(tmp_path: Path) -> None:
    (tmp_path / "stopped").touch()
    with socket.socket() as refusing:
        refusing.bind(("127.0.0.1", 0))
        endpoints = [f"http://127.0.0.1:{refusing.getsockname()[1]}"]
        start_time = time.monotonic()
        with pytest.raises(UnavailableError, match="is the cluster running"):
            Transport(endpoints, "token", None, False, 60, tmp_path / "stopped").request("GET", "/v1/datasets")
        assert time.monotonic() - start_time < 60


def read_chunk_after_failure(*responses: bytes) -> bytes | None:
    """Read a chunk whose first request gets `unavailable`. The next response is the query's status."""
    failure = create_json_response(503, {"error": {"code": "unavailable", "message": "no copy is readable"}})
    with serve_responses([[failure, *responses]]) as (transport, _):
        chunk = asyncio.run(
            ResultStore(transport, "/v1/queries/1", {}, "result-token").get("a/c.0.0", default_buffer_prototype())
        )
    return None if chunk is None else chunk.to_bytes()


def test_chunk_is_requested_again_during_a_recomputation() -> None:
    status = create_json_response(200, {"is_recomputing": True})
    assert read_chunk_after_failure(status, create_chunk_response(200, "a%2Fc.0.0", b"ok")) == b"ok"


def test_chunk_is_requested_again_if_its_recomputation_has_just_ended() -> None:
    status = create_json_response(200, {"is_recomputing": False})
    assert read_chunk_after_failure(status, create_chunk_response(200, "a%2Fc.0.0", b"ok")) == b"ok"


def test_chunk_read_fails_after_its_last_attempt_without_a_recomputation() -> None:
    status = create_json_response(200, {"is_recomputing": False})
    failure = create_json_response(503, {"error": {"code": "unavailable", "message": "last attempt"}})
    with pytest.raises(UnavailableError, match="last attempt"):
        read_chunk_after_failure(status, failure, status)


def test_chunk_of_an_unknown_query_is_not_taken_for_empty() -> None:
    with pytest.raises(KelvinError):
        read_chunk_after_failure(create_json_response(404, {"error": {"code": "not_found", "message": "no query"}}))


def read_chunk(transport: Transport) -> bytes | None:
    transport.retry_timeout_seconds = 30
    chunk = asyncio.run(
        ResultStore(transport, "/v1/queries/1", {}, "result-token").get("a/c.0.0", default_buffer_prototype())
    )
    return None if chunk is None else chunk.to_bytes()


@pytest.mark.parametrize(
    "response",
    [
        create_chunk_response(404, "a%2Fc.0", b""),
        create_chunk_response(200, "a%2Fc.0.1", b"ok"),
        create_chunk_response(200, "a%2Fc.0.0", b"oj"),
        b"HTTP/1.1 200 OK\r\nContent-Length: 0\r\n\r\n",
    ],
)
def test_altered_chunk_is_requested_again(response: bytes) -> None:
    with serve_responses([[response, create_chunk_response(200, "a%2Fc.0.0", b"ok")]]) as (transport, _):
        assert read_chunk(transport) == b"ok"


def test_chunk_is_empty_only_if_the_response_names_it() -> None:
    other_error = create_json_response(404, {"error": {"code": "not_found", "message": "no such route"}})
    with serve_responses([[create_chunk_response(404, "a%2Fc.0.0", b""), other_error]]) as (transport, _):
        assert read_chunk(transport) is None
        with pytest.raises(KelvinError, match="no such route"):
            read_chunk(transport)


def test_chunk_is_read_from_an_alternative_location() -> None:
    with socket.socket() as refusing, serve_responses([[create_chunk_response(200, "a%2Fc.0.0", b"ok")]]) as (_, url):
        refusing.bind(("127.0.0.1", 0))
        headers = f"Location: http://127.0.0.1:{refusing.getsockname()[1]}/\r\nKelvin-Alternative-Locations: {url}"
        redirect = f"HTTP/1.1 307 Status\r\n{headers}\r\nContent-Length: 0\r\n\r\n".encode()
        with serve_responses([[redirect] * 2]) as (transport, _):
            assert read_chunk(transport) == b"ok"


def test_truncated_json_is_requested_again() -> None:
    with serve_responses([[PLAIN, create_json_response(200, {"version": 7})]]) as (transport, _):
        transport.retry_timeout_seconds = 30
        assert transport.request_json("GET", "/v1/datasets") == {"version": 7}


@pytest.mark.filterwarnings("ignore:.*fork:DeprecationWarning")
def test_child_process_opens_its_own_connection() -> None:
    with socket.create_server(("127.0.0.1", 0)) as listener:
        listener.settimeout(30)
        endpoint = f"http://127.0.0.1:{listener.getsockname()[1]}"
        transport = Transport([endpoint], "token", None, False, 0)
        arguments = ("GET", f"{endpoint}/object", 30)
        parent = threading.Thread(target=transport.send_once, args=arguments)
        child = multiprocessing.get_context("fork").Process(target=transport.send_once, args=arguments)
        with ExitStack() as connections:
            for sender in (parent, child):
                sender.start()
                connection = connections.enter_context(listener.accept()[0])
                connection.recv(4096)
                connection.sendall(PLAIN)
                sender.join()
        assert child.exitcode == 0


def create_empty_pack_response() -> bytes:
    header = struct.pack("<4sII", b"KVSP", 1, 16)
    return (
        b"HTTP/1.1 200 OK\r\nKelvin-Plan-Hash: 1\r\nContent-Length: 16\r\n\r\n"
        + header
        + struct.pack("<I", google_crc32c.value(header))
    )


def test_retry_timeout_of_a_download_counts_from_its_last_progress() -> None:
    slice_count = 3
    readable_indices = iter(range(slice_count))
    with serve_responses([[create_empty_pack_response()] * (1 + slice_count)]) as (transport, url):
        transport.retry_timeout_seconds = 0.5

        def poll_slices(_parameters: dict[str, str]) -> JsonObject:
            """Make one more slice readable after each retry timeout."""
            time.sleep(transport.retry_timeout_seconds)
            readable_index = next(readable_indices)
            slices = [
                {"slice": index, "urls": [url] if index == readable_index else []} for index in range(slice_count)
            ]
            return {"state": "succeeded", "cursor": "", "plan_hash": "1", "slices": slices, "slice_count": slice_count}

        sink = Mock(needs_chunks=True)
        SliceDownloader(transport, "/v1/queries/1", lambda _: sink).run(poll_slices)
    assert sink.add_chunks.call_count == slice_count


def test_download_waits_for_a_recomputation_that_its_last_attempt_started() -> None:
    sink = Mock(needs_chunks=True)
    with serve_responses([[create_empty_pack_response()] * 2]) as (transport, url):
        page = {"state": "succeeded", "cursor": "", "plan_hash": "1", "slice_count": 1}
        lost_page = page | {"slices": [{"slice": 0, "urls": []}]}
        pages = [lost_page, lost_page | {"is_recomputing": True}, page | {"slices": [{"slice": 0, "urls": [url]}]}]
        SliceDownloader(transport, "/v1/queries/1", lambda _: sink).run(Mock(side_effect=pages))
    assert sink.add_chunks.call_count == 1


def test_failed_slice_is_downloaded_when_a_running_query_lists_it_again() -> None:
    sink = Mock(needs_chunks=True)
    deadline = time.monotonic() + 10
    with serve_responses([[create_empty_pack_response()] * 2]) as (transport, url):

        def poll_slices(parameters: dict[str, str]) -> JsonObject:
            assert time.monotonic() < deadline
            state = "succeeded" if sink.add_chunks.called else "running"
            slices = [{"slice": 0, "urls": [url] if parameters else []}]
            return {"state": state, "cursor": "1", "plan_hash": "1", "slices": slices, "slice_count": 1}

        SliceDownloader(transport, "/v1/queries/1", lambda _: sink).run(poll_slices)
    assert sink.add_chunks.call_count == 1


def test_slice_that_breaks_off_starts_the_retry_timeout_again() -> None:
    sink = Mock(needs_chunks=True)
    pack = create_empty_pack_response()
    # An attempt repeats a truncated request once, on another connection.
    with serve_responses([[pack, pack[:-1]], *[[pack[:-1]]] * 5, [pack]]) as (transport, url):
        transport.retry_timeout_seconds = 0.3

        def poll_slices(_parameters: dict[str, str]) -> JsonObject:
            time.sleep(transport.retry_timeout_seconds)
            slices = [{"slice": 0, "urls": [url]}]
            return {"state": "succeeded", "cursor": "", "plan_hash": "1", "slices": slices, "slice_count": 1}

        SliceDownloader(transport, "/v1/queries/1", lambda _: sink).run(poll_slices)
    assert sink.add_chunks.call_count == 1


@pytest.mark.parametrize(
    ("status", "is_kept"),
    [
        (create_error("unavailable", "no leader"), True),
        (create_error("internal", "a bug"), False),
        ({"state": "failed", "error": {"code": "unavailable", "message": "the query's own"}}, False),
    ],
)
def test_query_is_kept_only_after_an_outage(status: JsonObject | KelvinError, is_kept: bool) -> None:
    transport = Mock(**{"request_json.side_effect": [{"query_id": "1"}, status]})
    with patch("kelvin.query.threading") as query_threading, pytest.raises(KelvinError) as failure:
        Client(transport).query({})
    assert query_threading.Thread.called != is_kept
    assert getattr(failure.value, "query_id", None) == ("1" if is_kept else None)
