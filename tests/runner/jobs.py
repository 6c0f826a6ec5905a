"""Discovers the jobs of the repository, and gives each its resources from jobs.toml and durations.json."""

import json
import sys
import tomllib
from collections.abc import Iterator, Sequence
from dataclasses import dataclass, replace
from fnmatch import fnmatchcase
from pathlib import Path
from typing import Any

REPOSITORY = Path(__file__).resolve().parents[2]
OUTPUT_DIRECTORY = REPOSITORY / "build/ci"
DURATIONS_FILE = Path(__file__).with_name("durations.json")

_JOBS_FILE = Path(__file__).with_name("jobs.toml")
_SUREFIRE_PATTERNS = ("Test*", "*Test", "*Tests", "*TestCase")
_PYTEST_PATTERNS = ("test_*.py", "*_test.py")


@dataclass(frozen=True, kw_only=True)
class Job:
    name: str
    command: Sequence[str]
    core_count: int = 1
    core_share: float = 1
    """The reserved fraction of each of the job's cores. It is below 1 for a job that mostly waits."""
    core_pool: str = ""
    """Only jobs of one pool share a core, so that a job with timeouts has no neighbour with many busy threads."""
    memory_gib: int = 1
    estimated_seconds: float = 60
    dependency: str = ""
    """The name of the job that must pass first, if any."""
    required_path: str | None = None
    """Relative to the repository. The job is skipped if it does not exist."""
    has_reports: bool = False
    """Whether the command writes JUnit XML to the job's output directory. If not, the job counts as one test."""
    needs_network: bool = False
    """Whether the command downloads libraries."""


def get_output_directory(job_name: str) -> Path:
    return OUTPUT_DIRECTORY / job_name.replace("/", ".")


def matches_name(job_name: str, pattern: str) -> bool:
    """Return whether the glob pattern matches job_name or one of its parents."""
    return fnmatchcase(job_name, pattern) or fnmatchcase(job_name, f"{pattern}/*")


def discover_jobs() -> list[Job]:
    configuration = tomllib.loads(_JOBS_FILE.read_text())
    splits = configuration["splits"]
    jobs = [
        *(_create_script_job(name, script) for name, script in configuration["scripts"].items()),
        *_discover_java_jobs(splits),
        *_discover_pytest_jobs(splits),
        *_discover_scenario_jobs(),
    ]
    durations = json.loads(DURATIONS_FILE.read_text())
    configured_jobs = []
    for job in jobs:
        settings: dict[str, Any] = {}
        for pattern, values in configuration["settings"].items():
            if matches_name(job.name, pattern):
                settings |= values
        if job.name in durations:
            settings["estimated_seconds"] = durations[job.name]
        configured_jobs.append(replace(job, **settings))
    return configured_jobs


def select_jobs(jobs: Sequence[Job], patterns: Sequence[str]) -> list[Job]:
    """Return the jobs that match patterns, and their dependencies. Raise ValueError if a pattern matches none."""
    jobs_by_name = {job.name: job for job in jobs}
    selected_names = set()
    for pattern in patterns:
        matching_jobs = [job for job in jobs if pattern == "all" or matches_name(job.name, pattern)]
        if not matching_jobs:
            raise ValueError(f"no job matches {pattern!r}")
        for job in matching_jobs:
            name = job.name
            while name:
                selected_names.add(name)
                name = jobs_by_name[name].dependency
    return [job for job in jobs if job.name in selected_names]


def _create_script_job(name: str, script: str) -> Job:
    return Job(name=name, command=["bash", "-euo", "pipefail", "-c", script])


def _discover_java_jobs(splits: dict[str, list[str]]) -> Iterator[Job]:
    """Yield a job per module, and one per class that splits names."""
    for source_directory in sorted(REPOSITORY.glob("modules/*/src/test/java")):
        module = source_directory.parents[2].name
        split_names = splits.get(f"java/{module}", [])
        class_paths: dict[str, set[str]] = {}
        for path in (path for pattern in _SUREFIRE_PATTERNS for path in source_directory.rglob(f"{pattern}.java")):
            job_name = f"java/{module}/{path.stem}" if path.stem in split_names else f"java/{module}"
            class_paths.setdefault(job_name, set()).add(str(path.relative_to(source_directory)))
        for job_name, paths in class_paths.items():
            yield _create_java_job(job_name, module, sorted(paths))


def _create_java_job(name: str, module: str, class_paths: list[str]) -> Job:
    # Concurrent jobs share modules/*/target, so the phase `compile` must write nothing. Maven needs
    # that phase to resolve the other modules.
    output_directory = get_output_directory(name)
    properties = {
        "maven.main.skip": "true",
        "maven.resources.skip": "true",
        "protobuf.skip": "true",
        "test": ",".join(class_paths),
        "tempDir": f"surefire-{output_directory.name}",
        "jqwik.database": output_directory / "jqwik-database",
        "kelvin.report_directory": output_directory,
    }
    if (tool_directory := REPOSITORY / "build/readers/bin").is_dir():
        properties["kelvin.tool_directory"] = tool_directory
    command = ["./kelvin", "maven", "--offline", "--quiet", "--projects", f"modules/{module}", "--also-make"]
    command += [*(f"-D{key}={value}" for key, value in properties.items()), "compile", "surefire:test"]
    return Job(name=name, command=command, has_reports=True)


def _discover_pytest_jobs(splits: dict[str, list[str]]) -> Iterator[Job]:
    """Yield a job per file. A -k expression in splits gets its own job, with the tests that no earlier one has."""
    for prefix, directory in (("python/", REPOSITORY / "python/tests"), ("", REPOSITORY / "tests")):
        for path in sorted({path for pattern in _PYTEST_PATTERNS for path in directory.rglob(pattern)}):
            name = prefix + str(path.relative_to(directory).with_suffix(""))
            exclusions: list[str] = []
            for expression in splits.get(name, []):
                part_name = f"{name}/{expression.replace(' ', '_')}"
                yield create_pytest_job(part_name, path, " and ".join([f"({expression})", *exclusions]))
                exclusions.append(f"not ({expression})")
            yield create_pytest_job(name, path, " and ".join(exclusions))


def create_pytest_job(name: str, path: Path, expression: str = "") -> Job:
    command = [sys.executable, "-m", "pytest", "-p", "no:cacheprovider", "-p", "runner.strict_xfail", "-rsfE"]
    command += ["--verbose", "--durations=10", f"--junit-xml={get_output_directory(name)}/TEST-pytest.xml"]
    return Job(name=name, command=[*command, "-k", expression, str(path)], has_reports=True)


def _discover_scenario_jobs() -> Iterator[Job]:
    from faults.__main__ import SCENARIOS, import_scenario_modules

    import_scenario_modules()
    for name in SCENARIOS:
        yield _create_script_job(f"scenarios/{name}", f'tests/faults/run scenarios {name} --output "$JOB_OUTPUT/run"')
