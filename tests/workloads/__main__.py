"""Compares a real cluster with the reference implementation, for every workload under every strategy."""

import json
import subprocess
import sys
import tempfile
from concurrent.futures import ProcessPoolExecutor
from functools import partial
from pathlib import Path

import reference
from clusters.base import CommandError, select_distribution
from clusters.local import LocalCluster

WORKLOAD_DIRECTORY = Path(__file__).resolve().parent
STRATEGIES = ("replicated", "partitioned", "hybrid", "auto")
MAX_WORKER_COUNT = 4


def check_workload(cluster: LocalCluster, work_directory: Path, workload: Path) -> dict[str, list[str]]:
    """Return the differences from the reference by strategy."""
    query = json.loads(workload.read_text())
    expected = reference.evaluate_files(query, [work_directory / "tiles"])
    output = work_directory / f"{workload.stem}.zarr"
    differences = {}
    for strategy in STRATEGIES:
        flags = ("--strategy", strategy, "--output", output)
        try:
            actual_strategy = cluster.run_command("query", workload, *flags)[-1]["strategy"]
        except CommandError as failure:
            differences[strategy] = [str(failure)]
            continue
        differences[strategy] = reference.compare_result(query, expected, output)
        if strategy not in ("auto", actual_strategy):
            differences[strategy].append(f"the strategy that ran is {actual_strategy}")
    return differences


def main() -> int:
    workloads = sorted(WORKLOAD_DIRECTORY.glob("*.json"))
    outcomes = []
    with tempfile.TemporaryDirectory(prefix="kelvin-workloads-") as name:
        work_directory = Path(name)
        generator = WORKLOAD_DIRECTORY / "generate_swaths.py"
        subprocess.run([sys.executable, generator, work_directory / "tiles", "--size", "32"], check=True)
        cluster = LocalCluster(select_distribution(), work_directory / "cluster")
        with cluster.run_nodes("--storage", "3", "--compute", "4", "--compute-memory", "1GiB"):
            cluster.run_command("ingest", "swath", work_directory / "tiles")
            with ProcessPoolExecutor(MAX_WORKER_COUNT) as workers:
                results = workers.map(partial(check_workload, cluster, work_directory), workloads)
                for workload, differences in zip(workloads, results, strict=True):
                    for strategy, messages in differences.items():
                        print(f"{workload.stem} {strategy}: {'; '.join(messages) or 'exact'}", flush=True)
                        outcomes.append(not messages)
    print(f"workloads: {outcomes.count(True)} passed, {outcomes.count(False)} failed")
    return 0 if outcomes and all(outcomes) else 1


if __name__ == "__main__":
    sys.exit(main())
