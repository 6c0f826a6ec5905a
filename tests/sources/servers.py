"""The servers that the tests ingest from, on loopback."""

import base64
import contextlib
import hashlib
import json
import os
import shutil
import socket
import subprocess
import threading
from collections import defaultdict
from collections.abc import Iterator
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from pathlib import Path
from urllib.parse import unquote, urlsplit

import pytest
import urllib3
from clusters.waiting import wait_for

ACCESS_KEY, SECRET_KEY = "reader-access-key", "reader-secret-key"
_TOOL_DIRECTORY = Path(__file__).parents[2] / "build/readers/bin"


class FileServer(ThreadingHTTPServer):
    """Serves a directory. By path, `faults` has what the next requests get: a status, or "truncate"."""

    request_queue_size = 128

    def __init__(self, directory: Path, host: str) -> None:
        super().__init__((host, 0), _FileHandler)
        self.directory, self.url = directory, f"http://{host}:{self.server_address[1]}"
        self.faults: dict[str, list[int | str]] = defaultdict(list)
        self.redirects: dict[str, str] = {}
        self.path_encoding = "utf-8"
        self.login: str | None = None
        self.absent_status, self.absent_body = 404, b""
        self.requests: list[tuple[str, str, str | None]] = []
        self.posted_bodies: list[object] = []


class _FileHandler(BaseHTTPRequestHandler):
    protocol_version = "HTTP/1.1"
    server: FileServer

    def send_reply(self, status: int, headers: dict[str, str], body: bytes = b"") -> None:
        self.send_response(status)
        for name, value in ({"Content-Length": str(len(body))} | headers).items():
            self.send_header(name, value)
        self.end_headers()
        self.wfile.write(b"" if self.command == "HEAD" else body)

    def serve_file(self) -> None:
        path = unquote(urlsplit(self.path).path, self.server.path_encoding)
        authorization = self.headers["Authorization"]
        self.server.requests.append((self.command, path, authorization))
        if self.command == "POST":
            self.server.posted_bodies.append(json.loads(self.rfile.read(int(self.headers["Content-Length"]))))
        file, login = self.server.directory / path.lstrip("/"), self.server.login
        fault = self.server.faults[path].pop(0) if self.server.faults[path] else None
        if login and authorization != "Basic " + base64.b64encode(login.encode()).decode():
            self.send_reply(401, {"WWW-Authenticate": 'Basic realm="archive"'})
        elif path in self.server.redirects:
            self.send_reply(302, {"Location": self.server.redirects[path]})
        elif isinstance(fault, int) or not file.is_file():
            self.send_reply(fault if isinstance(fault, int) else self.server.absent_status, {}, self.server.absent_body)
        else:
            body = file.read_bytes()
            headers = {"ETag": f'"{hashlib.md5(body).hexdigest()}"', "Content-Length": str(len(body))}
            self.send_reply(200, headers, body[: len(body) // 2] if fault else body)
            self.close_connection = bool(fault)

    do_GET = do_HEAD = do_POST = serve_file

    def log_message(self, *_: object) -> None:
        """Keep the requests out of the test's output."""


@contextlib.contextmanager
def serve_directory(directory: Path, host: str = "127.0.0.1") -> Iterator[FileServer]:
    directory.mkdir(exist_ok=True)
    with FileServer(directory, host) as server:
        threading.Thread(target=server.serve_forever, daemon=True).start()
        try:
            yield server
        finally:
            server.shutdown()


def _find_free_ports(count: int) -> list[int]:
    with contextlib.ExitStack() as stack:
        return [stack.enter_context(socket.create_server(("127.0.0.1", 0))).getsockname()[1] for _ in range(count)]


@contextlib.contextmanager
def run_s3_server(directory: Path, files: dict[str, bytes]) -> Iterator[str]:
    """Start SeaweedFS with files, by `BUCKET/KEY`, and yield the URL of its S3 API."""
    if not (program := shutil.which("weed", path=f"{_TOOL_DIRECTORY}{os.pathsep}{os.environ['PATH']}")):
        assert "CI" not in os.environ, "CI needs SeaweedFS"
        pytest.skip("SeaweedFS is not installed")
    directory.mkdir()
    keys = [{"accessKey": ACCESS_KEY, "secretKey": SECRET_KEY}]
    identities = {"identities": [{"name": "reader", "credentials": keys, "actions": ["Read", "List"]}]}
    (directory / "s3.json").write_text(json.dumps(identities))
    names = [f"{service}.port{suffix}" for service in ("master", "volume", "filer", "s3") for suffix in ("", ".grpc")]
    ports = dict(zip(names, _find_free_ports(len(names)), strict=True))
    options = [f"-{name}={port}" for name, port in ports.items()]
    options += ["-ip=127.0.0.1", "-ip.bind=127.0.0.1", f"-dir={directory}", f"-s3.config={directory / 's3.json'}"]
    options += ["-master.volumeSizeLimitMB=64", "-master.telemetry=false", "-s3.port.iceberg=0", "-s3"]

    def upload_file(key: str) -> bool:
        with contextlib.suppress(urllib3.exceptions.HTTPError):
            url = f"http://127.0.0.1:{ports['filer.port']}/buckets/{key}"
            return urllib3.request("PUT", url, body=files[key], retries=False).status == 201
        return False

    def is_listening() -> bool:
        with socket.socket() as probe:
            return probe.connect_ex(("127.0.0.1", ports["s3.port"])) == 0

    with (
        (directory / "server.log").open("w") as log,
        subprocess.Popen([program, "server", *options], stdout=log, stderr=log, cwd=directory) as process,
    ):
        try:
            for key in files:
                wait_for(lambda key=key: upload_file(key), f"{key} is stored")
            wait_for(is_listening, "the S3 API listens")
            yield f"http://127.0.0.1:{ports['s3.port']}"
        finally:
            process.kill()
