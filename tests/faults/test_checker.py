"""The checker accepts a correct history, and names the right rule for each doctored one."""

import json
import math
import statistics
from collections import defaultdict
from collections.abc import Callable

import numpy as np
import pytest

from faults import model, reuse_model
from faults.checker import Checker
from faults.history import Event

Events = dict[str, Event]

FIRST, SECOND, OTHER = (model.BASE_CONTENT_COUNT + offset for offset in range(3))
UNAVAILABLE = {"code": "data_unavailable", "message": "tile a has no reachable replica"}


def create_put(tile_id: str, content: int, **fields: object) -> Event:
    request = {"type": "write", "action": "put", "tile_id": tile_id, "content": content, "replace": True}
    return request | {"replicas": ["storage-1", "storage-2"]} | fields


def create_submit(query_id: str, version: int, requested_version: int | None = None) -> Event:
    identity = {"query_id": query_id, "key": query_id, "snapshot_version": version}
    return {"type": "submit", "shape": "coarse", "strategy": "auto", "requested_version": requested_version} | identity


def create_outcome(query_id: str, **fields: object) -> Event:
    return {"type": "outcome", "query_id": query_id, "shape": "coarse", "is_cancelled": False} | fields


def describe_result(version: int, *contents: int) -> Event:
    digests = model.compute_digests("coarse", contents)
    return {"snapshot_version": version, "contents": list(contents), "digests": digests}


def create_request(path: str, **reply: object) -> Event:
    return {"type": "request", "method": "GET", "path": path, "reply": reply}


def create_events() -> Events:
    """Return a correct history by event name. Event i lasts from 10 i to 10 i + 1."""
    listed_tile = {"tile_id": "a", "version": 3, "replicas": ["storage-1", "storage-2"], "unavailable_replicas": []}
    events: Events = {
        "setup": {"type": "setup", "snapshot_retention_seconds": 1000},
        "put_a": create_put("a", FIRST, version=1),
        "put_b": create_put("b", OTHER, version=2),
        "same_put": create_put("a", FIRST, version=1),
        "conflict": create_put("a", SECOND, replace=False, error={"code": "conflict", "message": "differs"}),
        "submit": create_submit("q1", 2),
        "replace": create_put("a", SECOND, version=3),
        "resubmit": create_submit("q1", 2),
        "probe": create_request("/v1/queries/q1/result.zarr/zarr.json") | {"error": {"code": "conflict"}},
        "running": create_request("/v1/queries/q1", query_id="q1", state="running", snapshot_version=2),
        "succeeded": create_request("/v1/queries/q1", query_id="q1", state="succeeded", snapshot_version=2),
        "result": create_outcome("q1", **describe_result(2, FIRST, OTHER)),
        "delete": {"type": "write", "action": "delete", "tile_id": "b", "version": 4},
        "retry": create_put("a", FIRST, version=1, is_retry=True),
        "read": create_request("/v1/datasets", version=4),
        "last_submit": create_submit("q2", 4),
        "last_result": create_outcome("q2", **describe_result(4, SECOND)),
        "old_submit": create_submit("q3", 1, requested_version=1),
        "old_result": create_outcome("q3", **describe_result(1, FIRST)),
        "reread": create_outcome("q1", **describe_result(2, FIRST, OTHER)),
        "late_status": create_request("/v1/queries/q1", query_id="q1", state="succeeded", snapshot_version=2),
        "failing_submit": create_submit("q4", 4),
        "failure": create_outcome("q4", error=UNAVAILABLE, has_output=False),
        "refusal": create_outcome("q5", shape="oversized", has_output=False),
        "compaction": {"type": "compaction", "max_version": 4, "segment_count": 1, "uncompacted_tile_count": 0},
        "deletion": {
            "type": "deletion",
            "kind": "release",
            "reader_ids": ["storage-1", "storage-2"],
            "replica_count": 2,
        },
        "release": {"type": "release", "held": []},
        "listing": {"type": "listing", "tiles": [listed_tile]},
    }
    events["refusal"]["error"] = {"code": "refused", "message": "needs 260 GB"}
    for index, event in enumerate(events.values()):
        event |= {"start": 10 * index, "end": 10 * index + 1}
    events["outage"] = events["failure"] | {"type": "fault", "kind": "no_replica", "is_tolerated": False}
    return events


def find_rules(events: Events) -> set[str]:
    return {violation.rule for violation in Checker(list(events.values())).find_violations()}


def test_correct_history_has_no_violation() -> None:
    assert find_rules(create_events()) == set()


def test_snapshot_may_include_a_concurrent_write() -> None:
    events = create_events()
    events["replace"]["start"] = events["submit"]["start"]
    assert find_rules(events) == set()
    for name in ("submit", "resubmit"):
        events[name]["snapshot_version"] = 3
    for name in ("running", "succeeded", "late_status"):
        events[name]["reply"]["snapshot_version"] = 3
    for name in ("result", "reread"):
        events[name] |= describe_result(3, SECOND, OTHER)
    assert find_rules(events) == set()


