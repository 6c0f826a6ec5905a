"""Runs bursts of random queries on a local cluster. The exit status is 1 if one fails or differs from the reference."""

import argparse
import json
import os
import signal
import sys
import time
import warnings
from collections import Counter
from pathlib import Path
from random import Random

from clusters.base import select_distribution
from clusters.local import LocalCluster

import kelvin
from kelvin.errors import KelvinError
from kelvin.query import RemoteQuery
from random_queries import expected, queries, tiles

_QUERY_TIMEOUT_SECONDS = 180
_DELETION_STRIDE = 11
_COMPACTION_OPTIONS = ("--set", "segment_bytes=2MiB")


def create_parser() -> argparse.ArgumentParser:
    parser = argparse.ArgumentParser("tests/random_queries/run", description=__doc__)
    parser.add_argument("--output", type=Path, required=True, help="a new directory for the tiles and the cluster")
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--seconds", type=float, default=60, help="the time after which no burst starts")
    parser.add_argument("--first-burst", type=int, default=0, help="the index of the first burst, to repeat one")
    parser.add_argument("--tiles", type=int, default=80, help="the tile count; a tile has about 55,000 readings")
    parser.add_argument("--compute", default="3", help="the number of compute nodes")
    parser.add_argument("--compute-memory", default="256MiB")
    parser.add_argument("--kill-share", type=float, default=0, help="the share of bursts in which a node is killed")
    parser.add_argument("--compact", action="store_true", help="query segments, and not the tiles' own files")
    return parser


