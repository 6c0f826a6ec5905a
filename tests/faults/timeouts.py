"""Checks a history in which operations may time out, so that the outcome of some writes is unknown.

Each such write has either had no effect, or has committed at a version that no other write has. The history is
accepted only if, for one choice of those outcomes, the checker reports nothing but the timeouts themselves.
"""

import itertools
import math
from collections import defaultdict
from collections.abc import Iterator, Sequence

from faults.checker import Checker, Violation
from faults.history import Event

_TIMEOUT_CODES = ("abandoned", "timeout")
_RETRIED_CODES = ("fenced", "not_leader", "unavailable")
_MIN_RETRY_SECONDS = 55
"""Clients retry those codes for 60 s, less their last delay, and then report the last attempt's error."""

_MAX_CHOICE_COUNT = 1000
_UNKNOWN_REPLICAS = ("unknown-1", "unknown-2")

Choice = list[Event]
"""All writes of one tile, of which some that timed out have become commits."""


def is_timeout(event: Event) -> bool:
    code = event.get("error", {}).get("code")
    return code in _TIMEOUT_CODES or (code in _RETRIED_CODES and event["end"] - event["start"] >= _MIN_RETRY_SECONDS)


def has_only_timeouts(history: Sequence[Event]) -> bool:
    """Return whether an operation has timed out, and timeouts explain every violation."""
    events = _remove_timed_out_releases(history)
    operations = [event for event in events if event["type"] != "request"]
    if len(events) == len(history) and not any(map(is_timeout, operations)):
        return False
    if _has_final_error(events):
        return False
    writes_by_tile: dict[str, list[Event]] = defaultdict(list)
    for event in sorted(events, key=lambda event: event["start"]):
        if event["type"] == "write":
            writes_by_tile[event["tile_id"]].append(event)
    other_events = [event for event in events if event["type"] != "write"]
    groups_by_tile = [_group_choices(writes, events) for writes in writes_by_tile.values()]
    for groups in itertools.islice(itertools.product(*groups_by_tile), _MAX_CHOICE_COUNT):
        writes = _choose_distinct_versions(groups, set())
        if writes is not None and not _list_violations(other_events + writes):
            return True
    return False


def _has_final_error(events: Sequence[Event]) -> bool:
    """Return whether the server itself has ended a query or a compaction with a code that clients retry."""
    failed_ids = {
        event["reply"].get("query_id")
        for event in events
        if event["type"] == "request" and event.get("reply", {}).get("state") == "failed"
    }
    return any(
        event.get("error", {}).get("code") in _RETRIED_CODES
        # Only a compaction with a final reply has max_version.
        and (event["query_id"] in failed_ids if event["type"] == "outcome" else "max_version" in event)
        for event in events
    )


def _list_violations(events: Sequence[Event]) -> list[Violation]:
    """The harness neither removes the output of an operation that it abandons, nor releases its query."""
    return [
        violation
        for violation in Checker(events).find_violations()
        if violation.event.get("type") != "release" and not is_timeout(violation.event)
    ]


def _remove_timed_out_releases(history: Sequence[Event]) -> list[Event]:
    """Remove the failure of each DELETE of a query that timed out. That query can still have a result."""
    starts_by_id: dict[str, float] = {}
    for event in history:
        if event["type"] == "request" and event["method"] == "DELETE":
            starts_by_id.setdefault(event["path"].removeprefix("/v1/queries/"), event["start"])
    events, unreleased_ids = [], set()
    for event in history:
        is_release = event["type"] == "failure" and event["message"].startswith("DELETE of query ")
        query_id = event["message"].split()[3] if is_release else ""
        if event["start"] - starts_by_id.get(query_id, math.inf) >= _MIN_RETRY_SECONDS:
            unreleased_ids.add(query_id)
        else:
            events.append(event)
    return [
        event | {"is_cancelled": False} if "digests" in event and event["query_id"] in unreleased_ids else event
        for event in events
    ]


