#!/usr/bin/env python3
"""Time the strategies against each other, and append one CSV row per run to --csv.

It starts a local cluster for each --compute-counts, or uses the one at --endpoint. The variants of a query run
alternately, and all must give the same values. strategy_report.py summarizes and plots the rows.
"""

import argparse
import contextlib
import csv
import itertools
import json
import os
import random
import re
import signal
import statistics
import threading
import time
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from harness import Cluster, JsonObject, QueryRun, hash_result, read_peak_memory_mib, start_cluster
from strategy_cases import (
    AGGREGATES,
    DATASETS,
    F1_ACCUMULATOR_BYTES,
    LARGEST_RESULT_BYTES,
    MB,
    Dataset,
    create_query,
    draw_held_out_datasets,
    draw_held_out_query,
    resize_grid,
)

STRATEGIES: dict[str, JsonObject] = {
    name: {"strategy": name} for name in ("auto", "replicated", "hybrid", "partitioned")
}
OPTIMIZATIONS = ("sparse_replicas", "equal_work_slices", "task_locality", "work_stealing", "combining")
SWEEP_CASES = [
    *itertools.product(("uniform", "hot", "scattered", "large_tiles"), (0.8, 12, 190), ("cheap",)),
    ("uniform", 0.8, "costly"),
    ("uniform", 190, "costly"),
    ("concentrated", 12, "cheap"),
]
PART_DATASETS = {
    "skew": ("uniform", "hot", "one_cell"),
    "textbook": ("uniform", "hot"),
    "memory": ("uniform",),
    "held_out": (),
    "sweep": ("uniform", "hot", "scattered", "large_tiles", "concentrated"),
}


