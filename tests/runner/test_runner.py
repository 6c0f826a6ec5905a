"""The queue must be able to fail, and must leave no process behind."""

import itertools
import json
import os
import sys
from collections.abc import Sequence
from dataclasses import replace
from pathlib import Path

import psutil
import pytest

from runner import jobs
from runner.__main__ import print_summary
from runner.jobs import REPOSITORY, Job, create_pytest_job, discover_jobs, select_jobs
from runner.processes import JobProcess
from runner.results import Outcome, Result, classify_skip
from runner.scheduler import Scheduler

CORES = sorted(os.sched_getaffinity(0))


@pytest.fixture(autouse=True)
def redirect_outputs(tmp_path: Path, monkeypatch: pytest.MonkeyPatch) -> None:
    monkeypatch.setattr(jobs, "OUTPUT_DIRECTORY", tmp_path / "output")
    monkeypatch.setattr("tempfile.tempdir", str(tmp_path))


def run_jobs(*job_list: Job, memory_gib: int = 8, min_timeout_seconds: float = 300) -> dict[str, list[Result]]:
    scheduler = Scheduler(CORES, memory_gib, min_timeout_seconds)
    scheduler.run_jobs(job_list)
    return scheduler.results


def get_outcomes(results: list[Result]) -> list[Outcome]:
    return [result.outcome for result in results]


XFAIL = "@pytest.mark.xfail(raises=KeyError, reason='bug')\n"
PYTEST_CASES = {
    "pass": ("def test(): pass", Outcome.PASSED),
    "failure": ("def test(): assert False", Outcome.FAILED),
    "expected_failure": (XFAIL + "def test(): raise KeyError", Outcome.EXPECTED_FAILURE),
    "unexpected_pass": (XFAIL + "def test(): pass", Outcome.FAILED),
    "other_exception": (XFAIL + "def test(): raise OSError", Outcome.FAILED),
    "set_up_error": ("@pytest.fixture\ndef data(): raise KeyError\n" + XFAIL + "def test(data): pass", Outcome.FAILED),
    "marker_without_raises": ("@pytest.mark.xfail\ndef test(): raise KeyError", Outcome.FAILED),
    "imperative_xfail": ("def test(): pytest.xfail('bug')", Outcome.FAILED),
    "unlisted_skip": ("def test(): pytest.skip('no tool')", Outcome.FAILED),
    "no_test": ("", Outcome.FAILED),
    "import_error": ("import absent_module", Outcome.FAILED),
    "crash": ("def test(): __import__('os')._exit(0)", Outcome.FAILED),
}


@pytest.mark.parametrize(("source", "expected"), PYTEST_CASES.values(), ids=PYTEST_CASES)
def test_pytest_outcome(source: str, expected: Outcome, tmp_path: Path) -> None:
    path = tmp_path / "test_case.py"
    path.write_text(f"import pytest\n{source}\n")
    assert get_outcomes(run_jobs(create_pytest_job("case", path))["case"]) == [expected]


@pytest.mark.parametrize(
    ("exception_type", "expected"),
    [
        ("io.kelvin.fakes.KnownBugs$ExpectedFailure", Outcome.EXPECTED_FAILURE),
        ("org.opentest4j.TestAbortedException", Outcome.FAILED),
    ],
)
def test_java_skip_is_expected_only_from_known_bugs(exception_type: str, expected: Outcome) -> None:
    report = f"<testsuite><testcase><skipped type='{exception_type}'>XFAIL K1</skipped></testcase></testsuite>"
    command = ["sh", "-c", 'echo "$0" >"$JOB_OUTPUT/TEST-case.xml"', report]
    assert get_outcomes(run_jobs(Job(name="java", command=command, has_reports=True))["java"]) == [expected]


def test_listed_skip_fails_where_its_input_or_tool_must_exist(tmp_path: Path, monkeypatch: pytest.MonkeyPatch) -> None:
    monkeypatch.setattr("runner.results.REPOSITORY", tmp_path / "repository")
    (tmp_path / "repository").mkdir()
    monkeypatch.delenv("CI", raising=False)
    test_names = ("samples/real_files", "io.kelvin.export.ExternalToolsTest.readsResult")
    assert {classify_skip(name, "absent").outcome for name in test_names} == {Outcome.SKIPPED}
    (tmp_path / "shared/real-files").mkdir(parents=True)
    monkeypatch.setenv("CI", "true")
    assert {classify_skip(name, "absent").outcome for name in test_names} == {Outcome.FAILED}


def test_absent_input_and_failed_dependency_do_not_pass() -> None:
    results = run_jobs(
        Job(name="build", command=["false"]),
        Job(name="dependent", command=["true"], dependency="build"),
        Job(name="without_input", command=["true"], required_path="absent"),
    )
    assert [get_outcomes(job_results) for job_results in results.values()] == [[Outcome.FAILED]] * 3


