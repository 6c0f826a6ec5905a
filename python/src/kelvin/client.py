"""The entry point: `connect`, and the requests of a `Client`."""

import contextlib
import json
import os
import uuid
from collections.abc import Iterable, Iterator, Mapping, Sequence
from datetime import UTC, date, datetime, timedelta
from functools import partial
from pathlib import Path
from typing import Any, Literal
from urllib.parse import quote

import numpy as np
import xarray as xr

from kelvin.acknowledgement import Acknowledgement
from kelvin.deletion import Deletion, run_deletion
from kelvin.directory_copies import check_endpoints
from kelvin.errors import KelvinError, create_error
from kelvin.ingest import run_ingest
from kelvin.query import RELEASE_TIMEOUT_SECONDS, RemoteQuery
from kelvin.transport import JsonObject, Retry, Transport

PathLike = str | os.PathLike[str]
Query = Mapping[str, Any]


class Client:
    """A connection to a cluster; see `connect`. Thread-safe, fork-safe and picklable."""

    def __init__(self, transport: Transport) -> None:
        self._transport = transport

    def __repr__(self) -> str:
        return f"Client({self._transport.endpoints})"

    def query(
        self, query: Query, lazy: bool | None = None, progress: bool | None = None, *, timeout_seconds: int = 0
    ) -> xr.Dataset:
        """Run a query and return its result; see `RemoteQuery.get_result`. An interrupt cancels it."""
        return self.submit(query, timeout_seconds=timeout_seconds).get_result(lazy, progress, release=True)

    def submit(self, query: Query, *, timeout_seconds: int = 0) -> RemoteQuery:
        """Submit a query, and return once the cluster has accepted it. An interrupt cancels it.

        Unless `timeout_seconds` is 0, the query fails with `RefusedError` that long after its acceptance.
        """
        path = "/v1/queries" + (f"?timeout_seconds={quote(str(timeout_seconds), safe='')}" if timeout_seconds else "")
        send_query = partial(
            self._transport.request_json, "POST", path, _encode_query(query), idempotency_key=uuid.uuid4().hex
        )
        try:
            return self.get_query(send_query()["query_id"])
        except (KeyboardInterrupt, SystemExit):
            # The cluster may have accepted the query. The same idempotency key then returns its id.
            with contextlib.suppress(KelvinError):
                self.get_query(send_query(retry=Retry(RELEASE_TIMEOUT_SECONDS))["query_id"]).try_cancel()
            raise

    def get_query(self, query_id: str) -> RemoteQuery:
        """Return a handle on a query that was submitted earlier."""
        return RemoteQuery(self._transport, query_id)

    def explain(self, query: Query) -> JsonObject:
        """Return the chosen strategy, and the predicted cost of each candidate."""
        return self._transport.request_json("POST", "/v1/explain", _encode_query(query))

    def ingest(
        self,
        dataset: str,
        paths: PathLike | Iterable[PathLike] = (),
        *,
        manifest: PathLike | None = None,
        stac: PathLike | None = None,
        asset: str | None = None,
        skip_unchanged: bool = False,
        shard: tuple[int, int] | None = None,
        time_from_name: str | None = None,
        memory: str | None = None,
        staging_directory: PathLike | None = None,
        max_source_size: str | None = None,
        replace: bool = False,
        keep_both: bool = False,
        footprints: bool = False,
        scenes: Sequence[str] = (),
        assume_same_groups: bool = False,
        lat: str | None = None,
        lon: str | None = None,
        time: str | None = None,
        variables: Sequence[str] = (),
        fill_values: Mapping[str, float | Sequence[float]] | None = None,
        valid_ranges: Mapping[str, tuple[float, float]] | None = None,
        units: Mapping[str, str] | None = None,
        scales: Mapping[str, tuple[float, float]] | None = None,
        calendar: Literal["standard", "julian"] | None = None,
        copied_scaling: Literal["apply", "ignore"] | None = None,
        label_aliases: Mapping[str, str] | None = None,
        match_by_index: bool = False,
        assume_complete: bool = False,
        layout: Mapping[str, Any] | PathLike | None = None,
        save_layout: bool = False,
        progress: bool | None = None,
    ) -> list[Acknowledgement]:
        """Ingest files, directories, archives and URLs; the keywords are the flags of `kelvin ingest`.

        Raises:
            IngestError: after all other files are saved, if some file failed.
        """
        variable_list = variables if isinstance(variables, str) else ",".join(variables)
        values = {"lat": lat, "lon": lon, "time": time, "variables": variable_list}
        values |= {"scenes": scenes if isinstance(scenes, str) else ",".join(scenes)}
        values |= {"calendar": calendar, "copied-scaling": copied_scaling}
        values |= {"asset": asset, "time-from-name": time_from_name, "shard": shard and f"{shard[0]}/{shard[1]}"}
        values |= {"memory": memory, "max-source-size": max_source_size}
        locations = {"manifest": manifest, "stac": stac, "staging-directory": staging_directory}
        values |= {name: os.path.expanduser(location) for name, location in locations.items() if location is not None}
        flags = [f"--{name}={value}" for name, value in values.items() if value is not None and str(value)]
        for name, fills in (fill_values or {}).items():
            flags += [f"--fill={name}={fill}" for fill in np.array(fills, object).ravel()]
        flags += [f"--scale={name}={factor}:{offset}" for name, (factor, offset) in (scales or {}).items()]
        flags += [f"--valid-range={name}={low}:{high}" for name, (low, high) in (valid_ranges or {}).items()]
        flags += [f"--units={name}={text}" for name, text in (units or {}).items()]
        flags += [f"--label-alias={label}={alias}" for label, alias in (label_aliases or {}).items()]
        if layout is not None:
            flags.append(f"--layout={_format_layout(layout)}")
        switches = {
            "replace": replace,
            "keep-both": keep_both,
            "footprints": footprints,
            "assume-same-groups": assume_same_groups,
            "match-by-index": match_by_index,
            "assume-complete": assume_complete,
            "save-layout": save_layout,
            "skip-unchanged": skip_unchanged,
        }
        flags += [f"--{name}" for name, is_set in switches.items() if is_set]
        path_list = [paths] if isinstance(paths, str | os.PathLike) else paths
        return run_ingest(self._transport, flags, dataset, [os.path.expanduser(path) for path in path_list], progress)

    def list_datasets(self) -> list[JsonObject]:
        return list(self._transport.request_json("GET", "/v1/datasets")["datasets"])

    def describe_dataset(self, dataset: str) -> JsonObject:
        """Return the variables with their units, the extent and the size."""
        return self._transport.request_json("GET", _get_dataset_path(dataset))

    def list_tiles(self, dataset: str) -> Iterator[JsonObject]:
        return self._list_entries(dataset, "tiles")

    def list_duplicates(self, dataset: str) -> Iterator[JsonObject]:
        """Yield each live tile that is a duplicate of an earlier one, as `kelvin dataset check` does."""
        return self._list_entries(dataset, "duplicates")

    def _list_entries(self, dataset: str, list_name: str) -> Iterator[JsonObject]:
        after: int | None = 0
        while after is not None:
            page = self._transport.request_json("GET", f"{_get_dataset_path(dataset)}/{list_name}?after={after}")
            yield from page[list_name]
            after = page.get("next_after")

    def delete_tile(self, dataset: str, tile_id: str) -> None:
        # The base version keeps a delayed retry from deleting a tile that was ingested afterwards.
        base_version = self._transport.request_json("GET", "/v1/datasets")["version"]
        path = f"{_get_dataset_path(dataset)}/tiles/{quote(tile_id, safe='')}?base_version={base_version}"
        self._transport.request("DELETE", path)

    def delete_tiles(
        self,
        dataset: str,
        tile_ids: Iterable[str] | None = None,
        *,
        id_pattern: str | None = None,
        time: Sequence[Any] | None = None,
        bbox: Sequence[float] | None = None,
        dry_run: bool = False,
    ) -> Deletion:
        """Delete the tiles that meet every given condition; at least one is required. This cannot be undone.

        Args:
            dataset: the name of the dataset.
            tile_ids: at most 10,000 ids. An empty collection selects no tile.
            id_pattern: matches the whole id, with `*` and `?`.
            time: the start and the exclusive end of a range within which a tile lies wholly.
            bbox: the west, south, east and north edges of a box within which a tile lies wholly.
            dry_run: whether to only report what would be deleted.
        """
        id_list = None if tile_ids is None else [tile_ids] if isinstance(tile_ids, str) else list(tile_ids)
        conditions = {"tile_ids": id_list, "id_pattern": id_pattern, "time": time, "bbox": bbox}
        tile_filter = {key: value for key, value in conditions.items() if value is not None}
        try:
            tile_filter = json.loads(json.dumps(tile_filter, default=_encode_value, allow_nan=False))
        except (TypeError, ValueError) as failure:
            raise create_error("invalid_input", f"a condition has no JSON form: {failure}") from failure
        return run_deletion(self._transport, _get_dataset_path(dataset), tile_filter, dry_run)

    def delete_dataset(self, dataset: str) -> JsonObject:
        """Delete a dataset. `undelete_dataset` undoes that while the snapshots before it are retained."""
        return self._transport.request_json("DELETE", _get_dataset_path(dataset))

    def undelete_dataset(self, dataset: str) -> JsonObject:
        return self._transport.request_json("POST", f"{_get_dataset_path(dataset)}/undelete", b"")

    def list_layouts(self, dataset: str) -> list[JsonObject]:
        """Return the name, user and layout of each layout that the dataset has saved, the oldest first."""
        return list(self._transport.request_json("GET", f"{_get_dataset_path(dataset)}/layouts")["layouts"])

    def remove_layout(self, dataset: str, name: str) -> None:
        self._transport.request("DELETE", f"{_get_dataset_path(dataset)}/layouts/{quote(name, safe='')}")

    def list_users(self) -> list[JsonObject]:
        """Return the name, role and own limits of each user. Needs the admin role."""
        return list(self._transport.request_json("GET", "/v1/users")["users"])

    def set_user_limits(
        self,
        name: str,
        *,
        max_queries: int | None = None,
        max_running_queries: int | None = None,
        max_query_seconds: int | None = None,
    ) -> None:
        """Replace a user's own limits. 0 is no limit, and None the cluster's default. Needs the admin role."""
        limits = {
            "max_queries": max_queries,
            "max_running_queries": max_running_queries,
            "max_query_seconds": max_query_seconds,
        }
        body = json.dumps({key: value for key, value in limits.items() if value is not None}).encode()
        path = f"/v1/users/{quote(name, safe='')}/limits"
        self._transport.request_json("PUT", path, body, idempotency_key=uuid.uuid4().hex)

    def revoke_user(self, name: str) -> None:
        """Remove a user, and cancel the user's queries. Needs the admin role."""
        self._transport.request_json("DELETE", f"/v1/users/{quote(name, safe='')}", idempotency_key=uuid.uuid4().hex)

    def get_cluster_status(self) -> JsonObject:
        return self._transport.request_json("GET", "/v1/cluster")


