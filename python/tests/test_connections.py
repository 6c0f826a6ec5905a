"""The transport against a server that gives prepared responses."""

import asyncio
import json
import socket
import threading
from collections.abc import Iterator
from contextlib import contextmanager

import pytest
from zarr.core.buffer import default_buffer_prototype

from kelvin.errors import KelvinError
from kelvin.store import ResultStore
from kelvin.transport import Transport

PLAIN = b"HTTP/1.1 200 OK\r\nContent-Length: 2\r\n\r\nok"
CHUNKED = b"HTTP/1.1 200 OK\r\nTransfer-Encoding: chunked\r\n\r\n2\r\nok\r\n0\r\n\r\n"
TRUNCATED = b"HTTP/1.1 200 OK\r\nContent-Length: 3\r\n\r\nok"


def create_json_response(status: int, document: object) -> bytes:
    body = json.dumps(document)
    return f"HTTP/1.1 {status} Status\r\nContent-Length: {len(body)}\r\n\r\n{body}".encode()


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


def read_chunk_after_failure(*responses: bytes) -> bytes | None:
    """Read a chunk whose first request gets `unavailable`. The next response is the query's status."""
    failure = create_json_response(503, {"error": {"code": "unavailable", "message": "no copy is readable"}})
    with serve_responses([[failure, *responses]]) as (transport, _):
        chunk = asyncio.run(ResultStore(transport, "/v1/queries/1", {}).get("a/c.0.0", default_buffer_prototype()))
    return None if chunk is None else chunk.to_bytes()


def test_chunk_is_requested_again_during_a_recomputation() -> None:
    assert read_chunk_after_failure(create_json_response(200, {"is_recomputing": True}), PLAIN) == b"ok"


def test_chunk_of_an_unknown_query_is_not_taken_for_empty() -> None:
    with pytest.raises(KelvinError):
        read_chunk_after_failure(create_json_response(404, {"error": {"code": "not_found", "message": "no query"}}))
