"""A submitted query: its status, its cancellation and its result."""

import contextlib
import threading
from concurrent.futures import Future, ThreadPoolExecutor
from typing import Any
from urllib.parse import quote, urlencode

import xarray as xr
from tqdm.auto import tqdm

from kelvin.arrays import ResultArrays
from kelvin.errors import KelvinError, create_error, parse_error
from kelvin.packs import parse_pack
from kelvin.transport import JsonObject, Retry, Transport

MAX_EAGER_BYTES = 1 << 30
"""A result above this dense size is opened lazily, unless the caller decides."""

_LONG_POLL_MILLIS = 500
_CONNECTION_COUNT = 4
_RELEASE_TIMEOUT_SECONDS = 3


class RemoteQuery:
    """A query that the cluster has accepted."""

    def __init__(self, transport: Transport, query_id: str) -> None:
        self._transport = transport
        self._path = f"/v1/queries/{quote(query_id, safe='')}"
        self.id = query_id

    def __repr__(self) -> str:
        return f"RemoteQuery({self.id!r})"

    def get_status(self) -> JsonObject:
        """Return the state, reason, progress, strategy, stats and plan."""
        return self._transport.request_json("GET", self._path)

    def cancel(self) -> None:
        """Cancel the query, or release its result."""
        self._transport.request("DELETE", self._path)

    def wait(self, progress: bool | None = None) -> JsonObject:
        """Wait until the query has succeeded and return its status, or raise its error."""
        with _create_progress_bar(progress) as bar:
            while (status := self._poll_status("", {}, bar))["state"] != "succeeded":
                pass
            return status

    def get_result(self, lazy: bool | None = None, progress: bool | None = None, release: bool = False) -> xr.Dataset:
        """Wait for the result.

        Args:
            lazy: False downloads the result into memory while the query runs. True fetches chunks when
                they are read, until the result expires or is released. By default a result above
                `MAX_EAGER_BYTES` is lazy.
            progress: whether to show a progress bar; by default on a terminal and in a notebook.
            release: whether to release a result that is not lazy, and to cancel the query on any
                exception, KeyboardInterrupt included.
        """
        is_lazy = False
        try:
            dataset, is_lazy = self._download_result(lazy, progress)
            return dataset
        finally:
            if release and not is_lazy:
                # The caller need not wait for this, and the interpreter does before it exits.
                threading.Thread(target=self._try_cancel).start()

    def _try_cancel(self) -> None:
        with contextlib.suppress(KelvinError):  # the result then expires by itself
            self._transport.request("DELETE", self._path, retry=Retry(_RELEASE_TIMEOUT_SECONDS))

    def _download_result(self, lazy: bool | None, progress: bool | None) -> tuple[xr.Dataset, bool]:
        """Return the result, and whether it is lazy."""
        retry: Retry | None = None  # its deadline counts from the first failure
        plan_hash, cursor = None, ""
        transfers: dict[int, Future[None]] = {}
        workers = ThreadPoolExecutor(_CONNECTION_COUNT)
        with _create_progress_bar(progress) as bar, contextlib.ExitStack() as cleanup:
            cleanup.callback(workers.shutdown, wait=False, cancel_futures=True)
            while True:
                status = self._poll_status("/slices", {"cursor": cursor} if cursor else {}, bar)
                cursor, has_succeeded = status["cursor"], status["state"] == "succeeded"
                if "plan_hash" not in status:
                    continue
                if status["plan_hash"] != plan_hash:
                    response = self._transport.request("GET", f"{self._path}/metadata")
                    plan_hash, transfers = response.headers["Kelvin-Plan-Hash"], {}
                    result = ResultArrays(parse_pack(response.data))
                    is_lazy = result.get_byte_count() > MAX_EAGER_BYTES if lazy is None else lazy
                    if not is_lazy:
                        result.add_chunks(result.metadata_objects)
                    if status["plan_hash"] != plan_hash:
                        cursor = ""
                        continue
                if is_lazy:
                    if has_succeeded:
                        return self._open_store(result), True
                    continue
                for entry in status["slices"]:
                    if entry["slice"] not in transfers:
                        transfers[entry["slice"]] = workers.submit(
                            self._download_slice,
                            entry["urls"],
                            result,
                            (retry or Retry(0)).attempt_timeout_seconds,
                        )
                if not has_succeeded:
                    continue
                error = _remove_failed_transfers(transfers)
                if error is None and len(transfers) == status["slice_count"]:
                    return result.create_dataset(), False
                if error is None:
                    error = KelvinError(f"expected {status['slice_count']} slices, got {len(transfers)}")
                retry = retry or self._transport.create_retry()
                retry.wait_for_next_attempt(error)
                cursor = ""  # lists every slice again, with fresh URLs

    def _poll_status(self, path_suffix: str, parameters: dict[str, str], bar: Any) -> JsonObject:
        path = f"{self._path}{path_suffix}?{urlencode({'wait_millis': _LONG_POLL_MILLIS, **parameters})}"
        status = self._transport.request_json("GET", path, wait_seconds=_LONG_POLL_MILLIS / 1000)
        if status["state"] == "failed":
            raise parse_error(status["error"])
        if status["state"] == "cancelled":
            raise create_error("cancelled", f"query {self.id} was cancelled")
        bar.set_description(status["reason"] or status["state"], refresh=False)
        bar.update(status["progress"] - bar.n)
        return status

    def _download_slice(self, urls: list[str], result: ResultArrays, timeout_seconds: float) -> None:
        error = create_error("data_unavailable", "no compute node is live")
        for url in urls:
            try:
                result.add_chunks(parse_pack(self._transport.send_once("GET", url, timeout_seconds).data))
                return
            except KelvinError as failure:
                error = failure
        raise error

    def _open_store(self, result: ResultArrays) -> xr.Dataset:
        from kelvin.store import ResultStore  # importing zarr takes longer than a small query

        store = ResultStore(self._transport, self._path, result.metadata_objects)
        dataset: xr.Dataset = xr.open_zarr(store, chunks=None, zarr_format=3, consolidated=True, decode_timedelta=False)
        return dataset


def _remove_failed_transfers(transfers: dict[int, Future[None]]) -> KelvinError | None:
    """Wait for all transfers, and return the error of one that failed."""
    error = None
    for index, transfer in list(transfers.items()):
        try:
            transfer.result()
        except KelvinError as failure:
            error = failure
            del transfers[index]
    return error


def _create_progress_bar(progress: bool | None) -> Any:
    return tqdm(
        total=1,
        disable=None if progress is None else not progress,
        delay=0.2,
        leave=False,
        bar_format="{l_bar}{bar}| {elapsed}",
    )
