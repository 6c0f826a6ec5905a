"""Tests a history against the promises of docs/guarantees.md. It needs nothing but the history."""

import bisect
import functools
import itertools
import json
import math
import multiprocessing
from collections import Counter, defaultdict
from collections.abc import Iterator, Sequence
from concurrent.futures import ProcessPoolExecutor
from dataclasses import dataclass
from datetime import datetime

from faults import model, reuse_model
from faults.history import Event

_REFERENCE_PROCESS_COUNT = 4
_TERMINAL_STATES = {"succeeded", "failed", "cancelled"}
_LAYOUT_ONLY_VERSIONS_LEVEL = 6
_OUTAGE_CODES = {
    "corrupt_data",
    "data_unavailable",
    "disk_full",
    "insufficient_nodes",
    "not_leader",
    "timeout",
    "unavailable",
}


@dataclass(frozen=True)
class Violation:
    rule: str
    message: str
    event: Event


@dataclass(frozen=True)
class Commit:
    """A write that created a version; content is None for a delete."""

    version: int
    content: int | None
    write: Event


class Checker:
    """Each _check method yields the violations of one group of rules."""

    def __init__(self, events: Sequence[Event]) -> None:
        self._events: dict[str, list[Event]] = defaultdict(list)
        for event in sorted(events, key=lambda event: event["start"]):
            self._events[event["type"]].append(event)
        self._outages = [fault for fault in self._events["fault"] if not fault["is_tolerated"]]
        self._commits: dict[str, list[Commit]] = defaultdict(list)
        self._submits = {submit["query_id"]: submit for submit in self._events["submit"] if "query_id" in submit}

    def find_violations(self) -> list[Violation]:
        self._commits.clear()
        return [
            *self._check_completeness(),
            *self._check_writes(),  # fills _commits for the checks below
            *self._check_linearizability(),
            *self._check_listings(),
            *self._check_submits(),
            *self._check_outcomes(),
            *self._check_replies(),
            *self._check_reuse(),
            *self._check_compactions(),
            *self._check_deletions(),
        ]

    def count_events(self) -> Event:
        """Return what the history has exercised."""
        results = {outcome["query_id"]: outcome for outcome in self._events["outcome"] if "digests" in outcome}
        end_times = {
            query_id: datetime.fromisoformat(result["ended_at"]).timestamp()
            for query_id, result in results.items()
            if "ended_at" in result
        }
        faults = self._events["fault"]
        replies = [request.get("reply", {}) for request in self._events["request"]]
        return {
            "requests": len(replies),
            "writes": len(self._events["write"]),
            "deletions": Counter(deletion["kind"] for deletion in self._events["deletion"]),
            "commits": sum(map(len, self._commits.values())),
            "delayed_retries": sum("is_retry" in write for write in self._events["write"]),
            "results": len(results),
            "results_read_again": sum("digests" in outcome for outcome in self._events["outcome"]) - len(results),
            "results_by_strategy": Counter(result["strategy"] for result in results.values()),
            "results_after_node_loss": sum(result["stats"]["lost_node_count"] > 0 for result in results.values()),
            "results_after_driver_loss": sum(result["stats"]["driver_epoch"] > 1 for result in results.values()),
            "results_in_passes": sum(result["stats"]["pass_count"] > 1 for result in results.values()),
            "results_in_passes_after_loss": sum(
                result["stats"]["pass_count"] > 1 and _has_lost_node(result) for result in results.values()
            ),
            "results_rebalanced_after_loss": sum(
                result["stats"].get("stolen_task_count", 0) > 0 and _has_lost_node(result)
                for result in results.values()
            ),
            "results_with_shared_scans": Counter(
                "after_loss" if _has_lost_node(result) else "healthy"
                for result in results.values()
                if result["stats"].get("shared_reading_count")
            ),
            "shared_scans_by_shape": Counter(
                result["shape"] for result in results.values() if result["stats"].get("shared_reading_count")
            ),
            "results_with_bytes": Counter(
                name
                for result in results.values()
                for name, value in result["stats"].items()
                if name.startswith("bytes_") and value
            ),
            "results_by_change_since_base": Counter(
                change for result in results.values() for change in self._list_changes_since_base(result)
            ),
            "queued_for_identical_query": len(
                {reply["query_id"] for reply in replies if "identical query" in reply.get("reason", "")}
            ),
            "results_recomputed": len(
                results.keys() & {reply["query_id"] for reply in replies if reply.get("is_recomputing")}
            ),
            "queued_with_reason": len(
                {reply["query_id"] for reply in replies if reply.get("state") == "queued" and "reason" in reply}
            ),
            "query_errors": Counter(
                event["error"]["code"] for event in self._events["submit"] + self._events["outcome"] if "error" in event
            ),
            "compactions": sum("error" not in compaction for compaction in self._events["compaction"]),
            "faults": len(faults),
            "faults_during_query": sum(
                any(end_times.get(query_id, 0) > fault["start"] for query_id in fault.get("running_query_ids", ()))
                for fault in faults
            ),
            "faults_by_kind": Counter(fault["kind"] for fault in faults),
            "faults_by_role": Counter(fault.get("role", "several") for fault in faults),
        }

    def _check_completeness(self) -> Iterator[Violation]:
        for event_type in ("setup", "write", "outcome", "listing", "release"):
            if not self._events[event_type]:
                yield Violation("completeness", f"the history has no {event_type} event", {})
        if not any("state" in request.get("reply", {}) for request in self._events["request"]):
            yield Violation("completeness", "the history has no reply with a query's state", {})
        for failure in self._events["failure"]:
            yield Violation(failure["rule"], failure["message"], {"start": failure["start"]})
        for release in self._events["release"]:
            if release["held"]:
                yield Violation("release", "resources are held after the last query", release)
        answered_ids = {outcome["query_id"] for outcome in self._events["outcome"]}
        for query_id in self._submits.keys() - answered_ids:
            yield Violation("completeness", "an accepted query has no outcome", self._submits[query_id])

    def _check_error(self, event: Event) -> Iterator[Violation]:
        """Check an error that only an outage beyond the documented tolerance permits."""
        if event["error"]["code"] not in _OUTAGE_CODES or not event["error"]["message"]:
            yield Violation("P4", "expected a result or an explicit error in bounded time", event)
        elif not any(outage["start"] < event["end"] and event["start"] < outage["end"] for outage in self._outages):
            yield Violation("availability", "an operation failed under tolerated faults", event)

    def _check_writes(self) -> Iterator[Violation]:
        """Replay each tile's writes. A write that failed must have had no effect."""
        for write in _order_writes(self._events["write"]):
            commits = self._commits[write["tile_id"]]
            live = commits[-1] if commits and commits[-1].content is not None else None
            content, version, code = write.get("content"), write.get("version"), write.get("error", {}).get("code")
            if version is not None and content is not None and not write.get("is_retry"):
                is_new = live is None or live.version != version
                if is_new and len(set(write["replicas"])) < 2:
                    yield Violation("P2", "a tile was acknowledged with fewer than two replicas", write)
            if code not in (None, "conflict", "not_found"):
                yield from self._check_error(write)
            elif write.get("is_retry"):
                versions = [commit.version for commit in commits if commit.content == content]
                if code is None and version not in versions:
                    yield Violation("idempotency", f"a delayed retry got none of the versions {versions}", write)
            elif (
                commits and commits[-1].content != content and commits[-1].version > write.get("base_version", math.inf)
            ):
                if code != "conflict":
                    yield Violation("idempotency", f"expected a conflict with version {commits[-1].version}", write)
            elif content is None and live is None:
                if code != "not_found" and not (commits and version == commits[-1].version):
                    yield Violation("idempotency", "expected not_found for the delete of an absent tile", write)
            elif live is not None and live.content == content:
                if version != live.version:
                    yield Violation("idempotency", f"expected the live version {live.version}", write)
            elif live is not None and content is not None and not write["replace"]:
                if code != "conflict":
                    yield Violation("idempotency", f"expected a conflict with version {live.version}", write)
            elif version is None:
                yield Violation("idempotency", "expected a new version", write)
            else:
                commits.append(Commit(version, content, write))

    def _check_compactions(self) -> Iterator[Violation]:
        """A compaction succeeds under tolerated faults, and leaves no more tiles uncompacted than were added since."""
        writes = [commit for commits in self._commits.values() for commit in commits if commit.content is not None]
        for compaction in self._events["compaction"]:
            if "error" in compaction:
                yield from self._check_error(compaction)
                continue
            later_count = sum(
                commit.version > compaction["max_version"] and commit.write["start"] < compaction["end"]
                for commit in writes
            )
            if not compaction["segment_count"] or compaction["uncompacted_tile_count"] > later_count:
                yield Violation("compaction", f"expected segments, and at most {later_count} other tiles", compaction)

    def _check_deletions(self) -> Iterator[Violation]:
        for deletion in self._events["deletion"]:
            if len(deletion["reader_ids"]) < deletion["replica_count"]:
                yield Violation("P2", "a deletion relied on copies that were not read in full", deletion)

    def _check_linearizability(self) -> Iterator[Violation]:
        """A commit exceeds, and a read is at least, every version that was returned before it was requested."""
        commits = list(itertools.chain.from_iterable(self._commits.values()))
        version_counts = Counter(commit.version for commit in commits)
        observations = [(commit.write, commit.version, True) for commit in commits]
        first_submits: dict[str, Event] = {}
        for submit in self._events["submit"]:
            if "query_id" in submit and submit["requested_version"] is None:
                first_submits.setdefault(submit["key"], submit)
        observations += [(submit, submit["snapshot_version"], False) for submit in first_submits.values()]
        for request in self._events["request"]:
            reply = request.get("reply", {})
            if "base_version" in reply or (request["method"] == "GET" and "version" in reply):
                observations.append((request, reply.get("base_version", reply.get("version")), False))
        observations.sort(key=lambda observation: observation[0]["end"])
        end_times = [event["end"] for event, _, _ in observations]
        greatest_versions = list(itertools.accumulate((version for _, version, _ in observations), max, initial=0))
        for event, version, is_commit in observations:
            known_version = greatest_versions[bisect.bisect_left(end_times, event["start"])]
            if version < known_version + is_commit:
                yield Violation("P3", f"version {known_version} had been returned before this request", event)
            if is_commit and version_counts[version] > 1:
                yield Violation("P3", f"two writes have the version {version}", event)

    def _find_live_commits(self, version: float) -> dict[str, Commit]:
        live_commits = {}
        for tile_id, commits in self._commits.items():
            index = bisect.bisect_right(commits, version, key=lambda commit: commit.version)
            if index > 0 and commits[index - 1].content is not None:
                live_commits[tile_id] = commits[index - 1]
        return live_commits

    def _check_listings(self) -> Iterator[Violation]:
        versions = [(commit.write["end"], commit.version) for commits in self._commits.values() for commit in commits]
        for listing in self._events["listing"]:
            version = max((version for end, version in versions if end < listing["start"]), default=0)
            expected = {(tile_id, commit.version) for tile_id, commit in self._find_live_commits(version).items()}
            actual = {(tile["tile_id"], tile["version"]) for tile in listing["tiles"]}
            if actual != expected:
                yield Violation("P2", f"the catalog lacks {expected - actual} and adds {actual - expected}", {})
            for tile in listing["tiles"]:
                if len(set(tile["replicas"]) - set(tile["unavailable_replicas"])) < 2:
                    yield Violation("P2", "a tile has fewer than two replicas after recovery", tile)

    def _can_be_expired(self, submit: Event) -> bool:
        """Return whether the requested snapshot can have been superseded for longer than the retention."""
        retention_seconds = self._events["setup"][0]["snapshot_retention_seconds"]
        version = submit["requested_version"]
        if version is None or retention_seconds is None:
            return False
        commits = list(itertools.chain.from_iterable(self._commits.values()))
        start_times = [commit.write["start"] for commit in commits if commit.version > version]
        is_earlier_level = self._events["setup"][0].get("max_feature_level") in range(_LAYOUT_ONLY_VERSIONS_LEVEL)
        if is_earlier_level and self._events["compaction"] and all(commit.version != version + 1 for commit in commits):
            # Below that level a swap expires snapshots.
            # One can have taken the next version, at any time after the earlier writes.
            start_times.append(
                max((commit.write["start"] for commit in commits if commit.version <= version), default=0)
            )
        return any(start + retention_seconds < submit["end"] for start in start_times)

    def _check_submits(self) -> Iterator[Violation]:
        first_replies: dict[str, tuple[str, int]] = {}
        for submit in self._events["submit"]:
            code = submit.get("error", {}).get("code")
            if code is None:
                reply = (submit["query_id"], submit["snapshot_version"])
                if first_replies.setdefault(submit["key"], reply) != reply:
                    yield Violation("idempotency", f"expected the first reply {first_replies[submit['key']]}", submit)
                if submit["requested_version"] not in (None, submit["snapshot_version"]):
                    yield Violation("P3", "the query has another snapshot than it requested", submit)
            elif submit["key"] in first_replies and code not in _OUTAGE_CODES:
                yield Violation("idempotency", "the repetition of an accepted query was rejected", submit)
            elif not (_is_refusal(submit) or (code == "invalid_query" and self._can_be_expired(submit))):
                yield from self._check_error(submit)

    def _check_outcomes(self) -> Iterator[Violation]:
        """A result that is lost after its query succeeded keeps its metadata; only its error is checked."""
        replies = (request.get("reply", {}) for request in self._events["request"])
        succeeded_ids = {reply["query_id"] for reply in replies if reply.get("state") == "succeeded"}
        for outcome in self._events["outcome"]:
            if "error" in outcome:
                if outcome["has_output"] and outcome["query_id"] not in succeeded_ids:
                    yield Violation("P4", "a query that did not succeed has output", outcome)
                elif outcome["has_output"] and outcome["is_cancelled"]:
                    yield Violation("release", "a query has output after its release", outcome)
                is_cancellation = outcome["is_cancelled"] and outcome["error"]["code"] in ("cancelled", "conflict")
                if not (is_cancellation or _is_refusal(outcome)):
                    yield from self._check_error(outcome)
            elif outcome["is_cancelled"]:
                yield Violation("release", "a result was read after its cancellation or release", outcome)
            elif outcome["shape"] == "oversized":
                yield Violation("P5", "a query beyond the memory was not refused", outcome)
            else:
                yield from self._check_result(outcome)

    def _list_contents(self, version: int) -> list[int]:
        live_commits = self._find_live_commits(version).values()
        return sorted(commit.content for commit in live_commits if commit.content is not None)

    @functools.cached_property
    def _reuse_digests(self) -> dict[str, dict[str, str]]:
        """The expected digests by query id, if the history has the tiles of reuse_model."""
        if not any(setup.get("workload") == "reuse" for setup in self._events["setup"]):
            return {}
        cases = {
            query_id: (
                json.dumps(submit.get("query") or model.create_query("", submit["shape"], "auto")),
                tuple(self._list_contents(submit["snapshot_version"])),
            )
            for query_id, submit in self._submits.items()
        }
        distinct_cases = sorted(set(cases.values()))
        with ProcessPoolExecutor(_REFERENCE_PROCESS_COUNT, multiprocessing.get_context("spawn")) as executor:
            results = executor.map(reuse_model.compute_digests, *zip(*distinct_cases, strict=True), chunksize=16)
            digests = dict(zip(distinct_cases, results, strict=True))
        return {query_id: digests[case] for query_id, case in cases.items()}

    def _check_result(self, outcome: Event) -> Iterator[Violation]:
        submit = self._submits[outcome["query_id"]]
        version = submit["snapshot_version"]
        contents = self._list_contents(version)
        if outcome["snapshot_version"] != version:
            yield Violation("P3", f"expected the snapshot_version {version} in the result", outcome)
        elif self._reuse_digests:
            if outcome["digests"] != (digests := self._reuse_digests[outcome["query_id"]]):
                yield Violation("P1", f"expected the digests {digests} for {submit.get('query')}", outcome)
        elif model.SHAPES[outcome["shape"]].selects_all_readings() and outcome["contents"] != contents:
            expected, actual = Counter(contents), Counter[int](outcome["contents"])
            difference = f"lacks the contents {list(expected - actual)} and adds {list(actual - expected)}"
            yield Violation("P3", f"the grid {difference}", outcome)
        elif outcome["digests"] != (digests := model.compute_digests(outcome["shape"], tuple(contents))):
            yield Violation("P1", f"expected the digests {digests}", outcome)

    def _list_changes_since_base(self, result: Event) -> list[str]:
        """Return how a result's query differs from the one whose kept state it read; nothing if it read none."""
        submit, base = self._submits[result["query_id"]], self._submits.get(result.get("base_query_id", ""))
        if base is None:
            return []
        tiles, base_tiles = (
            {commit.version for commit in self._find_live_commits(event["snapshot_version"]).values()}
            for event in (submit, base)
        )
        changes = {
            "any": True,
            "added_tiles": tiles - base_tiles,
            "removed_tiles": base_tiles - tiles,
            "time_range": submit.get("query", {}).get("time") != base.get("query", {}).get("time"),
            "lost_node": _has_lost_node(result),
        }
        return [name for name, is_present in changes.items() if is_present]

    def _check_reuse(self) -> Iterator[Violation]:
        """A base is an accepted query of no later snapshot, and neither query forces a strategy."""
        for outcome in self._events["outcome"]:
            if base_id := outcome.get("base_query_id"):
                submit, base = self._submits[outcome["query_id"]], self._submits.get(base_id)
                if base is None or base["snapshot_version"] > submit["snapshot_version"]:
                    yield Violation("reuse", f"the base is unknown or has a later snapshot: {base}", outcome)
                elif {submit["strategy"], base["strategy"]} != {"auto"}:
                    yield Violation("reuse", "a query with a forced strategy has used or kept a state", outcome)

    def _check_replies(self) -> Iterator[Violation]:
        """Check single HTTP replies, including those that a client's retries hid."""
        terminal_replies: dict[str, Event] = {}
        first_outputs: dict[str, Event] = {}
        for request in sorted(self._events["request"], key=lambda request: request["end"]):
            reply = request.get("reply", {})
            if request.get("error", {}).get("code") == "internal":
                yield Violation("P4", "a request failed with an internal error", request)
            if request["path"].endswith("/result.zarr/zarr.json") and "error" not in request:
                first_outputs.setdefault(request["path"].split("/")[3], request)
            if "state" not in reply or request["method"] == "POST":
                continue
            query_id = reply["query_id"]
            terminal, output = terminal_replies.get(query_id), first_outputs.get(query_id)
            if terminal and terminal["end"] < request["start"] and terminal["reply"]["state"] != reply["state"]:
                yield Violation("P4", f"the query had ended as {terminal['reply']['state']}", request)
            if output and output["end"] < request["start"] and reply["state"] != "succeeded":
                yield Violation("P4", "the query had output before it succeeded", request)
            if query_id in self._submits and reply["snapshot_version"] != self._submits[query_id]["snapshot_version"]:
                yield Violation("P3", "the query's snapshot_version has changed", request)
            if reply["state"] in _TERMINAL_STATES:
                terminal_replies.setdefault(query_id, request)


