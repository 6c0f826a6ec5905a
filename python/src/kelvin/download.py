"""Downloads the slices of a result in parallel while the query runs."""

import math
import time
from collections.abc import Callable, Mapping
from concurrent.futures import Future, ThreadPoolExecutor
from dataclasses import dataclass
from typing import Generic, Protocol, TypeVar
from urllib.parse import urlsplit

from kelvin.connections import Response
from kelvin.errors import KelvinError, TransferInterruptedError, create_error
from kelvin.packs import Content, parse_pack
from kelvin.transport import JsonObject, Retry, Transport

_CONNECTION_COUNT = 8


class ChunkSink(Protocol):
    """Receives the verified objects of a result, from several threads."""

    needs_chunks: bool
    """If false, no slice is downloaded."""

    def add_chunks(self, objects: Mapping[str, Content]) -> None: ...


Sink = TypeVar("Sink", bound=ChunkSink)
SinkFactory = Callable[[Mapping[str, Content]], Sink]


@dataclass(frozen=True)
class Download(Generic[Sink]):
    """A complete download. `success_time` is the `time.monotonic()` at which the query was seen to succeed."""

    sink: Sink
    status: JsonObject
    success_time: float


class SliceDownloader(Generic[Sink]):
    """One download of one query's result."""

    def __init__(self, transport: Transport, query_path: str, create_sink: SinkFactory[Sink]) -> None:
        self._transport = transport
        self._query_path = query_path
        self._create_sink = create_sink
        self._retry: Retry | None = None  # its deadline counts from the last progress or recomputation
        self._failure_times: dict[str, float] = {}
        self._workers = ThreadPoolExecutor(_CONNECTION_COUNT)

    def run(self, poll_slices: Callable[[dict[str, str]], JsonObject]) -> Download[Sink]:
        try:
            return self._download_slices(poll_slices)
        finally:
            self._workers.shutdown(wait=False, cancel_futures=True)

    def _download_slices(self, poll_slices: Callable[[dict[str, str]], JsonObject]) -> Download[Sink]:
        plan_hash, cursor, success_time, downloaded_count = None, "", 0.0, 0
        transfers: dict[int, Future[None]] = {}
        while True:
            status = poll_slices({"cursor": cursor} if cursor else {})
            cursor, has_succeeded = status["cursor"], status["state"] == "succeeded"
            if has_succeeded and not success_time:
                success_time = time.monotonic()
            if "plan_hash" not in status:
                continue
            if status["plan_hash"] != plan_hash:
                plan_hash, objects = self._transport.request_parsed(
                    _parse_metadata, "GET", f"{self._query_path}/metadata"
                )
                sink, transfers = self._create_sink(objects), {}
                if status["plan_hash"] != plan_hash:
                    cursor = ""
                    continue
            for entry in status["slices"] if sink.needs_chunks else ():
                transfer = transfers.get(entry["slice"])
                if transfer is None or (transfer.done() and isinstance(transfer.exception(), KelvinError)):
                    transfers[entry["slice"]] = self._workers.submit(self._download_slice, entry["urls"], sink)
            if not has_succeeded:
                continue
            error = _remove_failed_transfers(transfers)
            if not sink.needs_chunks or (error is None and len(transfers) == status["slice_count"]):
                return Download(sink, status, success_time)
            if self._retry is None or status.get("is_recomputing") or len(transfers) != downloaded_count:
                self._retry, downloaded_count = self._transport.create_retry(), len(transfers)
            try:
                self._retry.wait_for_next_attempt(
                    error or KelvinError(f"expected {status['slice_count']} slices, got {len(transfers)}")
                )
            except KelvinError:
                # The status precedes the failed attempt, which may have started a recomputation.
                if not poll_slices({}).get("is_recomputing"):
                    raise
                self._retry = self._transport.create_retry()
            cursor = ""  # lists every slice again, with fresh URLs

    def _download_slice(self, urls: list[str], sink: Sink) -> None:
        timeout_seconds = (self._retry or Retry(0)).attempt_timeout_seconds
        error = create_error("unavailable", "no compute node is live")
        # A silent host would otherwise cost a timeout for each of its slices.
        for url in sorted(urls, key=lambda url: self._failure_times.get(urlsplit(url).netloc, -math.inf)):
            try:
                sink.add_chunks(parse_pack(self._transport.send_once("GET", url, timeout_seconds).data))
                return
            except KelvinError as failure:
                _raise_if_final(failure)
                self._failure_times[urlsplit(url).netloc] = time.monotonic()
                error = _select_error(error, failure)
        raise error


def _parse_metadata(response: Response) -> tuple[str, dict[str, Content]]:
    """Return the plan's hash and its metadata objects."""
    try:
        return response.headers["kelvin-plan-hash"], parse_pack(response.data)
    except (KeyError, KelvinError) as failure:
        raise create_error("unavailable", f"the result's metadata is truncated or altered: {failure!r}") from failure


def _raise_if_final(error: KelvinError) -> None:
    """Raise the error if it says that a slice is lost and could not be recomputed."""
    if error.code == "data_unavailable":
        raise error


def _select_error(earlier: KelvinError | None, later: KelvinError) -> KelvinError:
    """Prefer an interruption, which starts the retry timeout again."""
    return earlier if isinstance(earlier, TransferInterruptedError) else later


def _remove_failed_transfers(transfers: dict[int, Future[None]]) -> KelvinError | None:
    """Wait for all transfers, and return the error of one that failed."""
    error = None
    for index, transfer in list(transfers.items()):
        try:
            transfer.result()
        except KelvinError as failure:
            _raise_if_final(failure)
            error = _select_error(error, failure)
            del transfers[index]
    return error
