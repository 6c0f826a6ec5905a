"""Timeouts excuse the unknown outcome of a write, and no loss or wrong value."""

import pytest

from faults.history import Event
from faults.test_checker import create_events, describe_result
from faults.timeouts import has_only_timeouts

TIMEOUT = {"code": "timeout", "message": "no reply"}


def time_out(event: Event, code: str = "timeout") -> None:
    del event["version"]
    event["error"] = TIMEOUT | {"code": code}


def test_history_without_a_timeout_is_rejected() -> None:
    assert not has_only_timeouts(list(create_events().values()))


@pytest.mark.parametrize("names", [["delete"], ["put_a"], ["replace"], ["put_b"], ["put_b", "replace", "delete"]])
def test_write_that_timed_out_can_have_committed(names: list[str]) -> None:
    events = create_events()
    for name in names:
        time_out(events[name])
    assert has_only_timeouts(list(events.values()))


@pytest.mark.parametrize("action", ["put", "delete"])
def test_write_that_timed_out_can_have_had_no_effect(action: str) -> None:
    events = create_events()
    write = events["replace"] | {"action": action, "start": 152, "end": 153}
    write["content"] = events["put_a"]["content"] if action == "put" else None
    time_out(write)
    assert has_only_timeouts([*events.values(), write])


@pytest.mark.parametrize(("seconds", "expected"), [(1, False), (60, True)])
def test_transient_error_is_a_timeout_only_after_the_retries(seconds: int, expected: bool) -> None:
    events = create_events()
    time_out(events["delete"], "unavailable")
    events["delete"]["end"] = events["delete"]["start"] + seconds
    assert has_only_timeouts(list(events.values())) == expected


@pytest.mark.parametrize("is_final", [False, True])
@pytest.mark.parametrize("kind", ["outcome", "compaction"])
def test_final_error_of_the_server_is_no_timeout(kind: str, is_final: bool) -> None:
    events = create_events()
    fields: Event = {"type": kind, "start": 200, "end": 260, "error": TIMEOUT | {"code": "unavailable"}}
    if kind == "outcome":
        query_id = "q9"
        events["ended"] = fields | {"query_id": query_id, "shape": "coarse", "is_cancelled": False, "has_output": False}
        reply = {"query_id": query_id, "state": "failed" if is_final else "running"}
        request = {"type": "request", "method": "GET", "path": f"/v1/queries/{query_id}", "reply": reply}
        events["status"] = request | {"start": 0, "end": 0, "status": 200}
    else:
        events["ended"] = fields | ({"max_version": 1} if is_final else {})
    assert has_only_timeouts(list(events.values())) != is_final


@pytest.mark.parametrize("name", ["delete", "replace", "put_b"])
def test_timeout_excuses_no_loss_or_wrong_value(name: str) -> None:
    for fault in ("lost_tile", "wrong_digest", "missing_tile", "stale_tile"):
        events = create_events()
        time_out(events[name])
        if fault == "lost_tile":
            events["listing"]["tiles"] = []
        elif fault == "wrong_digest":
            events["last_result"]["digests"] = {"count": "0"}
        elif fault == "missing_tile":
            events["result"] |= describe_result(2, events["put_b"]["content"])
        else:
            # The listing shows that the replacement has committed, at version 3.
            events["last_result"] |= describe_result(4, events["put_a"]["content"])
        assert not has_only_timeouts(list(events.values())), fault
