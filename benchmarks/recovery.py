#!/usr/bin/env python3
"""Time 12 concurrent long queries while one node is killed, paused, cut off or slowed halfway, against healthy runs.

Each compute node has one core to itself, so the others cannot use that of a failed node. The fault lasts until all
queries have ended. Prints one JSON object per run; --summarize turns files of those into a table.
"""

import argparse
import itertools
import json
import os
import signal
import statistics
import sys
import tempfile
import threading
from collections import defaultdict
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass
from pathlib import Path

import harness
from harness import JsonObject

sys.path.extend([str(harness.REPOSITORY / "tests"), str(harness.REPOSITORY / "python/src")])

from clusters.base import select_distribution
from clusters.isolated import IsolatedCluster, IsolatedNode
from clusters.network import enter_namespaces

STRATEGIES = ("auto", "replicated", "partitioned", "hybrid")
FAULT_KINDS = ("kill", "pause", "cut", "slow")
# A slowed process runs for a tenth of each period.
SLOW_PERIOD_SECONDS = 0.1
SLOW_RUNNING_SHARE = 0.1
# A failed compute node drives some of the queries, and only runs tasks of the others; so it measures both roles.
VICTIMS = (*(f"driver-{strategy}" for strategy in STRATEGIES), "storage", "leader")
CASES = [f"{kind}:{victim}" for victim in VICTIMS for kind in FAULT_KINDS]
QUERIES_PER_STRATEGY = 3
CALIBRATION_TERM_COUNT = 8


class EndpointClient(harness.Cluster):
    """The command line, connected by endpoints."""

    def __init__(self, cluster: IsolatedCluster) -> None:
        super().__init__(cluster.disk_directory)
        os.environ |= {"KELVIN_ENDPOINT": ",".join(cluster.get_endpoints()), "KELVIN_TOKEN": cluster.token}

    def create_command(self, *arguments: str | Path | int) -> list[str]:
        return [os.environ["KELVIN_COMMAND"], *map(str, arguments), "--allow-plaintext", "--json"]


@dataclass(frozen=True)
class Run:
    replies: dict[str, JsonObject]
    hashes: dict[str, str]
    cpu_seconds: float

    def get_wait_seconds(self, name: str) -> float:
        return float(self.replies[name]["client"]["wait_millis"]) / 1000

    def sort_waits(self) -> list[float]:
        return sorted(map(self.get_wait_seconds, self.replies))

    def get_reading_count(self, name: str) -> int:
        """Return the readings scanned under the last driver, repetitions included."""
        return int(self.replies[name]["stats"]["reading_count"])


def create_queries(term_count: int) -> dict[str, JsonObject]:
    """Return distinct queries whose cost is about proportional to term_count."""
    queries = {}
    for index, strategy in enumerate(STRATEGIES * QUERIES_PER_STRATEGY):
        condition = " + ".join(f"sin(lat + {index}.{term}1)" for term in range(term_count))
        queries[f"{strategy}-{index}"] = {
            "dataset": "swath",
            "bbox": [-180, -90, 180, 90],
            "grid": {"resolution": 0.25},
            "where": f"{condition} < {term_count}",
            "aggregates": {"mean": {"op": "mean", "value": "sst"}},
            "strategy": strategy,
        }
    return queries


def throttle_process(node: IsolatedNode, has_ended: threading.Event, running_share: float = SLOW_RUNNING_SHARE) -> None:
    while not has_ended.is_set():
        node.send_signal(signal.SIGSTOP)
        has_ended.wait(SLOW_PERIOD_SECONDS * (1 - running_share))
        node.send_signal(signal.SIGCONT)
        has_ended.wait(SLOW_PERIOD_SECONDS * running_share)


