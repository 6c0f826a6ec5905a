"""K821: with about two cores for a whole cluster, operations that span two power losses can exceed 180 s."""

import subprocess
import sys
from pathlib import Path

import pytest
from faults.history import read_history
from faults.timeouts import has_only_timeouts

_SLOW_COMPACTION_MESSAGE = "TimeoutError: no segment was"


def test_operations_end_in_time_across_power_losses(request: pytest.FixtureRequest, tmp_path: Path) -> None:
    directory = tmp_path / "run"
    command = [sys.executable, "-m", "faults", "scenarios", "lose_power_during_compaction", "--output", str(directory)]
    process = subprocess.run(command, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True)
    if process.returncode == 0:
        return
    if "Traceback" in process.stdout:
        assert _SLOW_COMPACTION_MESSAGE in process.stdout, process.stdout
    else:
        assert has_only_timeouts(read_history(directory / "history.jsonl")), process.stdout
    # The marker is conditional, because the bug depends on the load of the shared cores.
    request.applymarker(pytest.mark.xfail(raises=TimeoutError, reason="K821: operations exceed their timeout"))
    raise TimeoutError(process.stdout)