class Comparison:
    """A cluster, its tiles' readings, and the counts of what has been compared."""

    def __init__(self, cluster: LocalCluster, client: kelvin.Client, paths: list[Path], is_compacted: bool) -> None:
        self.counts = Counter[str](violations=0)
        self._cluster = cluster
        self._client = client
        if is_compacted:
            paths = self._ingest_and_compact(paths)
        else:
            self._client.ingest(queries.DATASET, paths, keep_both=True)
        self._readings = expected.read_tiles(paths)

    def run_burst(self, seed: int, burst_index: int, kill_share: float) -> None:
        """Submit the queries at once. Then sometimes cancel a further query, or kill a node. Rerun one."""
        random = Random(f"{seed} {burst_index}")
        burst = queries.create_burst(random)
        nodes = [node for node in self._client.get_cluster_status()["nodes"] if node["role"] != "coordinator"]
        submitted = [(query, handle) for query in burst if (handle := self._submit_query(burst_index, query))]
        time.sleep(random.uniform(0, 0.2))
        if len(submitted) > 2 and random.random() < 0.4:
            submitted.pop(random.randrange(len(submitted)))[1].cancel()
            self.counts["cancelled"] += 1
        killed_node = random.choice(nodes) if random.random() < kill_share else None
        if killed_node:
            os.kill(killed_node["pid"], signal.SIGKILL)
            self.counts["kills"] += 1
        for query, handle in submitted:
            self._check_outcome(burst_index, query, handle)
        if base_query := next((query for query, _ in submitted if query["strategy"] == "auto"), None):
            rerun = queries.create_rerun(random, base_query)
            if rerun_handle := self._submit_query(burst_index, rerun):
                self._check_outcome(burst_index, rerun, rerun_handle)
        if killed_node:
            self._cluster.run_command("cluster", "start-node", killed_node["id"])

    def check_nodes(self) -> None:
        for node in self._cluster.run_command("cluster", "status")[-1]["nodes"]:
            if node["state"] != "live":
                self.counts["violations"] += 1
                print(f"VIOLATION: {node['id']} is {node['state']}")

    def _ingest_and_compact(self, paths: list[Path]) -> list[Path]:
        """Compact twice, so that segments are rewritten, and then delete some members. Return the live tiles' paths."""
        for part in (paths[::3], paths[1::3] + paths[2::3]):
            self._client.ingest(queries.DATASET, part, keep_both=True)
            self._cluster.run_command("dataset", "compact", queries.DATASET)
        for path in paths[::_DELETION_STRIDE]:
            self._client.delete_tile(queries.DATASET, path.name)
        status = self._client.get_cluster_status()
        assert status["segment_count"] > 1, status
        assert status["uncompacted_tile_count"] == 0, status
        self.counts["segments"] = status["segment_count"]
        return [path for index, path in enumerate(paths) if index % _DELETION_STRIDE]

    def _submit_query(self, burst_index: int, query: queries.Query) -> RemoteQuery | None:
        try:
            return self._client.submit(query)
        except KelvinError as error:
            self._check_error(burst_index, query, error)
            return None

    def _check_outcome(self, burst_index: int, query: queries.Query, handle: RemoteQuery) -> None:
        try:
            self._compare_result(burst_index, query, handle)
        except KelvinError as error:
            self._check_error(burst_index, query, error)
        handle.cancel()

    def _compare_result(self, burst_index: int, query: queries.Query, handle: RemoteQuery) -> None:
        deadline = time.monotonic() + _QUERY_TIMEOUT_SECONDS
        while (status := handle.get_status())["state"] in ("queued", "running"):
            if time.monotonic() > deadline:
                raise KelvinError(f"the query has not ended in {_QUERY_TIMEOUT_SECONDS} s: {status}")
            time.sleep(0.05)
        result = handle.get_result(lazy=False, progress=False)
        for difference in expected.find_differences(query, self._readings, result):
            self._report_violation(burst_index, query, difference)
        stats = status["stats"]
        self.counts.update(
            results=1,
            results_in_passes=stats["pass_count"] > 1,
            results_with_shared_scans=stats["shared_reading_count"] > 0,
            results_with_cache_hits=stats["bytes_cached"] > 0,
            results_with_reuse=stats["bytes_reused"] > 0,
            results_with_stolen_tasks=stats["stolen_task_count"] > 0,
            results_after_loss=stats["lost_node_count"] > 0 or stats["driver_epoch"] > 1,
        )
        for candidate in self._client.explain(query)["candidates"]:
            seconds = candidate.get("predicted_seconds")
            if not (candidate.get("infeasible_reason") or (isinstance(seconds, int | float) and 0 <= seconds < 1e6)):
                self._report_violation(burst_index, query, f"expected a finite prediction in {candidate}")

    def _check_error(self, burst_index: int, query: queries.Query, error: KelvinError) -> None:
        """Permit the refusal of a forced strategy, or of a chunk that exceeds the buffers, if it states a size."""
        is_refusable = query["strategy"] != "auto" or str(error).startswith("one chunk needs")
        if error.code == "refused" and is_refusable and any(map(str.isdigit, str(error))):
            self.counts["refused"] += 1
        else:
            self._report_violation(burst_index, query, f"{error.code}: {error}")

    def _report_violation(self, burst_index: int, query: queries.Query, message: str) -> None:
        self.counts["violations"] += 1
        print(f"VIOLATION in burst {burst_index}: {message}\n  {json.dumps(query)}", flush=True)


def compare_queries(arguments: argparse.Namespace) -> bool:
    warnings.simplefilter("ignore", kelvin.EmptyResultWarning)
    paths = tiles.write_tiles(arguments.output / "tiles", arguments.tiles, arguments.seed)
    cluster = LocalCluster(select_distribution(), arguments.output / "cluster")
    sizes = ("--storage", "3", "--compute", arguments.compute, "--compute-memory", arguments.compute_memory)
    with cluster.run_nodes(*sizes, *(_COMPACTION_OPTIONS if arguments.compact else ())) as client:
        comparison = Comparison(cluster, client, paths, arguments.compact)
        deadline, burst_index = time.monotonic() + arguments.seconds, arguments.first_burst
        while time.monotonic() < deadline:
            comparison.run_burst(arguments.seed, burst_index, arguments.kill_share)
            burst_index += 1
        comparison.check_nodes()
    print(json.dumps(comparison.counts))
    return not comparison.counts["violations"]


if __name__ == "__main__":
    sys.exit(0 if compare_queries(create_parser().parse_args()) else 1)