def test_summary_has_the_cause_of_a_failed_script(capsys: pytest.CaptureFixture[str]) -> None:
    results = run_jobs(Job(name="script", command=["sh", "-c", "echo the cause; exit 1"]))["script"]
    capsys.readouterr()
    assert not print_summary(results)
    assert "  | the cause\n0 passed, 1 failed" in capsys.readouterr().out


def test_timeout_kills_the_job_and_its_daemons(tmp_path: Path) -> None:
    command = ["sh", "-c", '(setsid sleep 600 & echo $! >"$0"); exec sleep 600', str(tmp_path / "pid")]
    [result] = run_jobs(Job(name="hung", command=command, estimated_seconds=0), min_timeout_seconds=5)["hung"]
    assert (result.outcome, result.message) == (Outcome.FAILED, "the job exceeded its timeout of 5 s")
    process_id = int((tmp_path / "pid").read_text())
    assert not psutil.pid_exists(process_id) or psutil.Process(process_id).status() == psutil.STATUS_ZOMBIE


@pytest.mark.parametrize("resources", [{"core_count": 1000}, {"memory_gib": 1000}])
def test_oversized_jobs_run_alone_and_longest_first(resources: dict[str, int], tmp_path: Path) -> None:
    log_file = tmp_path / "order"
    script = 'echo "$1" >>"$0"; sleep 0.3; echo "$1" >>"$0"'
    run_jobs(
        *(
            Job(name=name, command=["sh", "-c", script, str(log_file), name], estimated_seconds=int(name), **resources)
            for name in ("1", "3", "2")
        )
    )
    assert log_file.read_text().split() == ["3", "3", "2", "2", "1", "1"]


def test_jobs_get_distinct_cores() -> None:
    command = [sys.executable, "-c", "import os; print(list(os.sched_getaffinity(0)))"]
    run_jobs(*(Job(name=str(core), command=command) for core in CORES), memory_gib=len(CORES))
    logs = [(jobs.get_output_directory(str(core)) / "output.log").read_text() for core in CORES]
    assert sorted(map(json.loads, logs)) == [[core] for core in CORES]


@pytest.mark.parametrize(("core_pools", "expected_count"), [("aaa", 2), ("ab", 1)])
def test_at_most_two_jobs_of_one_pool_share_a_core(core_pools: str, expected_count: int, tmp_path: Path) -> None:
    log_file = tmp_path / "events"
    command = ["sh", "-c", 'echo 1 >>"$0"; sleep 3; echo -1 >>"$0"', str(log_file)]
    job = Job(name="", command=command, core_count=len(CORES), core_share=0.5)
    run_jobs(*(replace(job, name=str(index), core_pool=pool) for index, pool in enumerate(core_pools)))
    assert max(itertools.accumulate(map(int, log_file.read_text().split()))) == expected_count


@pytest.mark.parametrize(("core_count", "expected_order"), [(4, "acb"), (5, "abc")])
def test_only_a_narrow_job_is_passed(core_count: int, expected_order: str, monkeypatch: pytest.MonkeyPatch) -> None:
    started_names = []

    def start_process(job: Job, cores: Sequence[int], timeout_seconds: float) -> JobProcess:
        started_names.append(job.name)
        process = JobProcess(job, CORES, timeout_seconds)
        process.cores = cores
        return process

    monkeypatch.setattr("runner.scheduler.JobProcess", start_process)
    core_counts = {"a": 2, "b": core_count, "c": 1}
    job_list = [Job(name=name, command=["true"], core_count=count) for name, count in core_counts.items()]
    Scheduler(range(5), memory_gib=8).run_jobs(job_list)
    assert "".join(started_names) == expected_order


def test_every_java_test_class_is_in_one_job() -> None:
    options = [option for job in discover_jobs() for option in job.command if option.startswith("-Dtest=")]
    class_paths = [path for option in options for path in option.removeprefix("-Dtest=").split(",")]
    assert len(class_paths) == len(set(class_paths))
    for path in REPOSITORY.glob("modules/*/src/test/java/**/*.java"):
        if any(annotation in path.read_text() for annotation in ("@Test\n", "@ParameterizedTest", "@Property")):
            assert str(path).rpartition("/src/test/java/")[2] in class_paths or "abstract class" in path.read_text()


def test_selection_adds_dependencies_and_refuses_unknown_names() -> None:
    all_jobs = discover_jobs()
    assert [job.name for job in select_jobs(all_jobs, ["java/core"])] == ["build", "compile", "java/core"]
    with pytest.raises(ValueError, match="java/absent"):
        select_jobs(all_jobs, ["java/core", "java/absent"])


def test_summary_ends_with_the_counts(capsys: pytest.CaptureFixture[str]) -> None:
    assert not print_summary([Result("test", outcome) for outcome in Outcome])
    assert capsys.readouterr().out.splitlines()[-1] == "1 passed, 1 failed, 2 skipped"
    assert not print_summary([Result("test", Outcome.SKIPPED)])
