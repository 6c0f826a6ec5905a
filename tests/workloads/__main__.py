"""Compares a real cluster with the reference implementation, for each workload's strategies and reruns."""

import json
import subprocess
import sys
import tempfile
from concurrent.futures import ProcessPoolExecutor
from datetime import datetime, timedelta
from functools import partial
from pathlib import Path
from typing import NamedTuple

import reference
from clusters.base import CommandError, select_distribution
from clusters.local import LocalCluster

from kelvin.transport import JsonObject

WORKLOAD_DIRECTORY = Path(__file__).resolve().parent
FORCED_STRATEGIES = ("replicated", "partitioned", "hybrid")
BASE_RUN_NAME = "base"
MAX_WORKER_COUNT = 4

REQUIRED_STATISTICS = {"hybrid": "bytes_cached", "extended": "bytes_reused", "repeated": "bytes_reused"}
"""By the name of a run, the statistic that must be positive for some workload."""


class Outcome(NamedTuple):
    name: str
    differences: list[str]
    stats: JsonObject


def create_runs(query: JsonObject) -> dict[str, JsonObject]:
    """Return the queries by name, in their order. All but the base must have the result of query."""
    start, end = query["time"]
    earlier_end = datetime.fromisoformat(end) - timedelta(hours=12)
    return {
        **{strategy: query | {"strategy": strategy} for strategy in FORCED_STRATEGIES},
        "uncached": query | {"cache": False},
        BASE_RUN_NAME: query | {"time": [start, earlier_end.isoformat()]},
        "extended": query,
        "repeated": query,
    }


def check_workload(cluster: LocalCluster, work_directory: Path, workload: Path) -> list[Outcome]:
    query = json.loads(workload.read_text())
    expected = reference.evaluate_files(query, [work_directory / "tiles"])
    output = work_directory / f"{workload.stem}.zarr"
    outcomes = []
    for name, variant in create_runs(query).items():
        try:
            reply = cluster.run_command("query", "-", "--output", output, standard_input=json.dumps(variant))[-1]
        except CommandError as failure:
            outcomes.append(Outcome(name, [str(failure)], {}))
            continue
        if name == BASE_RUN_NAME:
            continue
        differences = reference.compare_result(query, expected, output)
        if variant.get("strategy", "auto") not in ("auto", reply["strategy"]):
            differences.append(f"the strategy that ran is {reply['strategy']}")
        outcomes.append(Outcome(name, differences, reply["stats"]))
    return outcomes


def main() -> int:
    workloads = sorted(WORKLOAD_DIRECTORY.glob("*.json"))
    outcomes: list[Outcome] = []
    with tempfile.TemporaryDirectory(prefix="kelvin-workloads-") as name:
        work_directory = Path(name)
        generator = WORKLOAD_DIRECTORY / "generate_swaths.py"
        subprocess.run([sys.executable, generator, work_directory / "tiles", "--size", "32"], check=True)
        cluster = LocalCluster(select_distribution(), work_directory / "cluster")
        with cluster.run_nodes("--storage", "3", "--compute", "4", "--compute-memory", "1GiB"):
            cluster.run_command("ingest", "swath", work_directory / "tiles")
            with ProcessPoolExecutor(MAX_WORKER_COUNT) as workers:
                results = workers.map(partial(check_workload, cluster, work_directory), workloads)
                for workload, workload_outcomes in zip(workloads, results, strict=True):
                    for name, differences, stats in workload_outcomes:
                        sizes = {statistic: stats.get(statistic) for statistic in ("bytes_cached", "bytes_reused")}
                        print(f"{workload.stem} {name}: {'; '.join(differences) or 'exact'} {sizes}", flush=True)
                    outcomes += workload_outcomes
    verdicts = [not outcome.differences for outcome in outcomes]
    for name, statistic in REQUIRED_STATISTICS.items():
        verdicts.append(any(outcome.stats.get(statistic) for outcome in outcomes if outcome.name == name))
        if not verdicts[-1]:
            print(f"no {name} run has {statistic} above 0")
    print(f"workloads: {verdicts.count(True)} passed, {verdicts.count(False)} failed")
    return 0 if all(verdicts) else 1


if __name__ == "__main__":
    sys.exit(main())