def test_repeated_put_takes_no_version_even_while_a_segment_is_lost() -> None:
    events = create_events()
    events["new_version"] = create_put("a", SECOND, version=5, start=1000, end=1001)
    assert find_rules(events) == {"idempotency"}
    events["loss"] = {"type": "fault", "kind": "lost_segment", "is_tolerated": False, "start": 999, "end": 1002}
    assert find_rules(events) == {"idempotency"}


# The event, the fields that replace its own (None removes one), and the violated rule.
DOCTORED_EVENTS: dict[str, tuple[str, Event, str]] = {
    "wrong cell": ("result", {"digests": model.compute_digests("coarse", (FIRST, SECOND))}, "P1"),
    "result changed later": ("reread", {"digests": {}}, "P1"),
    "one replica": ("put_b", {"replicas": ["storage-1", "storage-1"]}, "P2"),
    "unread copy": ("deletion", {"reader_ids": ["storage-1"]}, "P2"),
    "lost tile": ("listing", {"tiles": []}, "P2"),
    "dropped tile": ("result", describe_result(2, FIRST), "P3"),
    "doubled tile": ("result", describe_result(2, FIRST, FIRST, OTHER), "P3"),
    "later replace is visible": ("result", describe_result(2, SECOND, OTHER), "P3"),
    "deleted tile is visible": ("last_result", describe_result(4, SECOND, OTHER), "P3"),
    "retry undid a replace": ("last_result", describe_result(4, FIRST), "P3"),
    "other snapshot in the result": ("last_result", describe_result(3, SECOND, OTHER), "P3"),
    "snapshot before an acknowledgement": ("submit", {"start": 65, "end": 66}, "P3"),
    "snapshot after a later write": ("last_submit", {"start": 115, "end": 116}, "P3"),
    "requested snapshot ignored": ("old_submit", {"requested_version": 2}, "P3"),
    "stale read": ("read", {"reply": {"version": 3}}, "P3"),
    "version used twice": ("put_b", {"version": 1, "start": 10}, "P3"),
    "new version for the same content": ("same_put", {"version": 9}, "idempotency"),
    "conflict accepted": ("conflict", {"error": None, "version": 9}, "idempotency"),
    "retry committed": ("retry", {"version": 5}, "idempotency"),
    "key repeated with another reply": ("resubmit", {"snapshot_version": 3}, "idempotency"),
    "delete of a live tile rejected": ("delete", {"version": None, "error": {"code": "not_found"}}, "idempotency"),
    "output of a failed query": ("failure", {"has_output": True}, "P4"),
    "output of a running query": ("probe", {"error": None}, "P4"),
    "no end in bounded time": ("failure", {"error": {"code": "abandoned", "message": "180 s"}}, "P4"),
    "internal error hidden by a retry": ("probe", {"error": {"code": "internal"}}, "P4"),
    "state left its end": (
        "late_status",
        {"reply": {"query_id": "q1", "state": "failed", "snapshot_version": 2}},
        "P4",
    ),
    "retained snapshot rejected": (
        "old_submit",
        {"query_id": None, "error": {"code": "invalid_query", "message": "expired"}},
        "P4",
    ),
    "refusal without a reason": ("refusal", {"error": {"code": "refused", "message": ""}}, "P4"),
    "oversized query ran": ("refusal", {"error": None}, "P5"),
    "failure under a tolerated fault": ("outage", {"is_tolerated": True}, "availability"),
    "failure outside the outage": ("outage", {"start": 0, "end": 1}, "availability"),
    "result lost": ("reread", {"error": UNAVAILABLE, "has_output": False}, "availability"),
    "base with a later snapshot": ("old_result", {"base_query_id": "q1"}, "reuse"),
    "unknown base": ("last_result", {"base_query_id": "q9"}, "reuse"),
    "memory held": ("release", {"held": ["compute-1 has reserved_bytes 1"]}, "release"),
    "result after cancellation": ("reread", {"is_cancelled": True}, "release"),
    "output after release": (
        "reread",
        {"is_cancelled": True, "error": {"code": "conflict", "message": "released"}, "has_output": True},
        "release",
    ),
    "compaction left a tile": ("compaction", {"uncompacted_tile_count": 1}, "compaction"),
    "compaction without segments": ("compaction", {"segment_count": 0}, "compaction"),
    "compaction failed": ("compaction", {"error": UNAVAILABLE}, "availability"),
    "query without outcome": ("failure", {"query_id": "q9"}, "completeness"),
    "truncated history": ("release", {"type": "unknown"}, "completeness"),
}


@pytest.mark.parametrize("case", DOCTORED_EVENTS)
def test_doctored_history_is_rejected(case: str) -> None:
    name, fields, rule = DOCTORED_EVENTS[case]
    events = create_events()
    events[name] |= fields
    for field in (field for field, value in fields.items() if value is None):
        del events[name][field]
    if name == "old_submit" and "error" in fields:
        del events["old_result"]
    assert rule in find_rules(events)


