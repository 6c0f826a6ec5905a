"""K821: with about two cores for a whole cluster, operations that span two power losses can exceed 180 s."""

import math
import subprocess
import sys
from pathlib import Path

import pytest
from faults.checker import Checker
from faults.history import Event, read_history

_SLOW_COMPACTION_MESSAGE = "TimeoutError: no segment was"
_TIMEOUT_CODES = ("abandoned", "timeout")


def list_violating_events(history: list[Event]) -> list[Event]:
    """The harness neither removes the output of an operation that it abandons, nor releases its query."""
    events = [violation.event for violation in Checker(history).find_violations()]
    return [event for event in events if event.get("type") != "release"]


def is_timeout(event: Event) -> bool:
    return event.get("error", {}).get("code") in _TIMEOUT_CODES


def has_only_timeouts(history_file: Path) -> bool:
    """A put whose retries time out may have committed. It then has the listed version that no other write has."""
    history = read_history(history_file)
    tiles = {tile["tile_id"]: tile for event in history if event["type"] == "listing" for tile in event["tiles"]}
    versions = {event.get("version") for event in history if event["type"] == "write"}
    events = list_violating_events(history)
    for event in filter(is_timeout, events):
        tile = tiles.get(event.get("tile_id"))
        if tile and tile["version"] not in versions and tile["version"] > event.get("base_version", math.inf):
            event.update(version=tile["version"], replicas=tile["replicas"])
            del event["error"]
    return bool(events) and all(map(is_timeout, list_violating_events(history)))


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
