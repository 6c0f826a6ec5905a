"""The command line of the fault harness. The exit status is 1 if a history has a violation."""

import argparse
import importlib
import json
import os
import subprocess
import sys
import time
import uuid
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from random import Random

from clusters.base import select_distribution
from clusters.network import enter_namespaces
from clusters.waiting import wait_until

from faults import load, model, reuse_load
from faults.checker import Checker
from faults.coverage import list_missing_mechanisms
from faults.history import History, get_time, read_history
from faults.injector import SHORT_DURATIONS_SECONDS, Injector
from faults.scenarios import SCENARIO_OPTIONS, SCENARIOS
from faults.session import OPERATION_TIMEOUT_SECONDS, Session, Target
from faults.testbed import Options, Testbed
from faults.tiles import create_tiles

_MAX_PRINTED_VIOLATIONS = 10
_STOP_FILE_NAME = "stop"


def import_scenario_modules() -> None:
    """Import each scenarios_TOPIC.py, which registers its scenarios."""
    for path in sorted(Path(__file__).parent.glob("scenarios_*.py")):
        importlib.import_module(f"faults.{path.stem}")


def create_parser() -> argparse.ArgumentParser:
    parser = argparse.ArgumentParser("tests/faults/run", description=__doc__)
    commands = parser.add_subparsers(dest="command", required=True)
    random_parser = commands.add_parser("random", help="run the load and random faults on a private cluster")
    reuse_parser = commands.add_parser("reuse", help="run repeated queries, random faults and a restore on one")
    scenario_parser = commands.add_parser("scenarios", help="run directed scenarios, each on a private cluster")
    load_parser = commands.add_parser("load", help="run the load on any cluster; the token is KELVIN_TOKEN")
    check_parser = commands.add_parser("check", help="check histories again")
    for command in (random_parser, reuse_parser, scenario_parser, load_parser):
        command.add_argument("--output", type=Path, required=True, help="a new directory for histories and logs")
    for command in (random_parser, reuse_parser, load_parser):
        command.add_argument("--seconds", type=float, default=60, help="the duration of the load")
        command.add_argument("--seed", type=int, default=1)
    for command in (random_parser, load_parser):
        command.add_argument("--dataset", choices=model.EXTRA_CONTENTS, default="default", help="the tiles to query")
    random_parser.add_argument("--replicas", type=int, choices=(2, 3), default=2, help="the replicas of a tile")
    random_parser.add_argument("--tls", action="store_true", help="use TLS for HTTP and between the nodes")
    random_parser.add_argument("--no-cache", action="store_true", help="disable the disk caches and the kept states")
    random_parser.add_argument("--no-compact", action="store_true", help="do not compact the dataset continuously")
    random_parser.add_argument("--defaults", action="store_true", help="use the default outage timeout and segments")
    random_parser.add_argument(
        "--default-periods", action="store_true", help="use the default snapshot retention and upload timeout"
    )
    random_parser.add_argument(
        "--fault-seconds", type=float, nargs="+", default=SHORT_DURATIONS_SECONDS, help="the fault durations to draw"
    )
    reuse_parser.add_argument("--memory", type=int, default=64, help="each compute node's, in MiB")
    reuse_parser.add_argument(
        "--defaults", action="store_true", help="use the default outage timeout, compaction and maintenance"
    )
    scenario_parser.add_argument("names", nargs="*", help=f"by default all of {', '.join(SCENARIOS)}")
    scenario_parser.add_argument("--jobs", type=int, default=1, help="scenarios at a time")
    scenario_parser.add_argument("--segments", action="store_true", help="compact the base tiles first")
    load_parser.add_argument("--endpoint", required=True, help="the coordinators' URLs, separated by commas")
    load_parser.add_argument("--clients", type=int, default=load.QUERY_CLIENT_COUNT, help="concurrent queries")
    load_parser.add_argument("--snapshot-retention", type=float, help="the cluster's, if it is shorter than the run")
    check_parser.add_argument("histories", type=Path, nargs="+")
    check_parser.add_argument(
        "--outage", action="append", default=[], metavar="START:END", help="Unix seconds of faults beyond the tolerance"
    )
    return parser


def check_histories(paths: list[Path], outages: list[str]) -> bool:
    """Print the violations and the total counts, and return whether there is no violation."""
    totals: dict[str, int | Counter[str]] = {}
    for path in paths:
        events = read_history(path)
        for start, end in (map(float, outage.split(":")) for outage in outages):
            events.append({"type": "fault", "kind": "outage", "start": start, "end": end, "is_tolerated": False})
        checker = Checker(events)
        violations = checker.find_violations()
        for violation in violations[:_MAX_PRINTED_VIOLATIONS]:
            print(f"{path}: VIOLATION of {violation.rule}: {violation.message}\n  {json.dumps(violation.event)[:1200]}")
        counts = checker.count_events() | {"violations": Counter(violation.rule for violation in violations)}
        totals = {name: totals[name] + count if totals else count for name, count in counts.items()}
    print(json.dumps(totals), flush=True)
    return not totals["violations"]


def wait_for_first_compaction(history: History) -> None:
    """Extend the load and the faults until a compaction has ended, so that the history has a swap under both."""
    if not wait_until(lambda: history.failure_count or history.success_counts["compaction"], OPERATION_TIMEOUT_SECONDS):
        history.record_failure("completeness", "no compaction has ended during the faults")