def test_forced_strategy_may_not_keep_a_state() -> None:
    events = create_events()
    events["last_result"]["base_query_id"] = "q3"
    assert find_rules(events) == set()
    events["old_submit"]["strategy"] = "hybrid"
    assert find_rules(events) == {"reuse"}


def test_reuse_workload_is_checked_against_its_own_model() -> None:
    events = create_events()
    events["setup"]["workload"] = "reuse"
    query = reuse_model.FAMILIES[0]
    for event in events.values():
        if event["type"] == "submit":
            event["query"] = query
        elif "digests" in event:
            event["digests"] = reuse_model.compute_digests(json.dumps(query), tuple(event["contents"]))
    assert find_rules(events) == set()
    events["last_result"]["digests"] = reuse_model.compute_digests(json.dumps(reuse_model.FAMILIES[1]), (SECOND,))
    assert find_rules(events) == {"P1"}


def test_model_agrees_with_a_loop_over_readings() -> None:
    cells = defaultdict(list)
    for readings in map(model.create_readings, (FIRST, SECOND)):
        for lat, lon, value in zip(readings.lat.flat, readings.lon.flat, readings.value.flat, strict=True):
            cells[math.floor((lat + 90) / 2), math.floor((lon + 180) / 2)].append(int(value))
    functions: dict[str, tuple[Callable[[list[int]], float], float]] = {
        "count": (len, 0),
        "median": (statistics.median, math.nan),
    }
    arrays = {name: np.full((90, 180), float(fill_value)) for name, (_, fill_value) in functions.items()}
    for cell, values in cells.items():
        for name, (function, _) in functions.items():
            arrays[name][cell] = function(values)
    assert model.hash_arrays(arrays) == model.compute_digests("median", (FIRST, SECOND))
    assert model.identify_contents(2 * arrays["count"]) == [FIRST, FIRST, SECOND, SECOND]


def test_model_selects_by_box_time_and_value() -> None:
    contents = tuple(range(FIRST, FIRST + 8))
    for name in ("small", "filtered", "east", "pacific", "tropics"):
        shape = model.SHAPES[name]
        west, south, east, north = shape.box
        count = np.zeros(shape.get_grid_size()[::-1])
        for content in (content for content in contents if not shape.days or model.get_day(content) in shape.days):
            readings = model.create_readings(content)
            for lat, lon, value in zip(readings.lat.flat, readings.lon.flat, readings.value.flat, strict=True):
                lon += 360 * (lon < west)
                if south <= lat < north and lon < east + 360 * (east < west) and value >= shape.min_value:
                    count[int((lat - south) / shape.resolution), int((lon - west) / shape.resolution)] += 1
        assert model.hash_arrays({"count": count})["count"] == model.compute_digests(name, contents)["count"]


def test_result_without_markers_is_checked_by_its_digests() -> None:
    events = create_events()
    digests = model.compute_digests("tropics", (FIRST, OTHER))
    events["result"] |= {"shape": "tropics", "contents": None, "digests": digests}
    assert find_rules(events) == set()
    events["result"]["digests"] = model.compute_digests("tropics", (FIRST, FIRST, OTHER))
    assert find_rules(events) == {"P1"}


@pytest.mark.parametrize(
    ("reply", "expected_rules"),
    [
        ({"error": {"code": "conflict", "message": "newer"}}, set()),
        ({"version": 3}, {"P3"}),
        ({"version": 9}, {"idempotency"}),
    ],
)
def test_only_one_of_two_concurrent_writes_may_commit(reply: Event, expected_rules: set[str]) -> None:
    events = create_events()
    interval = {"start": events["replace"]["start"] - 1, "end": events["replace"]["end"]}
    events["concurrent_put"] = create_put("a", OTHER, base_version=2, **interval, **reply)
    assert find_rules(events) == expected_rules


@pytest.mark.parametrize(("is_replace", "expected_rules"), [(True, set()), (False, {"idempotency"})])
def test_concurrent_put_of_the_same_content_needs_one_replace(is_replace: bool, expected_rules: set[str]) -> None:
    events = create_events()
    replace = events["replace"]
    events["concurrent_put"] = replace | {"start": replace["start"] - 1, "replace": False}
    replace["replace"] = is_replace
    assert find_rules(events) & {"idempotency"} == expected_rules


def test_model_follows_the_documented_mask_rules() -> None:
    inside = [(-120, 0), (-100, -60), (0, 0), (-35, 0), (-170, -60), (170, -60), (0, 90), (-42, 2)]
    outside = [(40, -55), (-100, 50), (-58, 0), (-74, 2), (88, 0), (-130, -65), (0, 69)]
    lon, lat = np.array(inside + outside).T
    is_selected = model.evaluate_mask(model.SHAPES["masked"].mask, lat, lon)
    assert is_selected.tolist() == [True] * len(inside) + [False] * len(outside)
