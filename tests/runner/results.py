"""Turns a job's exit status and JUnit XML reports into test results, and applies skips.toml."""

import enum
import os
import tomllib
from dataclasses import dataclass
from fnmatch import fnmatchcase
from pathlib import Path
from xml.etree import ElementTree

from runner.jobs import REPOSITORY, Job, get_output_directory

_SKIPS_FILE = Path(__file__).with_name("skips.toml")
_JAVA_EXPECTED_FAILURE_TYPE = "KnownBugs$ExpectedFailure"


class Outcome(enum.Enum):
    PASSED = "passed"
    FAILED = "FAILED"
    SKIPPED = "skipped"
    EXPECTED_FAILURE = "expected failure"


@dataclass(frozen=True)
class Result:
    test_name: str
    outcome: Outcome
    message: str = ""


def classify_skip(test_name: str, reason: str) -> Result:
    """Return a skip if an entry of skips.toml permits it on this machine, and otherwise a failure."""
    for entry in tomllib.loads(_SKIPS_FILE.read_text())["skips"]:
        if any(fnmatchcase(test_name, pattern) for pattern in entry["tests"]):
            path = entry.get("absent_path")
            if not (REPOSITORY / path).exists() if path else "CI" not in os.environ:
                return Result(test_name, Outcome.SKIPPED, reason)
    return Result(test_name, Outcome.FAILED, f"tests/runner/skips.toml does not permit this skip: {reason}")


def read_results(job: Job, error: str | None) -> list[Result]:
    """Return the results of an ended job. error describes its exit status or timeout, and is None on success."""
    results = []
    if job.has_reports:
        try:
            for path in sorted(get_output_directory(job.name).glob("TEST-*.xml")):
                results += map(_read_test_case, ElementTree.parse(path).iter("testcase"))
        except ElementTree.ParseError as parse_error:
            error = error or f"the report {path} is invalid: {parse_error}"
        if not results:
            error = error or "the job ran no test"
    elif not error:
        results.append(Result(job.name, Outcome.PASSED))
    if error and not any(result.outcome is Outcome.FAILED for result in results):
        results.append(Result(job.name, Outcome.FAILED, error))
    return results


def _read_test_case(test_case: ElementTree.Element) -> Result:
    name = f"{test_case.get('classname')}.{test_case.get('name')}"
    for element in test_case:
        if element.tag in ("failure", "error"):
            return Result(name, Outcome.FAILED, element.text or element.get("message", ""))
    if (skip := test_case.find("skipped")) is None:
        return Result(name, Outcome.PASSED)
    reason = skip.get("message") or (skip.text or "").partition("\n")[0]
    if skip.get("type") == "pytest.xfail" or skip.get("type", "").endswith(_JAVA_EXPECTED_FAILURE_TYPE):
        return Result(name, Outcome.EXPECTED_FAILURE, reason)
    return classify_skip(name, reason)
