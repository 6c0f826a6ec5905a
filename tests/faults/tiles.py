"""The workload's contents as NetCDF files, and as the bytes that `kelvin ingest` uploads for them."""

import itertools
import json
import os
import subprocess
import threading
from dataclasses import dataclass
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from pathlib import Path
from typing import Any
from urllib.parse import parse_qsl, urlsplit

import numpy as np
import xarray as xr

from faults import model, reuse_model
from kelvin.ingest import find_command


@dataclass(frozen=True)
class Tile:
    path: Path
    content_hash: str
    encoded_bytes: bytes


def create_tiles(directory: Path) -> list[Tile]:
    """Return a tile per content. Encoding them once lets the workload upload without starting a JVM each time."""
    directory.mkdir(parents=True, exist_ok=True)
    paths = [directory / f"content-{content}.nc" for content in range(model.CONTENT_COUNT)]
    for content, path in enumerate(paths):
        _write_file(content, path)
    return _encode_tiles(paths, format_version=2)


def create_reuse_tiles(directory: Path) -> list[Tile]:
    """Return a tile per content of reuse_model, alternately of format 1 and 2."""
    tiles: list[list[Tile]] = []
    for format_version in (1, 2):
        format_directory = directory / f"format-{format_version}"
        format_directory.mkdir(parents=True)
        contents = range(format_version - 1, reuse_model.CONTENT_COUNT, 2)
        paths = [format_directory / f"content-{content}.nc" for content in contents]
        for content, path in zip(contents, paths, strict=True):
            reuse_model.write_file(content, path)
        tiles.append(_encode_tiles(paths, format_version))
    return list(itertools.chain.from_iterable(zip(*tiles, strict=True)))


def _encode_tiles(paths: list[Path], format_version: int) -> list[Tile]:
    """Return the tiles of paths, which are all the files of one directory."""
    directory = paths[0].parent
    tiles: dict[str, Tile] = {}

    class UploadRecorder(BaseHTTPRequestHandler):
        """Mocks the routes of an upload."""

        def do_GET(self) -> None:
            self.send_json({"layouts": []})

        def do_POST(self) -> None:
            self.send_json(
                {"base_version": 0, "tile_format_version": format_version, "urls": [f"{endpoint}/upload?ticket=none"]}
            )

        def do_PUT(self) -> None:
            parameters = dict(parse_qsl(urlsplit(self.path).query))
            name, body = parameters["tile_id"], self.rfile.read(int(self.headers["Content-Length"]))
            metadata_length = int(parameters.get("metadata_length", 0))
            tiles[name] = Tile(directory / name, parameters["content_hash"], body[metadata_length:])
            self.send_json({"tile_id": name, "version": 1, "reading_count": 0, "replicas": []})

        def send_json(self, reply: dict[str, Any]) -> None:
            self.send_response(200)
            self.end_headers()
            self.wfile.write(json.dumps(reply).encode())

        def log_message(self, *_: Any) -> None:
            pass

    with ThreadingHTTPServer(("127.0.0.1", 0), UploadRecorder) as server:
        endpoint = f"http://127.0.0.1:{server.server_port}"
        threading.Thread(target=server.serve_forever, daemon=True).start()
        command = [find_command(), "ingest", "--json", "--endpoint", endpoint, "mock", str(directory)]
        subprocess.run(command, env=os.environ | {"KELVIN_TOKEN": "mock"}, stdout=subprocess.DEVNULL, check=True)
        server.shutdown()
    return [tiles[path.name] for path in paths]


def _write_file(content: int, path: Path) -> None:
    readings = model.create_readings(content)
    dimensions = ("y", "x")
    coordinates = {
        "lat": (dimensions, readings.lat.astype(np.float32), {"units": "degrees_north"}),
        "lon": (dimensions, readings.lon.astype(np.float32), {"units": "degrees_east"}),
        "time": ((), float(model.get_day(content)), {"units": "days since 2026-01-01", "standard_name": "time"}),
    }
    xr.Dataset({"value": (dimensions, readings.value.astype(np.int16))}, coordinates).to_netcdf(path)
