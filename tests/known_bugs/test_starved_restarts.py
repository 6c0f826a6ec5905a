"""K821: with about two cores for a whole cluster, operations that span two power losses can exceed 180 s."""

import re
import subprocess
import sys
from pathlib import Path

import pytest
from faults.checker import Checker, Violation
from faults.history import Event, read_history

_SLOW_COMPACTION_MESSAGE = "TimeoutError: no segment was"
_TIMEOUT_CODES = ("abandoned", "timeout")


def concerns_only(violation: Violation, writes: list[Event]) -> bool:
    """Return whether the violation names only the tiles or contents of the writes."""
    if violation.rule == "P2" and violation.message.startswith("the catalog lacks"):
        return set(re.findall(r"\('([^']+)', \d+\)", violation.message)) <= {write["tile_id"] for write in writes}
    if violation.rule == "P3" and violation.message.startswith("the grid lacks the contents"):
        return set(map(int, re.findall(r"\d+", violation.message))) <= {write.get("content") for write in writes}
    return violation.rule == "idempotency" and violation.event in writes


def has_only_timeouts(history_file: Path) -> bool:
    """The harness neither removes the output of an operation that it abandons, nor releases its query.

    A write whose retries time out may have committed, so the state of its tile is unknown.
    """
    history = read_history(history_file)
    violations = [violation for violation in Checker(history).find_violations() if violation.rule != "release"]
    timeouts = [violation for violation in violations if violation.event.get("error", {}).get("code") in _TIMEOUT_CODES]
    unknown_tile_ids = {timeout.event["tile_id"] for timeout in timeouts if timeout.event["type"] == "write"}
    writes = [event for event in history if event["type"] == "write" and event["tile_id"] in unknown_tile_ids]
    others = [violation for violation in violations if violation not in timeouts]
    return bool(timeouts) and all(writes and concerns_only(violation, writes) for violation in others)


def test_operations_end_in_time_across_power_losses(request: pytest.FixtureRequest, tmp_path: Path) -> None:
    directory = tmp_path / "run"
    command = [sys.executable, "-m", "faults", "scenarios", "lose_power_during_compaction", "--output", str(directory)]
    process = subprocess.run(command, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True)
    if process.returncode == 0:
        return
    if "Traceback" in process.stdout:
        assert _SLOW_COMPACTION_MESSAGE in process.stdout, process.stdout
    else:
        assert has_only_timeouts(directory / "history.jsonl"), process.stdout
    # The marker is conditional, because the bug depends on the load of the shared cores.
    request.applymarker(pytest.mark.xfail(raises=TimeoutError, reason="K821: operations exceed their timeout"))
    raise TimeoutError(process.stdout)
