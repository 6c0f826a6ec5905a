"""The history: one JSON object per line, with a `type`, and `start` and `end` in Unix seconds.

| type    | Holds |
|---------|-------|
| setup   | The dataset, and the cluster's snapshot retention if it is known |
| request | One HTTP attempt and its reply |
| write   | One put, delete or delayed retry of a tile, over all its attempts |
| submit  | One acceptance or rejection of a query |
| outcome | What a client obtained of a query: a result's digests, or an error |
| listing | The live tiles, while no write is in progress |
| fault   | One fault, from its injection until the cluster has recovered |
| deletion | A blob on which the deletion of a file has relied, and the nodes that read it in full |
| failure | An expectation of the harness that the cluster did not meet |
| release | What the cluster still holds after the last query |
"""

import json
import threading
import time
from collections import Counter
from pathlib import Path
from typing import Any

from kelvin.errors import KelvinError

Event = dict[str, Any]

_CLOCK_OFFSET_SECONDS = time.time() - time.monotonic()


def get_time() -> float:
    """Return Unix seconds from a clock that never steps."""
    return time.monotonic() + _CLOCK_OFFSET_SECONDS


def describe_error(error: KelvinError) -> Event:
    return {"code": error.code, "message": str(error)}


class History:
    """Appends events to a new file. Thread-safe."""

    def __init__(self, path: Path) -> None:
        self.path = path
        self.failure_count = 0
        self.success_counts: Counter[str] = Counter()
        """The events without an error, by type."""
        self._file = path.open("x", buffering=1)
        self._lock = threading.Lock()

    def record_event(self, event_type: str, start: float, **fields: Any) -> Event:
        event = {"type": event_type, "start": start, "end": get_time()} | fields
        with self._lock:
            self._file.write(json.dumps(event) + "\n")
            self.success_counts[event_type] += "error" not in fields
        return event

    def record_failure(self, rule: str, message: str) -> None:
        self.failure_count += 1
        self.record_event("failure", get_time(), rule=rule, message=message)


def read_history(path: Path) -> list[Event]:
    with path.open() as file:
        return [json.loads(line) for line in file]
