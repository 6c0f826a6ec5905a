"""Plain HTTP/1.1 requests on kept-alive connections.

A small query makes about twenty requests, and urllib3 with http.client spends most of a millisecond of interpreter
time on each (journal/small-query-latency.md). TLS, and every unusual response or error, are left to urllib3.
"""

import re
import socket
from collections import defaultdict, deque
from collections.abc import Callable, Mapping
from dataclasses import dataclass

_PLAIN_URL = re.compile(r"http://([\w.-]+):(\d{1,5})(/[!-~]*)", re.ASCII)
_STATUS_LINE = re.compile(rb"HTTP/1\.1 ([2-5]\d\d)")
_MAX_LINE_BYTES = 16 << 10
_MAX_HEADER_COUNT = 100
_MAX_IDLE_COUNT = 256
MAX_IDLE_COUNT_PER_HOST = 16


@dataclass(frozen=True)
class Response:
    """A complete response; the names of its headers are in lower case."""

    status: int
    headers: Mapping[str, str]
    data: bytes


class _Connection:
    def __init__(self, connected_socket: socket.socket) -> None:
        self._socket = connected_socket
        self._reader = connected_socket.makefile("rb")
        connected_socket.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)

    def __del__(self) -> None:
        self._reader.close()
        self._socket.close()

    def exchange(self, request: bytes, timeout_seconds: float, on_body_start: Callable[[], None]) -> Response:
        """Raise ValueError unless the response is complete and has a Content-Length."""
        self._socket.settimeout(timeout_seconds)
        unsent = memoryview(request)
        while unsent:  # sendall() would apply the timeout to the whole request
            unsent = unsent[self._socket.send(unsent) :]
        status = _STATUS_LINE.match(self._reader.readline(_MAX_LINE_BYTES))
        if not status:
            raise ValueError("the response has no HTTP/1.1 status line")
        headers = {}
        for _ in range(_MAX_HEADER_COUNT):
            line = self._reader.readline(_MAX_LINE_BYTES)
            if line == b"\r\n":
                break
            name, value = line.decode("latin-1").split(":", 1)
            headers[name.lower()] = value.strip()
        if line != b"\r\n" or not headers.get("content-length", "").isdecimal() or "transfer-encoding" in headers:
            raise ValueError("the response is not delimited by Content-Length")
        on_body_start()
        data = self._reader.read(int(headers["content-length"]))
        if len(data) != int(headers["content-length"]):
            raise ValueError(f"the response ended after {len(data)} of {headers['content-length']} bytes")
        return Response(int(status[1]), headers, data)


class PlainConnectionPool:
    """Thread-safe. A connection closes when it is dropped."""

    def __init__(self) -> None:
        self._idle_connections: defaultdict[tuple[str, int], deque[_Connection]] = defaultdict(
            lambda: deque(maxlen=MAX_IDLE_COUNT_PER_HOST)
        )

    def try_request(
        self,
        method: str,
        url: str,
        headers: Mapping[str, str],
        body: bytes,
        timeout_seconds: float,
        on_body_start: Callable[[], None],
    ) -> Response | None:
        """Return the response, or None if the request, which must be idempotent, is to be sent another way.

        Raises:
            TimeoutError: if the host is silent for `timeout_seconds`.
        """
        if not (parts := _PLAIN_URL.fullmatch(url)):
            return None
        host, port, target = parts[1], int(parts[2]), parts[3]
        lines = [f"{method} {target} HTTP/1.1", f"Host: {host}:{port}", f"Content-Length: {len(body)}"]
        lines += [f"{name}: {value}" for name, value in headers.items()]
        idle_connections = self._idle_connections[host, port]
        try:
            try:
                connection = idle_connections.pop()
            except IndexError:
                connection = _Connection(socket.create_connection((host, port), timeout_seconds))
            response = connection.exchange(
                "\r\n".join([*lines, "", ""]).encode() + body, timeout_seconds, on_body_start
            )
        except TimeoutError:
            raise
        except (OSError, OverflowError, ValueError):
            return None
        idle_count = sum(map(len, list(self._idle_connections.values())))
        if response.headers.get("connection") != "close" and idle_count < _MAX_IDLE_COUNT:
            idle_connections.append(connection)
        return response
