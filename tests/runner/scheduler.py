"""Runs jobs longest first, each on reserved cores and memory."""

import shutil
import textwrap
import time
from collections.abc import Sequence

from runner.jobs import REPOSITORY, Job
from runner.processes import JobProcess, list_environments
from runner.results import Outcome, Result, classify_skip, read_results

_POLL_INTERVAL_SECONDS = 0.1
_SAMPLE_INTERVAL_SECONDS = 2
_TIMEOUT_FACTOR = 4
_MAX_NARROW_CORE_COUNT = 4
_MAX_PRINTED_FAILURES = 10
_MAX_MESSAGE_CHARACTERS = 4000
_MAX_LOG_LINES = 60


class Scheduler:
    """A job that needs more than the machine has runs alone."""

    def __init__(self, cores: Sequence[int], memory_gib: float, min_timeout_seconds: float = 600) -> None:
        self.results: dict[str, list[Result]] = {}
        """By job name."""
        self.durations: dict[str, int] = {}
        """The seconds of each job that passed."""
        self._cores = cores
        self._memory_gib = memory_gib
        self._min_timeout_seconds = min_timeout_seconds
        self._processes: list[JobProcess] = []
        self._start_time = time.monotonic()

    def run_jobs(self, jobs: Sequence[Job]) -> None:
        queue = sorted(jobs, key=lambda job: _estimate_chain_seconds(job, jobs), reverse=True)
        sample_time = time.monotonic()
        try:
            while queue or self._processes:
                self._start_jobs(queue)
                time.sleep(_POLL_INTERVAL_SECONDS)
                if time.monotonic() > sample_time + _SAMPLE_INTERVAL_SECONDS:
                    sample_time, environments = time.monotonic(), list_environments()
                    for process in self._processes:
                        process.sample_usage(environments)
                self._finish_jobs()
        finally:
            for process in self._processes:
                process.kill_processes()
                shutil.rmtree(process.temporary_directory, ignore_errors=True)

    def has_failed(self, job_name: str) -> bool:
        return any(result.outcome is Outcome.FAILED for result in self.results[job_name])

    def _start_jobs(self, queue: list[Job]) -> None:
        """Start jobs in order if they fit. No job passes a wide one, which would otherwise start last."""
        for job in [job for job in queue if not job.dependency or job.dependency in self.results]:
            if job.dependency and self.has_failed(job.dependency):
                self.results[job.name] = [Result(job.name, Outcome.FAILED, f"the job {job.dependency} failed")]
            elif job.required_path and not (REPOSITORY / job.required_path).exists():
                self._record_results(job, [classify_skip(job.name, f"{job.required_path} does not exist")], "not run")
            elif cores := self._find_free_cores(job):
                scaled_seconds = job.estimated_seconds * job.core_count / len(cores)
                timeout_seconds = self._min_timeout_seconds + _TIMEOUT_FACTOR * scaled_seconds
                self._processes.append(JobProcess(job, cores, timeout_seconds))
            elif job.core_count * job.core_share > _MAX_NARROW_CORE_COUNT:
                return
            else:
                continue
            queue.remove(job)

    def _find_free_cores(self, job: Job) -> Sequence[int]:
        """Return the cores for job, or none if it does not fit beside the running jobs."""
        reserved_shares = dict.fromkeys(self._cores, 0.0)
        for process in self._processes:
            for core in process.cores:
                reserved_shares[core] += process.job.core_share if process.job.core_pool == job.core_pool else 1
        free_cores = [core for core, share in reserved_shares.items() if share + job.core_share <= 1]
        # Partly reserved cores go first, so that whole ones remain for other jobs.
        free_cores.sort(key=reserved_shares.__getitem__, reverse=True)
        free_memory_gib = self._memory_gib - sum(process.job.memory_gib for process in self._processes)
        if self._processes and (len(free_cores) < job.core_count or free_memory_gib < job.memory_gib):
            return []
        return free_cores[: job.core_count]

    def _finish_jobs(self) -> None:
        for process in list(self._processes):
            status, seconds = process.get_exit_status(), process.elapsed_seconds
            if status is not None:
                error = f"the exit status is {status}" if status else None
            elif seconds > process.timeout_seconds:
                error = f"the job exceeded its timeout of {process.timeout_seconds:.0f} s"
            else:
                continue
            process.kill_processes()
            self._processes.remove(process)
            usage = f"{seconds:.0f} s on {len(process.cores)} cores, {process.cpu_seconds:.0f} s of CPU"
            usage += f", {process.peak_memory_bytes / 2**30:.1f} GiB"
            self._record_results(process.job, read_results(process.job, error), usage)
            if self.has_failed(process.job.name):
                _print_log(process)
            else:
                self.durations[process.job.name] = round(seconds)
                shutil.rmtree(process.temporary_directory, ignore_errors=True)

    def _record_results(self, job: Job, results: list[Result], usage: str) -> None:
        self.results[job.name] = results
        outcomes = {result.outcome for result in results}
        outcome = next((item for item in (Outcome.FAILED, Outcome.PASSED) if item in outcomes), results[0].outcome)
        print(f"[{time.monotonic() - self._start_time:4.0f} s] {outcome.value}: {job.name} ({usage})", flush=True)
        failures = [result for result in results if result.outcome is Outcome.FAILED]
        for failure in failures[:_MAX_PRINTED_FAILURES]:
            message = textwrap.indent(failure.message[:_MAX_MESSAGE_CHARACTERS], "    ")
            print(f"  {failure.test_name}\n{message}", flush=True)


def _estimate_chain_seconds(job: Job, jobs: Sequence[Job]) -> float:
    """Return the duration of job and of the longest chain of jobs that wait for it."""
    dependent_seconds = [_estimate_chain_seconds(other, jobs) for other in jobs if other.dependency == job.name]
    return job.estimated_seconds + max(dependent_seconds, default=0)


def _print_log(process: JobProcess) -> None:
    lines = process.log_file.read_text(errors="replace").splitlines()[-_MAX_LOG_LINES:]
    print(f"  The end of {process.log_file}; the temporary files stay in {process.temporary_directory}:")
    print(*(f"  | {line[:_MAX_MESSAGE_CHARACTERS]}" for line in lines), sep="\n", flush=True)
