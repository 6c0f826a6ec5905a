"""One client's operations, each recorded in the history. They use only a cluster's endpoints and token."""

import contextlib
import json
import math
import os
import subprocess
import tempfile
import time
import uuid
from collections.abc import Sequence
from dataclasses import dataclass
from pathlib import Path
from random import Random
from typing import Any
from urllib.parse import urlencode, urlsplit

import xarray as xr
import zarr  # noqa: F401 (it fails if two threads import it at the same time)

from faults import model
from faults.history import Event, History, describe_error, get_time
from faults.tiles import Tile
from kelvin.client import Client
from kelvin.connections import Response
from kelvin.errors import KelvinError, parse_error
from kelvin.ingest import find_command
from kelvin.transport import TRANSIENT_CODES, Request, Transport

OPERATION_TIMEOUT_SECONDS = 180
"""The harness abandons an operation after this time, which the checker reports."""

_RETRY_TIMEOUT_SECONDS = 60  # the default of both clients
_UPLOAD_TIMEOUT_SECONDS = 6
"""Shorter than a client's, so that a tile is sent again while an earlier attempt can still commit."""
_LAST_UPLOAD_TIMEOUT_SECONDS = 18
"""For an attempt that no other would follow. `kelvin ingest` waits this long in its third, even for a silent node."""
_TRANSIENT_UPLOAD_CODES = TRANSIENT_CODES | {"fenced"}
_STATS_FIELDS = (
    "bytes_cached",
    "bytes_reused",
    "bytes_shared",
    "bytes_spilled",
    "driver_epoch",
    "lost_node_count",
    "pass_count",
    "shared_reading_count",
    "stolen_task_count",
)
_REPLY_FIELDS = ("query_id", "state", "reason", "snapshot_version", "version", "base_version", "epoch")


@dataclass(frozen=True)
class Target:
    """The cluster and dataset under test."""

    endpoints: Sequence[str]
    token: str
    dataset: str
    tiles: Sequence[Tile]
    history: History
    scratch_directory: Path
    ca_file: Path | None = None
    is_compacted: bool = False
    """Whether the load compacts the dataset continuously."""


class RecordingTransport(Transport):
    """Records every attempt. Its owner can fix the idempotency key, and set a deadline."""

    def __init__(self, endpoints: Sequence[str], target: Target) -> None:
        super().__init__(endpoints, target.token, target.ca_file, True, _RETRY_TIMEOUT_SECONDS)
        self.idempotency_key: str | None = None
        self.deadline = math.inf
        self._history = target.history

    def send_request(self, request: Request) -> Response:
        start = get_time()
        if start > self.deadline:
            raise KelvinError(f"the operation has not ended in {OPERATION_TIMEOUT_SECONDS} s", "abandoned")
        if self.idempotency_key and "Idempotency-Key" in request.headers:
            request = request._replace(headers=request.headers | {"Idempotency-Key": self.idempotency_key})
        parts = urlsplit(request.url)  # the query string can hold a ticket
        fields = {"method": request.method, "host": parts.netloc, "path": parts.path}
        try:
            response = super().send_request(request)
        except KelvinError as error:
            self._history.record_event("request", start, **fields, error=describe_error(error))
            raise
        is_json = response.headers.get("content-type", "").startswith("application/json")
        reply = json.loads(response.data) if is_json else {}
        summary = {name: reply[name] for name in _REPLY_FIELDS if reply.get(name) is not None}
        if reply.get("is_recomputing"):
            summary["is_recomputing"] = True
        self._history.record_event("request", start, **fields, status=response.status, reply=summary)
        return response