def connect(
    cluster: PathLike | Sequence[str] | None = None,
    *,
    token: str | None = None,
    ca_file: PathLike | None = None,
    allow_plaintext: bool = False,
    retry_timeout_seconds: float = 60,
) -> Client:
    """Return a client. No request is made yet.

    Args:
        cluster: the directory of a local cluster, or the URLs of coordinators as a list or separated by
            commas; by default KELVIN_ENDPOINT or KELVIN_CLUSTER.
        token: by default KELVIN_TOKEN, or the token file of a local cluster.
        ca_file: PEM certificates to trust for TLS; by default KELVIN_CA_FILE.
        allow_plaintext: whether to send the token over HTTP to a host other than loopback.
        retry_timeout_seconds: how long a request is retried while the cluster is unavailable.
    """
    cluster = cluster or os.environ.get("KELVIN_ENDPOINT") or os.environ.get("KELVIN_CLUSTER")
    token = token or os.environ.get("KELVIN_TOKEN")
    ca_file = ca_file or os.environ.get("KELVIN_CA_FILE")
    if not cluster:
        raise create_error("invalid_input", "no cluster is selected; pass its directory or its URLs")
    stopped_file = None
    if isinstance(cluster, str) and "://" in cluster:
        endpoints = cluster.split(",")
    elif isinstance(cluster, str | os.PathLike):
        directory = Path(cluster).expanduser()
        try:
            layout = json.loads((directory / "cluster.json").read_bytes())
            token = token or (directory / "token").read_text(encoding="utf-8-sig")
        except (OSError, ValueError) as failure:
            raise create_error("invalid_input", f"{directory} holds no readable cluster: {failure}") from failure
        check_endpoints(directory, layout)
        endpoints, stopped_file = layout["endpoints"], directory.absolute() / "stopped"
        if not ca_file and "ca_file" in layout:
            ca_file = directory / layout["ca_file"]
    else:
        endpoints = list(cluster)
    ca_path = Path(ca_file).absolute() if ca_file else None
    return Client(Transport(endpoints, token or "", ca_path, allow_plaintext, retry_timeout_seconds, stopped_file))


