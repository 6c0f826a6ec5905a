"""The transport against a server that gives prepared responses."""

import socket
import threading
from collections.abc import Iterator
from contextlib import contextmanager

import pytest

from kelvin.errors import KelvinError
from kelvin.transport import Transport

PLAIN = b"HTTP/1.1 200 OK\r\nContent-Length: 2\r\n\r\nok"
CHUNKED = b"HTTP/1.1 200 OK\r\nTransfer-Encoding: chunked\r\n\r\n2\r\nok\r\n0\r\n\r\n"
TRUNCATED = b"HTTP/1.1 200 OK\r\nContent-Length: 3\r\n\r\nok"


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
