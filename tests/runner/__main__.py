"""Runs tests and checks in one queue. The exit status is 0 if a test passed and none failed."""

import argparse
import json
import os
import signal
import sys
from collections import Counter

import psutil

from runner.jobs import DURATIONS_FILE, OUTPUT_DIRECTORY, Job, discover_jobs, get_output_directory, select_jobs
from runner.results import Outcome, Result
from runner.scheduler import Scheduler

_DEFAULT_PATTERNS = ["java", "python", "workloads"]
_USABLE_MEMORY_SHARE = 0.85
_SUMMARY_LINE_COUNT = 5


def list_cores() -> list[int]:
    return sorted(os.sched_getaffinity(0)) if sys.platform == "linux" else list(range(os.cpu_count() or 1))


def write_durations(jobs: list[Job], measured_durations: dict[str, int]) -> None:
    """Write the checked-in durations of jobs, updated with measured_durations, to the output directory."""
    durations = json.loads(DURATIONS_FILE.read_text()) | measured_durations
    durations = {job.name: durations[job.name] for job in jobs if job.name in durations}
    OUTPUT_DIRECTORY.mkdir(parents=True, exist_ok=True)
    (OUTPUT_DIRECTORY / DURATIONS_FILE.name).write_text(json.dumps(durations, indent=2, sort_keys=True) + "\n")


def print_log_end(job_name: str) -> None:
    """Repeat the cause of a script's failure, since a CI service may keep only the end of the output."""
    log_file = get_output_directory(job_name) / "output.log"
    if os.path.isfile(log_file):  # false for the name of a test, which can be too long for a path
        for line in log_file.read_text(errors="replace").splitlines()[-_SUMMARY_LINE_COUNT:]:
            print(f"  | {line if len(line) <= 300 else f'{line[:150]} ... {line[-150:]}'}")


def print_summary(results: list[Result]) -> bool:
    """Print every result but the passes, and the counts. Return whether the run has passed."""
    print()
    for outcome in (Outcome.EXPECTED_FAILURE, Outcome.SKIPPED, Outcome.FAILED):
        for result in (result for result in results if result.outcome is outcome):
            first_line = result.message.strip().partition("\n")[0]
            print(f"{outcome.value}: {result.test_name}: {first_line[:200]}")
            if outcome is Outcome.FAILED:
                print_log_end(result.test_name)
    counts = Counter(result.outcome for result in results)
    skipped_count = counts[Outcome.SKIPPED] + counts[Outcome.EXPECTED_FAILURE]
    print(f"{counts[Outcome.PASSED]} passed, {counts[Outcome.FAILED]} failed, {skipped_count} skipped")
    return counts[Outcome.PASSED] > 0 and not counts[Outcome.FAILED]


def main() -> int:
    parser = argparse.ArgumentParser("./kelvin test", description=__doc__)
    parser.add_argument(
        "patterns",
        nargs="*",
        default=_DEFAULT_PATTERNS,
        metavar="JOB",
        help=f"a job, a group of jobs, a glob pattern, or `all` (default: {' '.join(_DEFAULT_PATTERNS)})",
    )
    parser.add_argument("--list", action="store_true", help="print the jobs instead of running them")
    arguments = parser.parse_args()
    all_jobs = discover_jobs()
    try:
        jobs = select_jobs(all_jobs, arguments.patterns)
    except ValueError as error:
        parser.error(f"{error}; `./kelvin test --list all` prints the jobs")
    if arguments.list:
        for job in jobs:
            print(f"{job.name}: {job.core_count} cores, {job.memory_gib} GiB, {job.estimated_seconds} s")
        return 0
    # SystemExit makes the scheduler kill the running jobs.
    for number in (signal.SIGTERM, signal.SIGHUP):
        signal.signal(number, lambda number, _: sys.exit(128 + number))
    cores, memory_gib = list_cores(), _USABLE_MEMORY_SHARE * psutil.virtual_memory().total / 2**30
    print(f"{len(jobs)} jobs on {len(cores)} cores and {memory_gib:.0f} GiB; logs in {OUTPUT_DIRECTORY}", flush=True)
    scheduler = Scheduler(cores, memory_gib)
    scheduler.run_jobs(jobs)
    write_durations(all_jobs, scheduler.durations)
    return 0 if print_summary([result for results in scheduler.results.values() for result in results]) else 1


if __name__ == "__main__":
    sys.exit(main())
