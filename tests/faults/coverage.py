"""What must have happened during the faults of a history, for its checks to mean something."""

from collections.abc import Iterable, Sequence

from faults.history import Event


def list_missing_mechanisms(events: Sequence[Event], required_names: Iterable[str]) -> list[str]:
    """Return those of swap, cache_hit, kept_state and restore that did not overlap a fault."""
    faults = [event for event in events if event["type"] == "fault" and event["kind"] != "restore"]
    outcomes = [event for event in events if event["type"] == "outcome" and "digests" in event]
    occurrences = {
        "swap": _find_swaps(events),
        "cache_hit": [outcome for outcome in outcomes if outcome.get("stats", {}).get("bytes_cached")],
        "kept_state": [outcome for outcome in outcomes if outcome.get("stats", {}).get("bytes_reused")],
        "restore": [event for event in events if event["type"] == "fault" and event["kind"] == "restore"],
    }
    return [
        name
        for name in required_names
        if not any(
            fault["start"] < event["end"] and event["start"] < fault["end"]
            for event in occurrences[name]
            for fault in faults
        )
    ]


def _find_swaps(events: Sequence[Event]) -> list[Event]:
    """Return the compactions that succeeded, and had a tile that no earlier one had."""
    tile_versions = [event["version"] for event in events if event.get("action") == "put" and "version" in event]
    swaps = []
    compacted_version = 0
    for event in events:
        if event["type"] == "compaction" and "error" not in event:
            if any(compacted_version < version <= event["max_version"] for version in tile_versions):
                swaps.append(event)
            compacted_version = max(compacted_version, event["max_version"])
    return swaps
