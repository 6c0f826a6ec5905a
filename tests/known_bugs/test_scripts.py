"""Runs the scripts that show open bugs on a real cluster. Remove a script from its list when its bug is fixed.

A script exits with 1 while its bug is present, 0 once it is fixed, and 2 if its set-up fails.
It starts its cluster with ../shared/bugs/history/local_cluster.py.
"""

import os
import signal
import subprocess
import sys
from pathlib import Path

import pytest
from clusters.base import select_distribution

from kelvin.ingest import find_command

REPOSITORY = Path(__file__).resolve().parents[2]
SHARED_DIRECTORY = REPOSITORY.parent / "shared/bugs"
SCRIPT_DIRECTORY = Path(__file__).resolve().parent / "scripts"
TIMEOUT_SECONDS = 240
CLEANUP_TIMEOUT_SECONDS = 60


class BugPresentError(AssertionError):
    """The one failure that is expected."""


pytestmark = [
    pytest.mark.skipif(not SHARED_DIRECTORY.is_dir(), reason="../shared/bugs does not exist"),
    pytest.mark.xfail(raises=BugPresentError, reason="an open bug"),
]


def run_script(script: Path, arguments: list[str], directory: Path) -> None:
    select_distribution()
    log = directory / "output.log"
    with log.open("w") as output:
        process = subprocess.Popen(
            [sys.executable, script, find_command(), *arguments],
            stdout=output,
            stderr=output,
            cwd=directory,
            env=os.environ | {"PYTHONPATH": f"{REPOSITORY / 'python/src'}:{SHARED_DIRECTORY / 'history'}"},
        )
    try:
        status = process.wait(TIMEOUT_SECONDS)
    except subprocess.TimeoutExpired:
        process.send_signal(signal.SIGINT)  # The script then stops its cluster.
        status = 2
        try:
            process.wait(CLEANUP_TIMEOUT_SECONDS)
        except subprocess.TimeoutExpired:
            process.kill()
    text = log.read_text(errors="replace")[-1500:]
    if status == 1:
        raise BugPresentError(text)
    if status != 0:
        raise RuntimeError(f"{script.name} did not get to its check: {text}")


@pytest.mark.parametrize("script", sorted(SCRIPT_DIRECTORY.glob("k[0-9]*.py")), ids=lambda script: script.stem)
def test_script(script: Path, tmp_path: Path) -> None:
    run_script(script, [], tmp_path)
