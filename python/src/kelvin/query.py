"""A submitted query: its status, its cancellation and its result."""

import contextlib
import math
import os
import threading
import warnings
from functools import partial
from typing import Any
from urllib.parse import quote, urlencode

import xarray as xr
from tqdm.auto import tqdm

from kelvin.arrays import ResultArrays
from kelvin.command import run_command
from kelvin.download import Download, Sink, SinkFactory, SliceDownloader
from kelvin.errors import EmptyResultWarning, KelvinError, UnavailableError, create_error, parse_error
from kelvin.transport import TRANSIENT_CODES, JsonObject, Retry, Transport

MAX_EAGER_BYTES = 1 << 30
"""A result above this dense size is opened lazily, unless the caller decides."""

_LONG_POLL_MILLIS = 500
RELEASE_TIMEOUT_SECONDS = 3


class RemoteQuery:
    """A query that the cluster has accepted."""

    def __init__(self, transport: Transport, query_id: str) -> None:
        self._transport = transport
        self._path = f"/v1/queries/{quote(query_id, safe='')}"
        self._has_failed = False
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
                exception, KeyboardInterrupt included. If the cluster is unavailable for longer than the
                retry timeout, the query is kept, and the `query_id` of the `UnavailableError` names it.
        """
        max_eager_bytes = MAX_EAGER_BYTES if lazy is None else -1 if lazy else math.inf
        is_lazy = False
        try:
            download = self.download_slices(partial(ResultArrays, max_eager_bytes=max_eager_bytes), progress)
            if download.status["slice_count"] == 0:
                message = (
                    "the query selected no readings, or none that changes an empty cell;"
                    " compare its bbox, time and where with describe_dataset()"
                )
                warnings.warn(message, EmptyResultWarning, stacklevel=2)
            result = download.sink
            is_lazy = not result.needs_chunks
            dataset = self._open_store(result) if is_lazy else result.finish_dataset()
            if "time" in dataset.coords:
                # Otherwise to_netcdf() writes milliseconds, a unit that CDO does not read.
                dataset["time"].encoding.pop("units", None)
            for array in dataset.variables.values():
                # The transform for GDAL is wrong after indexing, and NetCDF-3 has no list of strings.
                for name in ("zarr_conventions", "spatial:dimensions", "spatial:transform"):
                    array.attrs.pop(name, None)
            return dataset
        except UnavailableError as error:
            if error.code in TRANSIENT_CODES and not self._has_failed:
                release, error.query_id = False, self.id
                error.add_note(f"The query is kept; client.get_query({self.id!r}).get_result() fetches its result.")
            raise
        finally:
            if release and not is_lazy:
                # The caller need not wait for this, and the interpreter does before it exits.
                threading.Thread(target=self.try_cancel).start()

    def save_result(
        self, path: str | os.PathLike[str], *, array: str | None = None, release: bool = False
    ) -> JsonObject:
        """Wait for the result, write it with `kelvin queries download`, and return that command's reply.

        `path` appears complete or not at all, and a repeated call resumes an interrupted one.

        Args:
            path: ends in .zarr, .nc, .tif or .png.
            array: the only array to write to a .nc, .tif or .png.
            release: whether to release the cluster's copy once `path` exists.
        """
        arguments = ["queries", "download", f"--output={os.path.expanduser(path)}"]
        if array is not None:
            arguments.append(f"--array={array}")
        if release:
            arguments.append("--release")
        return run_command(self._transport, arguments, self.id)

    def try_cancel(self) -> None:
        """Like `cancel`, but give up soon and raise no error."""
        with contextlib.suppress(KelvinError):  # the result then expires by itself
            self._transport.request("DELETE", self._path, retry=Retry(RELEASE_TIMEOUT_SECONDS))

    def download_slices(self, create_sink: SinkFactory[Sink], progress: bool | None = None) -> Download[Sink]:
        """Pass the result's Zarr objects to a sink while the query runs, and return once it has them all.

        Args:
            create_sink: receives the metadata objects. It is called again if the query is replanned, and
                the earlier sink is then abandoned.
            progress: see `get_result`.
        """
        with _create_progress_bar(progress) as bar:
            downloader = SliceDownloader(self._transport, self._path, create_sink)
            return downloader.run(lambda parameters: self._poll_status("/slices", parameters, bar))

    def _poll_status(self, path_suffix: str, parameters: dict[str, str], bar: Any) -> JsonObject:
        path = f"{self._path}{path_suffix}?{urlencode({'wait_millis': _LONG_POLL_MILLIS, **parameters})}"
        status = self._transport.request_json("GET", path, wait_seconds=_LONG_POLL_MILLIS / 1000)
        if status["state"] == "failed":
            self._has_failed = True
            raise parse_error(status["error"])
        if status["state"] == "cancelled":
            raise create_error("cancelled", f"query {self.id} was cancelled")
        bar.set_description(status["reason"] or status["state"], refresh=False)
        remaining_seconds = status.get("remaining_seconds")
        bar.set_postfix_str("" if remaining_seconds is None else f"about {remaining_seconds:.0f} s left", refresh=False)
        bar.update(status["progress"] - bar.n)
        return status

    def _open_store(self, result: ResultArrays) -> xr.Dataset:
        from kelvin.store import ResultStore  # importing zarr takes longer than a small query

        result_token = self._transport.request_json("GET", f"{self._path}/result-token")["token"]
        store = ResultStore(self._transport, self._path, result.metadata_objects, result_token)
        dataset: xr.Dataset = xr.open_zarr(store, chunks=None, zarr_format=3, consolidated=True, decode_timedelta=False)
        return dataset


def _create_progress_bar(progress: bool | None) -> Any:
    return tqdm(
        total=1,
        disable=None if progress is None else not progress,
        delay=0.2,
        leave=False,
        bar_format="{l_bar}{bar}| {elapsed}{postfix}",
    )