class Session:
    """A client that runs one operation at a time."""

    def __init__(self, target: Target, random: Random, uses_cache: bool = True) -> None:
        """Without uses_cache, the queries of submit_query ignore the disk caches and the kept states."""
        self.target = target
        self._uses_cache = uses_cache
        self.random = random
        self._endpoints = random.sample(target.endpoints, len(target.endpoints))
        self.transport = RecordingTransport(self._endpoints, target)
        self.client = Client(self.transport)
        self._dataset_path = f"/v1/datasets/{target.dataset}"

    def submit_query(self, shape: str, strategy: str, snapshot_version: int | None = None, key: str = "") -> Event:
        """Submit a query; key is an idempotency key to repeat."""
        query = model.create_query(self.target.dataset, shape, strategy)
        if snapshot_version is not None:
            query["snapshot_version"] = snapshot_version
        if not self._uses_cache:
            query["cache"] = False
        return self._send_query(query, {"shape": shape}, key)

    def submit_custom_query(self, query: Event) -> Event:
        """Submit a query that has no shape; the checker evaluates it with reuse_model."""
        return self._send_query(query, {"shape": None, "query": query}, "")

    def _send_query(self, query: Event, fields: Event, key: str) -> Event:
        key = key or uuid.uuid4().hex
        fields |= {
            "strategy": query.get("strategy", "auto"),
            "requested_version": query.get("snapshot_version"),
            "key": key,
        }
        start = self._begin_operation(key)
        try:
            reply = self.transport.request_json("POST", "/v1/queries", json.dumps(query).encode())
            fields |= {"query_id": reply["query_id"], "snapshot_version": reply["snapshot_version"]}
        except KelvinError as error:
            fields["error"] = describe_error(error)
        return self._end_operation("submit", start, fields)

    def fetch_outcome(self, submit: Event, is_lazy: bool = False, is_cancelled: bool = False) -> Event:
        """Wait for a query and read its result, from slice packs or, if is_lazy, from its Zarr store."""
        query = self.client.get_query(submit["query_id"])
        fields = {"query_id": query.id, "shape": submit["shape"], "is_cancelled": is_cancelled}
        start = self._begin_operation()
        try:
            fields |= _describe_result(query.get_result(is_lazy, progress=False), submit["shape"])
            status = query.get_status()
            fields |= _describe_status(status) | {"ended_at": status["ended_at"]}
        except KelvinError as error:
            fields |= {"error": describe_error(error), "has_output": self.has_output(query.id)}
        return self._end_operation("outcome", start, fields)

    def poll_status(self, query_id: str) -> None:
        with contextlib.suppress(KelvinError):
            self.client.get_query(query_id).get_status()

    def has_output(self, query_id: str) -> bool:
        try:
            self.transport.request("GET", f"/v1/queries/{query_id}/result.zarr/zarr.json")
        except KelvinError:
            return False
        return True

    def release_query(self, query_id: str) -> None:
        try:
            self.client.get_query(query_id).cancel()
        except KelvinError as error:
            self.target.history.record_failure("availability", f"DELETE of query {query_id} failed: {error}")

    def run_query(self, shape: str = "coarse", strategy: str = "auto", snapshot_version: int | None = None) -> Event:
        """Return the outcome of a query, or its rejection."""
        submit = self.submit_query(shape, strategy, snapshot_version)
        if "error" in submit:
            return submit
        outcome = self.fetch_outcome(submit)
        self.release_query(submit["query_id"])
        return outcome

    def run_query_command(self, shape: str, strategy: str) -> Event:
        """Run `kelvin query`, and record what it left in the output's directory."""
        start = get_time()
        fields: Event = {"shape": shape, "is_cancelled": False}
        with tempfile.TemporaryDirectory(dir=self.target.scratch_directory) as directory:
            output = Path(directory) / "result.zarr"
            query = json.dumps(model.create_query(self.target.dataset, shape, strategy))
            try:
                reply = self._run_command(["query", "-", "--output", str(output)], query)
            except KelvinError as error:
                fields |= {"query_id": None, "error": describe_error(error), "has_output": bool(os.listdir(directory))}
            else:
                identity = {"query_id": reply["query_id"], "snapshot_version": reply["snapshot_version"]}
                request = {"shape": shape, "strategy": strategy, "requested_version": None, "key": reply["query_id"]}
                self._end_operation("submit", start, identity | request)
                fields |= identity | _describe_status(reply)
                fields |= _describe_result(xr.open_zarr(output, chunks=None), shape)
        return self._end_operation("outcome", start, fields)

    def put_tile(self, tile_id: str, content: int, replace: bool = False) -> Event:
        return self._send_write({"action": "put", "tile_id": tile_id, "content": content, "replace": replace})

    def delete_tile(self, tile_id: str) -> Event:
        return self._send_write({"action": "delete", "tile_id": tile_id})

    def write_at_version(self, tile_id: str, content: int | None, replace: bool, base_version: int) -> Event:
        """Put content, or delete the tile if it is None, as a client that last read base_version."""
        fields: Event = (
            {"action": "delete"} if content is None else {"action": "put", "content": content, "replace": replace}
        )
        return self._send_write({"tile_id": tile_id, "base_version": base_version, **fields})

    def retry_write(self, write: Event) -> Event:
        """Send an earlier write again, as a delayed retry would arrive."""
        return self._send_write({"is_retry": True} | {name: write[name] for name in write.keys() - _WRITE_REPLY_FIELDS})

    def run_ingest_command(self, tile_id: str, content: int, replace: bool) -> Event:
        start = get_time()
        fields: Event = {"action": "put", "tile_id": tile_id, "content": content, "replace": replace}
        arguments = ["ingest", self.target.dataset, str(self.target.tiles[content].path), "--tile-id", tile_id]
        try:
            reply = self._run_command(arguments + ["--keep-both"] + ["--replace"] * replace)
            fields |= {"version": reply["version"], "replicas": reply["replicas"]}
        except KelvinError as error:
            fields["error"] = describe_error(error)
        return self._end_operation("write", start, fields)

    def compact_dataset(self) -> Event:
        """Compact the present tiles, with the requests of `kelvin dataset compact`."""
        start = self._begin_operation()
        path = f"{self._dataset_path}/compaction?wait_millis=1000"
        try:
            reply = self.transport.request_json("POST", path, b"")
            while not reply["is_finished"]:
                reply = self.transport.request_json("POST", f"{path}&max_version={reply['max_version']}", b"")
            fields = {name: reply[name] for name in ("max_version", "segment_count", "uncompacted_tile_count")}
            if "error" in reply:
                fields["error"] = describe_error(parse_error(reply["error"]))
        except KelvinError as error:
            fields = {"error": describe_error(error)}
        return self._end_operation("compaction", start, fields)

    def record_listing(self) -> Event:
        start = get_time()
        return self._end_operation("listing", start, {"tiles": list(self.client.list_tiles(self.target.dataset))})

    def _send_write(self, fields: Event) -> Event:
        start = self._begin_operation(fields.setdefault("request_id", uuid.uuid4().hex))
        try:
            if fields["action"] == "put":
                reply = self._upload_tile(fields, start + _RETRY_TIMEOUT_SECONDS)
                fields["replicas"] = reply["replicas"]
            else:
                fields.setdefault("base_version", self.transport.request_json("GET", "/v1/datasets")["version"])
                path = f"{self._dataset_path}/tiles/{fields['tile_id']}?base_version={fields['base_version']}"
                reply = self.transport.request_json("DELETE", path)
            fields["version"] = reply["version"]
        except KelvinError as error:
            fields["error"] = describe_error(error)
        return self._end_operation("write", start, fields)

    def _upload_tile(self, fields: Event, retry_deadline: float) -> Any:
        tile = self.target.tiles[fields["content"]]
        while True:
            uploads = self.transport.request_json("POST", f"{self._dataset_path}/uploads", b"")
            parameters = {
                "tile_id": fields["tile_id"],
                "content_hash": tile.content_hash,
                "base_version": fields.setdefault("base_version", uploads["base_version"]),
                "request_id": fields["request_id"],
                "replace": json.dumps(fields["replace"]),
                "keep_both": "true",  # the workload puts one content under several tile ids
            }
            url = f"{self.random.choice(uploads['urls'])}&{urlencode(parameters)}"
            is_last_attempt = get_time() + _UPLOAD_TIMEOUT_SECONDS > retry_deadline
            timeout_seconds = _LAST_UPLOAD_TIMEOUT_SECONDS if is_last_attempt else _UPLOAD_TIMEOUT_SECONDS
            try:
                response = self.transport.send_once("PUT", url, timeout_seconds, body=tile.encoded_bytes)
                return json.loads(response.data)
            except KelvinError as error:
                if error.code not in _TRANSIENT_UPLOAD_CODES or get_time() > retry_deadline:
                    raise
                time.sleep(0.1)

    def _run_command(self, arguments: list[str], standard_input: str = "") -> Any:
        connection = ["--json", "--allow-plaintext", "--endpoint", ",".join(self._endpoints)]
        if self.target.ca_file:
            connection += ["--ca-file", str(self.target.ca_file)]
        try:
            process = subprocess.run(
                [find_command(), *arguments, *connection],
                input=standard_input,
                env=os.environ | {"KELVIN_TOKEN": self.target.token},
                capture_output=True,
                text=True,
                timeout=OPERATION_TIMEOUT_SECONDS,
            )
        except subprocess.TimeoutExpired as expiry:
            raise KelvinError(str(expiry), "abandoned") from None
        reply = json.loads(process.stdout or "{}")
        if not reply or ("error" in reply) != (process.returncode != 0):
            raise KelvinError(f"exit status {process.returncode} with the output {process.stdout}{process.stderr}")
        if "error" in reply:
            raise parse_error(reply["error"])
        return reply

    def _begin_operation(self, idempotency_key: str | None = None) -> float:
        self.transport.idempotency_key = idempotency_key
        self.transport.deadline = get_time() + OPERATION_TIMEOUT_SECONDS
        return get_time()

    def _end_operation(self, event_type: str, start: float, fields: Event) -> Event:
        self.transport.idempotency_key = None
        self.transport.deadline = math.inf
        return self.target.history.record_event(event_type, start, **fields)


_WRITE_REPLY_FIELDS = {"type", "start", "end", "version", "replicas", "error"}


def _describe_result(result: xr.Dataset, shape: str | None) -> Event:
    arrays = {str(name): variable.values for name, variable in result.data_vars.items()}
    has_markers = shape is not None and model.SHAPES[shape].selects_all_readings()
    return {
        "snapshot_version": int(result.attrs["snapshot_version"]),
        "contents": model.identify_contents(arrays["count"]) if has_markers else None,
        "digests": model.hash_arrays(arrays),
    }


def _describe_status(status: Event) -> Event:
    stats = {name: status["stats"].get(name, 0) for name in _STATS_FIELDS}
    return {"strategy": status["strategy"], "stats": stats, "base_query_id": status["stats"].get("base_query_id")}