class StrategyStudy:
    def __init__(self, cluster: Cluster, options: argparse.Namespace) -> None:
        self.cluster, self.options = cluster, options
        self.nodes = cluster.list_nodes()
        self.compute_nodes = [node for node in self.nodes if node["role"] == "compute" and node["state"] == "live"]
        # A comparison has at most 6 variants, whose results are checked once all have run.
        self.output_directories = itertools.cycle(options.work_directory / f"output-{i}" for i in range(6))

    def generate_datasets(self, datasets: dict[str, Dataset]) -> None:
        existing = self.cluster.run_command("dataset", "list")
        for name in sorted(name for name in datasets if f'"{name}"' not in existing):
            self.cluster.run_command("generate", name, *datasets[name].get_arguments(self.options.tile_count))

    def explain_query(self, query: JsonObject) -> JsonObject:
        path = self.options.work_directory / "explain.json"
        path.write_text(json.dumps(query))
        return dict(json.loads(self.cluster.run_command("explain", path)))

    def size_query(self, query: JsonObject, byte_count: float, key: str = "accumulator_bytes") -> JsonObject:
        return resize_grid(query, byte_count, lambda sized: self.explain_query(sized)[key])

    def run_query(self, query: JsonObject) -> QueryRun:
        return self.cluster.run_queries({"query": query}, next(self.output_directories))[1][0]

    def warm_up(self) -> None:
        """Let the JIT compile every path, and the cost model see some queries."""
        queries = [
            self.size_query(create_query(dataset, cost), megabytes * MB)
            for dataset, megabytes, cost in (("uniform", 30, "cheap"), ("hot", 3, "cheap"), ("hot", 60, "costly"))
        ]
        for _, query, strategy in itertools.product(
            range(self.options.warmup_count), queries, ("partitioned", "replicated", "auto")
        ):
            self.run_query(query | {"strategy": strategy})

    def compare_variants(self, part: str, case: str, queries: dict[str, JsonObject]) -> None:
        """Run the queries in turn, check each against the first of its dataset, and record them."""
        expected_hashes: dict[str, str] = {}
        for repeat in range(self.options.repeat_count):
            variants = list(itertools.islice(itertools.cycle(queries), repeat, repeat + len(queries)))
            runs = [self.run_query(queries[variant]) for variant in variants]
            with ThreadPoolExecutor() as pool:
                digests = list(pool.map(hash_result, [run.output for run in runs]))
            for variant, run, digest in zip(variants, runs, digests, strict=True):
                key = json.dumps([queries[variant]["dataset"], queries[variant].get("where")])
                if expected_hashes.setdefault(key, digest) != digest:
                    raise RuntimeError(f"{case}: {variant} gave other values than the first run")
                self.record_run(part, case, variant, run)

    def compare_strategies(self, part: str, case: str, query: JsonObject, variants: dict[str, JsonObject]) -> None:
        # The first run pays for compiling the query's code, and its prediction precedes every observation of it.
        self.record_run(part, case, "first", self.run_query(query))
        self.compare_variants(part, case, {name: query | keys for name, keys in variants.items()})

    def record_run(self, part: str, case: str, variant: str, run: QueryRun) -> None:
        stats = run.reply["stats"]
        node_count = len(self.compute_nodes)

        def get_busiest_ratio(key: str) -> float:
            values = [node[key] for node in stats["nodes"]]
            return round(max(values) / statistics.mean(values), 2) if any(values) else 0

        is_local = part == "memory" and self.options.endpoint is None
        row = {
            "setup": f"{self.options.label}-{node_count}",
            "part": part,
            "case": case,
            "variant": variant,
            "strategy": run.reply["strategy"],
            "node_count": len(stats["nodes"]),
            "pass_count": stats["pass_count"],
            "wait_millis": round(run.reply["client"]["wait_millis"]),
            "actual_millis": round(1000 * stats["actual_seconds"]),
            "predicted_millis": round(1000 * stats["predicted_seconds"]),
            "read_mb": round(stats["bytes_read"] / MB),
            "shuffled_mb": round(stats["bytes_shuffled"] / MB),
            "merged_mb": round(stats["bytes_merged"] / MB),
            "peak_accumulator_mb": round(stats["peak_memory_bytes"] / MB, 1),
            "busiest_readings": get_busiest_ratio("reading_count"),
            "busiest_cpu": get_busiest_ratio("busy_seconds"),
            "busiest_received": get_busiest_ratio("received_bytes"),
            "lost_node_count": stats["lost_node_count"],
            "peak_resident_mib": read_peak_memory_mib(self.compute_nodes)["compute"] if is_local else "",
        }
        with self.options.csv.open("a", newline="") as file:
            writer = csv.DictWriter(file, row, lineterminator="\n")
            if file.tell() == 0:
                writer.writeheader()
            writer.writerow(row)
        print(*row.values(), flush=True)

    def is_selected(self, case: str) -> bool:
        return re.fullmatch(self.options.cases, case) is not None

    def run_sweep(self) -> None:
        variants = STRATEGIES | {"hybrid_2": {"strategy": "hybrid", "group_count": 2}}
        for dataset, megabytes, cost in SWEEP_CASES:
            if self.is_selected(case := f"{dataset} {megabytes} {cost}"):
                query = self.size_query(create_query(dataset, cost), megabytes * MB)
                self.compare_strategies("sweep", case, query, variants)

    def run_held_out(self) -> None:
        datasets = draw_held_out_datasets(self.options.seed)
        self.generate_datasets(datasets)
        generator = random.Random(self.options.seed)
        for index in range(self.options.held_out_count):
            query = self.size_query(*draw_held_out_query(generator, datasets))
            self.compare_strategies("held_out", f"{self.options.seed}.{index}", query, STRATEGIES)

    def run_textbook(self) -> None:
        """Run the textbook forms, then each with one remedy, and with all."""
        f1_remedies = ["sparse_replicas", "task_locality", "sparse_replicas+task_locality"]
        for case, dataset, byte_count, strategy, remedies in (
            ("f1", "uniform", F1_ACCUMULATOR_BYTES, "replicated", f1_remedies),
            ("f2", "hot", 12 * MB, "partitioned", list(OPTIMIZATIONS[1:])),
        ):
            if not self.is_selected(case):
                continue
            query = self.size_query(create_query(dataset), byte_count) | {"strategy": strategy}
            queries = {
                enabled: query | {"disabled_optimizations": [o for o in OPTIMIZATIONS if o not in enabled]}
                for enabled in ("textbook", *remedies)
            }
            self.compare_variants("textbook", case, queries | {"all": query})

    def run_skew(self) -> None:
        for cost in filter(self.is_selected, AGGREGATES):
            self.compare_skews(cost)

    def compare_skews(self, cost: str) -> None:
        queries = {name: self.size_query(create_query(name, cost), 12 * MB) for name in PART_DATASETS["skew"]}
        # The planner cannot see that the southern three quarters of the tasks have no work.
        queries["selective"] = queries["uniform"] | {"where": "lat > 20"}
        self.compare_variants("skew", cost, queries)
        if self.options.endpoint is None and self.is_selected(f"{cost} slow_node"):
            with throttle_process(self.compute_nodes[0]["pid"]):
                replicated = queries["uniform"] | {"strategy": "replicated"}
                static = replicated | {"disabled_optimizations": ["work_stealing"]}
                self.compare_variants("skew", f"{cost} slow_node", {"auto": queries["uniform"], "no_stealing": static})

    def run_memory(self) -> None:
        largest = self.size_query(create_query("uniform"), LARGEST_RESULT_BYTES, "result_bytes")
        runs = {name: self.run_query(largest | STRATEGIES[name]) for name in self.get_feasible_names(largest)}
        self.record_equal_runs("largest", runs)
        query = self.size_query(create_query("uniform"), F1_ACCUMULATOR_BYTES)
        runs = {"alone": self.run_query(query | STRATEGIES["partitioned"])}
        dozen = {f"concurrent_{index}": query for index in range(12)}
        for run in self.cluster.run_queries(dozen, next(self.output_directories))[1]:
            runs[run.name] = run
        self.record_equal_runs("dozen", runs)

    def get_feasible_names(self, query: JsonObject) -> list[str]:
        """Return auto, and partitioned unless it would be refused."""
        candidates = self.explain_query(query)["candidates"]
        is_refused = any(c["strategy"] == "partitioned" and "infeasible_reason" in c for c in candidates)
        return ["auto"] if is_refused else ["auto", "partitioned"]

    def record_equal_runs(self, case: str, runs: dict[str, QueryRun]) -> None:
        with ThreadPoolExecutor(4) as pool:
            if len(set(pool.map(hash_result, [run.output for run in runs.values()]))) > 1:
                raise RuntimeError(f"{case}: the results of {list(runs)} differ")
        for variant, run in runs.items():
            self.record_run("memory", case, variant, run)

    def run_parts(self) -> None:
        names = {"uniform", "hot"}.union(*(PART_DATASETS[part] for part in self.options.parts))
        self.generate_datasets({name: DATASETS[name] for name in names})
        self.warm_up()
        for part in self.options.parts:
            getattr(self, f"run_{part}")()