def check_coverage(testbed: Testbed, required_names: list[str]) -> None:
    events = read_history(testbed.cluster.directory / "history.jsonl")
    if missing_names := list_missing_mechanisms(events, required_names):
        testbed.history.record_failure("completeness", f"no fault has overlapped any of {missing_names}")


def run_random_faults(
    directory: Path, seconds: float, seed: int, dataset_name: str, options: Options, durations_seconds: list[float]
) -> None:
    testbed = Testbed(directory, options)
    load.ingest_extra_tiles(testbed.target, dataset_name)
    injector = Injector(testbed.cluster, testbed.history, seed, durations_seconds, options.uses_defaults)
    with load.run_load(testbed.target, seed, dataset_name=dataset_name), injector.inject_faults():
        wait_until(lambda: testbed.history.failure_count, seconds)
        if options.is_compacted:
            wait_for_first_compaction(testbed.history)
    testbed.record_final_state(injector.find_corrupt_files)
    check_coverage(testbed, ["swap"] * options.is_compacted + ["cache_hit"] * options.uses_cache)


def run_reuse_faults(directory: Path, seconds: float, seed: int, memory_bytes: int, uses_defaults: bool) -> None:
    """Run reuse_load under random faults, for half of seconds before a restore and half after it."""
    options = Options(
        memory_bytes=memory_bytes, workload="reuse", is_compacted=uses_defaults, uses_defaults=uses_defaults
    )
    testbed = Testbed(directory, options)
    for phase in (0, 1):
        injector = Injector(
            testbed.cluster, testbed.history, 2 * seed + phase, SHORT_DURATIONS_SECONDS, uses_maintenance=uses_defaults
        )
        with reuse_load.run_load(testbed.target, f"{seed}-{phase}"), injector.inject_faults():
            wait_until(lambda: testbed.history.failure_count, seconds / 2)
            if options.is_compacted:
                wait_for_first_compaction(testbed.history)
        if phase == 0:
            reuse_load.restore_older_catalog(testbed, injector)
    testbed.record_final_state(injector.find_corrupt_files)
    check_coverage(testbed, ["swap"] * options.is_compacted + ["cache_hit", "kept_state", "restore"])


def run_remote_load(arguments: argparse.Namespace) -> None:
    """Run the load until --seconds have passed, or the file `stop` appears in the output directory."""
    directory: Path = arguments.output
    target = Target(
        arguments.endpoint.split(","),
        os.environ["KELVIN_TOKEN"],
        f"faults-{uuid.uuid4().hex[:8]}",
        create_tiles(directory / "tiles"),
        History(directory / "history.jsonl"),
        directory,
    )
    session = Session(target, Random(arguments.seed))
    load.ingest_base_tiles(session, arguments.snapshot_retention)
    load.ingest_extra_tiles(target, arguments.dataset)
    print(f"the load starts at {get_time():.0f}, on the dataset {target.dataset}", flush=True)
    with load.run_load(target, arguments.seed, arguments.clients, arguments.dataset):
        wait_until((directory / _STOP_FILE_NAME).exists, arguments.seconds)
    load.record_final_state(session)


def run_scenario_process(directory: Path, name: str, uses_segments: bool) -> bool:
    start = time.monotonic()
    command = [sys.executable, "-m", "faults", "scenarios", name, "--output", str(directory / name)]
    command += ["--segments"] if uses_segments else []
    process = subprocess.run(command, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True)
    verdict = "passed" if process.returncode == 0 else f"FAILED\n{process.stdout}"
    print(f"{name} ({time.monotonic() - start:.0f} s): {verdict}", flush=True)
    return process.returncode == 0


def run_command(arguments: argparse.Namespace) -> bool:
    if arguments.command == "check":
        return check_histories(arguments.histories, arguments.outage)
    select_distribution()
    directory = arguments.output = arguments.output.absolute()
    if arguments.command == "scenarios" and len(arguments.names) != 1:
        with ThreadPoolExecutor(arguments.jobs) as executor:
            names = arguments.names or list(SCENARIOS)
            return all(
                list(executor.map(lambda name: run_scenario_process(directory, name, arguments.segments), names))
            )
    if arguments.command != "load":
        enter_namespaces()
    directory.mkdir(parents=True)
    if arguments.command == "load":
        run_remote_load(arguments)
    elif arguments.command == "reuse":
        run_reuse_faults(directory, arguments.seconds, arguments.seed, arguments.memory << 20, arguments.defaults)
    elif arguments.command == "random":
        options = Options(
            storage_count=arguments.replicas + 2,
            replica_count=arguments.replicas,
            uses_tls=arguments.tls,
            uses_cache=not arguments.no_cache,
            is_compacted=not arguments.no_compact,
            uses_defaults=arguments.defaults,
            uses_default_periods=arguments.default_periods,
        )
        run_random_faults(
            directory, arguments.seconds, arguments.seed, arguments.dataset, options, arguments.fault_seconds
        )
    else:
        options = SCENARIO_OPTIONS[arguments.names[0]]
        testbed = Testbed(directory, options.with_segments() if arguments.segments else options)
        SCENARIOS[arguments.names[0]](testbed)
        testbed.record_final_state()
    return check_histories([directory / "history.jsonl"], [])


if __name__ == "__main__":
    import_scenario_modules()
    sys.exit(0 if run_command(create_parser().parse_args()) else 1)