class Benchmark:
    def __init__(self, directory: Path, compute_count: int, tile_count: int) -> None:
        self.cluster = IsolatedCluster(directory, 4, compute_count, {"node.memory": 512 << 20})
        cores = sorted(os.sched_getaffinity(0))
        if len(cores) < compute_count:
            raise SystemExit(f"--compute {compute_count} exceeds the {len(cores)} available cores")
        for node, core in zip(self.cluster.get_nodes("compute"), cores, strict=False):
            node.cores = [core]
        self.cluster.start_stopped_nodes()
        self.client = EndpointClient(self.cluster)
        self.client.run_command("generate", "swath", "--tiles", tile_count)
        self._cpu_seconds: dict[str, float] = {}

    def run_queries(self, queries: dict[str, JsonObject], during_run: Callable[[], None] = lambda: None) -> Run:
        start_cpu_seconds = self._read_cpu_seconds()
        with ThreadPoolExecutor(1) as executor:
            future = executor.submit(during_run)
            _, runs = self.client.run_queries(queries, self.cluster.disk_directory / "results")
            future.result()
        cpu_seconds = self._read_cpu_seconds() - start_cpu_seconds
        hashes = {run.name: harness.hash_result(run.output) for run in runs}
        return Run({run.name: run.reply for run in runs}, hashes, cpu_seconds)

    def calibrate_queries(self, seconds: float) -> tuple[dict[str, JsonObject], Run]:
        """Return queries of which three quarters take at least the given time, and a healthy run of them."""
        term_count = CALIBRATION_TERM_COUNT
        self.run_queries(create_queries(1))  # warms up the JVMs
        while True:
            run = self.run_queries(queries := create_queries(term_count))
            quartile_seconds = statistics.quantiles(run.sort_waits())[0]
            if quartile_seconds >= seconds:
                return queries, run
            term_count = int(term_count * 1.25 * seconds / quartile_seconds) + 1

    def run_case(self, case: str, queries: dict[str, JsonObject], delay_seconds: float) -> tuple[Run, dict[str, str]]:
        """Return a run with the fault, and the victim's role for each query. The cluster then recovers."""
        kind, victim_name = case.split(":")
        roles: dict[str, str] = {}
        victims: list[IsolatedNode] = []
        has_ended = threading.Event()
        throttler = threading.Thread(target=lambda: throttle_process(victims[0], has_ended))

        def inject_fault() -> None:
            threading.Event().wait(delay_seconds)
            drivers = self._find_drivers(queries)
            victims.append(victim := self._choose_victim(victim_name, drivers))
            for name, driver in drivers.items():
                roles[name] = victim_name if victim.role != "compute" else "driver" if driver is victim else "compute"
            self._read_cpu_seconds()
            if kind == "kill":
                victim.kill_process()
            elif kind == "pause":
                victim.send_signal(signal.SIGSTOP)
            elif kind == "slow":
                throttler.start()
            else:
                self.cluster.network.add_blocks(self.cluster.network.create_isolation(victim.id))

        try:
            run = self.run_queries(queries, inject_fault)
        finally:
            has_ended.set()
        victims[0].send_signal(signal.SIGCONT)
        self.cluster.network.remove_blocks(self.cluster.network.create_isolation(victims[0].id))
        self.cluster.start_stopped_nodes()
        # A new JVM is cold, and connections that were cut need seconds to resume.
        self.run_queries(create_queries(1))
        return run, roles

    def _find_drivers(self, queries: dict[str, JsonObject]) -> dict[str, IsolatedNode]:
        """Return the driver of each query that is running."""
        transport = self.cluster.transport
        drivers = {}
        for entry in transport.request_json("GET", "/v1/queries?state=running")["queries"]:
            status = transport.request_json("GET", f"/v1/queries/{entry['query_id']}")
            name = next(name for name, query in queries.items() if query["where"] == status["query"]["where"])
            drivers[name] = self.cluster.nodes[status["driver"]]
        return drivers

    def _choose_victim(self, victim_name: str, drivers: dict[str, IsolatedNode]) -> IsolatedNode:
        if victim_name == "leader":
            return self.cluster.get_leader()
        if victim_name == "storage":
            return self.cluster.get_nodes("storage")[0]
        return next(node for name, node in drivers.items() if name.startswith(victim_name.removeprefix("driver-")))

    def _read_cpu_seconds(self) -> float:
        """Return the compute nodes' CPU time. A killed node keeps its last reading."""
        for node in self.cluster.get_nodes("compute"):
            if node.process:
                seconds = harness.read_cpu_seconds([{"role": "compute", "pid": node.process.pid}])["compute"]
                self._cpu_seconds[f"{node.id} {node.process.pid}"] = seconds
        return sum(self._cpu_seconds.values())