def _get_dataset_path(dataset: str) -> str:
    return f"/v1/datasets/{quote(dataset, safe='')}"


def _format_layout(layout: Mapping[str, Any] | PathLike) -> str:
    """Return the value of `--layout`. An absolute path cannot be mistaken for JSON text."""
    if not isinstance(layout, Mapping):
        return str(Path(layout).expanduser().absolute())
    try:
        return json.dumps(layout, default=_encode_value, allow_nan=False)
    except (TypeError, ValueError) as failure:
        raise create_error("invalid_input", f"the layout has no JSON form: {failure}") from failure


def _encode_query(query: Query) -> bytes:
    try:
        return json.dumps(query, default=_encode_value, allow_nan=False).encode()
    except (TypeError, ValueError) as failure:
        raise create_error("invalid_query", f"the query has no JSON form: {failure}") from failure


def _encode_value(value: Any) -> Any:
    """Convert times, NumPy values and shapes. A time without a zone is UTC."""
    if isinstance(value, np.datetime64):
        # The cluster rounds to milliseconds, as it does for text.
        return f"{np.datetime_as_string(value, unit='ns')}Z"
    if isinstance(value, datetime):
        # The cluster checks steps of months against the zone, and reads only offsets of whole minutes.
        offset = value.utcoffset()
        if offset and not offset % timedelta(minutes=1):
            return value.isoformat()
        return (value.astimezone(UTC) if value.tzinfo else value).replace(tzinfo=None).isoformat() + "Z"
    if isinstance(value, date):
        return f"{value.isoformat()}T00:00:00Z"
    if isinstance(value, np.ndarray):
        return list(value) if value.ndim else value[()]
    # The item() of an extended-precision number is that number again.
    if isinstance(value, np.floating):
        return float(value)
    if isinstance(value, np.generic) and not isinstance(value, np.complexfloating):
        return value.item()
    if isinstance(value, Mapping):
        return dict(value)
    if hasattr(value, "__geo_interface__"):
        return value.__geo_interface__
    raise TypeError(f"{value!r} is of type {type(value).__name__}")