@contextlib.contextmanager
def throttle_process(pid: int) -> Iterator[None]:
    """Let the process run for only 5 ms of every 25."""
    is_done = threading.Event()

    def pause_repeatedly() -> None:
        while not is_done.wait(0.005):
            os.kill(pid, signal.SIGSTOP)
            time.sleep(0.02)
            os.kill(pid, signal.SIGCONT)

    with ThreadPoolExecutor(1) as pool:
        pausing = pool.submit(pause_repeatedly)
        try:
            yield
        finally:
            is_done.set()
            pausing.result()


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("work_directory", type=Path, help="keeps a local cluster's data for later runs")
    parser.add_argument("--csv", type=Path, default=Path("strategy_study.csv"))
    parser.add_argument("--parts", nargs="*", choices=PART_DATASETS, default=list(PART_DATASETS))
    parser.add_argument("--compute-counts", type=int, nargs="+", default=[8, 16, 200])
    parser.add_argument("--storage-count", type=int, default=8)
    parser.add_argument("--endpoint", help="a running cluster with compute nodes of 256MiB; needs KELVIN_TOKEN")
    parser.add_argument("--label", default="local", help="names the hardware in the CSV")
    parser.add_argument("--tile-count", type=int, default=1024, help="512 x 512 readings each, per dataset")
    parser.add_argument("--warmup-count", type=int, default=2, help="rounds of 9 untimed queries")
    parser.add_argument("--repeat-count", type=int, default=3)
    parser.add_argument("--cases", default=".*", help="a regular expression for the cases of sweep, skew and textbook")
    parser.add_argument("--held-out-count", type=int, default=16)
    parser.add_argument("--seed", type=int, default=1, help="of the held-out datasets and queries")
    options = parser.parse_args()
    options.work_directory.mkdir(parents=True, exist_ok=True)
    directory = options.work_directory / "cluster"
    if options.endpoint:
        StrategyStudy(Cluster(directory, options.endpoint), options).run_parts()
        return
    for compute_count in options.compute_counts:
        with start_cluster(directory, options.storage_count, compute_count, "256MiB") as cluster:
            StrategyStudy(cluster, options).run_parts()


if __name__ == "__main__":
    main()
