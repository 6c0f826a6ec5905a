"""Turns the nodes' logs into the history's events of deleted files whose readings other files keep."""

import re
from collections import defaultdict
from collections.abc import Iterable, Iterator
from pathlib import Path

from faults.history import Event

_FULL_READ = re.compile(r"read the tile blob (\w+) in full")
_DELETION = re.compile(r"deleted the tile blobs \[([^]]*)\]: (?:they are surplus|their files are damaged)")
_RELEASE = re.compile(r"releasing \d+ files of dataset .*, whose tiles are in the blobs \[([^]]*)\]")
_RELEASED_SEGMENTS = re.compile(r"; released segments: \[([^]]*)\]")


def read_released_segment_ids(log_paths: Iterable[Path]) -> set[int]:
    """Return the blob ids of the segments that the leaders have released as inputs of a swap."""
    id_lists = [ids for path in log_paths for ids in _RELEASED_SEGMENTS.findall(path.read_text(errors="replace"))]
    return {int(blob_id, 16) for blob_id in re.findall(r"\w+", " ".join(id_lists))}


def read_deletions(log_directory: Path) -> Iterator[Event]:
    """Yield each deletion's kept blob, and the other nodes that have read it. Clocks can differ, so it has no time."""
    logs = {path.stem: path.read_text(errors="replace") for path in sorted(log_directory.glob("*.log"))}
    reader_ids: dict[str, set[str]] = defaultdict(set)
    for node_id, log in logs.items():
        for blob_id in _FULL_READ.findall(log):
            reader_ids[blob_id].add(node_id)
    for node_id, log in logs.items():
        for kind, pattern in (("copy", _DELETION), ("release", _RELEASE)):
            for blob_id in re.findall(r"\w+", " ".join(pattern.findall(log))):
                readers = sorted(reader_ids[blob_id] - {node_id})
                yield {"kind": kind, "node_id": node_id, "blob_id": blob_id, "reader_ids": readers}