def _order_writes(writes: Sequence[Event]) -> Iterator[Event]:
    """Order each tile's writes by start, and those that overlap in time by _get_order_key."""
    groups_by_tile: dict[str, list[list[Event]]] = defaultdict(list)
    for write in writes:
        groups = groups_by_tile[write["tile_id"]]
        if not groups or all(other["end"] <= write["start"] for other in groups[-1]):
            groups.append([])
        groups[-1].append(write)
    for groups in groups_by_tile.values():
        latest: Event = {"version": 0}
        for group in groups:
            yield from sorted(group, key=functools.partial(_get_order_key, live_content=latest.get("content")))
            latest = max([latest, *group], key=lambda write: write.get("version", 0))


def _get_order_key(write: Event, live_content: int | None) -> tuple[float, bool]:
    """A rejected write precedes the concurrent commits if live_content explains it, and otherwise follows them.

    Of two puts that got the same version, one with replace comes first: the other can only have repeated it.
    """
    if "version" in write:
        return write["version"], not write.get("replace")
    if write["action"] == "delete":
        is_explained = live_content is None and write["error"]["code"] == "not_found"
    else:
        is_explained = live_content not in (None, write["content"]) and not write["replace"]
    return 0 if is_explained else math.inf, False


def _has_lost_node(result: Event) -> bool:
    return bool(result["stats"]["lost_node_count"] > 0 or result["stats"]["driver_epoch"] > 1)


def _is_refusal(event: Event) -> bool:
    """Return whether a query that cannot fit was refused with a reason that has a size."""
    error = event["error"]
    return event["shape"] == "oversized" and error["code"] == "refused" and any(map(str.isdigit, error["message"]))