def run_cases(benchmark: Benchmark, cases: list[str], seconds: float, cases_per_healthy_run: int) -> None:
    """Compare each fault with the healthy runs before and after it.

    The queries cost the same, and which of them ends first varies between runs, so waits are paired by rank.
    """
    queries, previous_run = benchmark.calibrate_queries(seconds)
    for batch in itertools.batched(cases, cases_per_healthy_run):
        delay_seconds = statistics.median(previous_run.sort_waits()) / 2
        results = [(case, *benchmark.run_case(case, queries, delay_seconds)) for case in batch]
        healthy_runs = [previous_run, previous_run := benchmark.run_queries(queries)]
        for case, run, roles in results:
            if not run.hashes == healthy_runs[0].hashes == healthy_runs[1].hashes:
                raise SystemExit(f"a result under {case} differs from the healthy one")
            ranks = {name: rank for rank, name in enumerate(sorted(queries, key=run.get_wait_seconds))}
            waits = [
                {
                    "role": role,
                    "strategy": queries[name]["strategy"],
                    "seconds": run.get_wait_seconds(name),
                    "reading_ratio": run.get_reading_count(name) / previous_run.get_reading_count(name),
                    "healthy_seconds": [healthy.sort_waits()[ranks[name]] for healthy in healthy_runs],
                }
                for name, role in roles.items()
            ]
            cpu_ratio = run.cpu_seconds / statistics.mean(healthy_run.cpu_seconds for healthy_run in healthy_runs)
            harness.print_measurement("recovery", case=case, redone_share=round(cpu_ratio - 1, 3), waits=waits)


def print_summary(paths: list[Path]) -> None:
    """Print, per role and fault, the median and worst wait over the healthy one, and the waits within the target."""
    waits: dict[tuple[str, str], list[JsonObject]] = defaultdict(list)
    for line in itertools.chain.from_iterable(path.read_text().splitlines() for path in paths):
        record = json.loads(line)
        for wait in record["waits"]:
            derived = {"healthy": statistics.mean(wait["healthy_seconds"]), "redone_share": record["redone_share"]}
            waits[wait["role"], record["case"].split(":")[0]].append(wait | derived)
    print(f"| Role | Fault | {' | '.join(STRATEGIES)} | Within target | Redone |\n{'|---' * 8}|")
    for (role, kind), group in sorted(waits.items()):
        cells = [role, kind]
        for strategy in STRATEGIES:
            ratios = [wait["seconds"] / wait["healthy"] for wait in group if wait["strategy"] == strategy]
            cells.append(f"{statistics.median(ratios):.2f} / {max(ratios):.2f}" if ratios else "")
        cells.append(f"{sum(wait['seconds'] <= 1.15 * wait['healthy'] + 3 for wait in group)} of {len(group)}")
        cells.append(f"{statistics.median(wait['redone_share'] for wait in group):.1%}")
        print(f"| {' | '.join(cells)} |")
    print("\nReadings scanned again by queries that lost a compute node but not their driver, median:")
    for strategy in STRATEGIES:
        compute_waits = (wait for kind in FAULT_KINDS for wait in waits["compute", kind])
        if ratios := [wait["reading_ratio"] for wait in compute_waits if wait["strategy"] == strategy]:
            print(f"  {strategy}: {statistics.median(ratios) - 1:.1%}")
    healthy_seconds = sorted(wait["healthy"] for group in waits.values() for wait in group)
    print(f"\nHealthy waits: {healthy_seconds[0]:.1f} to {healthy_seconds[-1]:.1f} s")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--cases", nargs="+", choices=CASES, default=CASES, metavar="KIND:VICTIM")
    parser.add_argument("--compute", type=int, default=8, help="compute nodes, and so cores")
    parser.add_argument("--tiles", type=int, default=288, help="synthetic tiles of 512 x 512 readings")
    parser.add_argument("--seconds", type=float, default=30, help="the lower quartile of the healthy waits")
    parser.add_argument("--cases-per-healthy-run", type=int, default=3)
    parser.add_argument("--logs", type=Path, help="a new directory that keeps the nodes' logs")
    parser.add_argument("--summarize", type=Path, nargs="+", metavar="FILE")
    arguments = parser.parse_args()
    if arguments.summarize:
        print_summary(arguments.summarize)
        return
    select_distribution()
    enter_namespaces()
    directory = (arguments.logs or Path(tempfile.mkdtemp(prefix="kelvin-recovery-"))).absolute()
    benchmark = Benchmark(directory, arguments.compute, arguments.tiles)
    run_cases(benchmark, arguments.cases, arguments.seconds, arguments.cases_per_healthy_run)


if __name__ == "__main__":
    main()