def _get_returned_version(event: Event) -> int:
    """Return a version that the catalog had reached at the end of the event."""
    reply = event.get("reply", {})
    versions = [event.get("version"), event.get("snapshot_version"), reply.get("version"), reply.get("base_version")]
    versions += [tile["version"] for tile in event.get("tiles", ())]
    return max(version or 0 for version in versions)


def _find_first_returns(events: Sequence[Event]) -> dict[int, float]:
    """Return the time at which each version was first returned."""
    ends_by_version: dict[int, float] = {}
    for event in sorted(events, key=lambda event: event["end"]):
        ends_by_version.setdefault(_get_returned_version(event), event["end"])
    return ends_by_version


def _list_outcomes(write: Event, events: Sequence[Event]) -> Iterator[Event]:
    """Yield the write and, if its outcome is unknown, each commit that it can have been."""
    yield write
    if not is_timeout(write) or write.get("is_retry"):
        return
    returns = [(end, version) for version, end in _find_first_returns(events).items()]
    # A later write of the same tile can return the version of this one without creating it.
    used_versions = {
        event.get("version") for event in events if event["type"] == "write" and event["tile_id"] != write["tile_id"]
    }
    known_version = max((version for end, version in returns if end < write["start"]), default=0)
    for version in range(known_version + 1, max(version for _, version in returns) + 1):
        if version not in used_versions:
            # The commit can follow the timeout, but precedes every reply with its version.
            end = max(write["end"], min(end for end, returned in returns if returned >= version) - 1e-6)
            commit = write | {"version": version, "end": end, "replicas": _UNKNOWN_REPLICAS, "is_inferred": True}
            del commit["error"]
            yield commit


def _group_choices(writes: Sequence[Event], events: Sequence[Event]) -> list[list[Choice]]:
    """Return the choices that fit one tile's writes, listings and markers, grouped by what each query would see."""
    if not any(map(is_timeout, writes)):
        return [[list(writes)]]
    tile_id = writes[0]["tile_id"]
    listings = [
        event | {"tiles": [tile for tile in event["tiles"] if tile["tile_id"] == tile_id]}
        for event in events
        if event["type"] == "listing"
    ]
    # A write that repeats the version of one that timed out must not pass for its creator.
    reads = [
        {"type": "request", "method": "GET", "path": "", "start": -math.inf, "end": end, "reply": {"version": version}}
        for version, end in _find_first_returns(events).items()
    ]
    results = [event for event in events if "digests" in event]
    own_contents = {write.get("content") for write in writes} - {
        event.get("content") for event in events if event["type"] == "write" and event["tile_id"] != tile_id
    }
    groups: dict[tuple[int | None, ...], list[Choice]] = defaultdict(list)
    for choice in map(list, itertools.product(*(_list_outcomes(write, events) for write in writes))):
        if any(violation.rule != "completeness" for violation in _list_violations(choice + listings + reads)):
            continue
        contents = tuple(_find_content(choice, result["snapshot_version"]) for result in results)
        if all(
            result.get("contents") is None or own_contents & {content} - {None} == own_contents & {*result["contents"]}
            for result, content in zip(results, contents, strict=True)
        ):
            groups[contents].append(choice)
    return list(groups.values())


def _find_content(writes: Choice, snapshot_version: int) -> int | None:
    visible = [write for write in writes if write.get("version", math.inf) <= snapshot_version]
    content: int | None = max(visible, key=lambda write: write["version"], default={}).get("content")
    return content


def _choose_distinct_versions(groups: Sequence[list[Choice]], used_versions: set[int]) -> list[Event] | None:
    """Return the writes of one choice from each group, such that no two tiles have the same inferred version."""
    if not groups:
        return []
    for choice in groups[0]:
        versions = {write["version"] for write in choice if "is_inferred" in write}
        if versions.isdisjoint(used_versions):
            writes = _choose_distinct_versions(groups[1:], used_versions | versions)
            if writes is not None:
                return choice + writes
    return None
