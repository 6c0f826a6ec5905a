from faults.coverage import list_missing_mechanisms
from faults.history import Event

NAMES = ["swap", "cache_hit", "kept_state", "restore"]


def create_history(fault_start: float) -> list[Event]:
    return [
        {"type": "write", "action": "put", "version": 3, "start": 0, "end": 1},
        {"type": "compaction", "max_version": 3, "start": 1, "end": 3},
        {"type": "outcome", "digests": {}, "stats": {"bytes_cached": 1, "bytes_reused": 1}, "start": 1, "end": 3},
        {"type": "fault", "kind": "restore", "start": 1, "end": 3},
        {"type": "compaction", "max_version": 4, "start": 4, "end": 6},
        {"type": "outcome", "digests": {}, "stats": {"bytes_cached": 0, "bytes_reused": 0}, "start": 4, "end": 6},
        {"type": "fault", "kind": "kill", "start": fault_start, "end": fault_start + 0.5},
    ]


def test_mechanisms_during_a_fault_count() -> None:
    assert list_missing_mechanisms(create_history(2), NAMES) == []


def test_idle_compaction_and_uncached_query_do_not_count() -> None:
    assert list_missing_mechanisms(create_history(5), NAMES) == NAMES
