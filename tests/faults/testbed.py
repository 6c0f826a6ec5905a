"""A private cluster that holds the base tiles, with the history of its clients."""

import contextlib
from collections import Counter
from collections.abc import Callable, Iterator
from dataclasses import dataclass, replace
from pathlib import Path
from random import Random
from typing import Self

from clusters.isolated import RECOVERY_TIMEOUT_SECONDS, IsolatedCluster
from clusters.waiting import wait_until

from faults import load
from faults.deletion_log import read_deletions
from faults.history import History, get_time
from faults.session import Session, Target
from faults.tiles import create_reuse_tiles, create_tiles

SNAPSHOT_RETENTION_SECONDS = 10

# The two periods are short so that collection runs during the faults. All else has its default.
_SETTINGS = {
    "snapshot_retention_seconds": SNAPSHOT_RETENTION_SECONDS,
    "upload_timeout_seconds": 15,
}

# The scenarios expect errors after the least waits.
_SCENARIO_SETTINGS = {"outage_timeout_seconds": 0}

# Small segments split the tiles, and spread them over all storage nodes.
_COMPACTION_SETTINGS = {"segment_bytes": 256 << 10}


@dataclass(frozen=True, kw_only=True)
class Options:
    storage_count: int = 4
    disks_per_host: int = 1
    """The number of consecutive storage nodes that share an address."""
    rack_count: int = 0
    """The nodes of each role go to the racks in turn; with 0 they have no label."""
    replica_count: int = 2
    core_count: int = 2
    """Of each node, at most. Queries share scans only if they have many tasks per core."""
    uses_tls: bool = False
    """For HTTP, and between the nodes."""
    uses_cache: bool = True
    """Without the disk cache and kept states, every query reads the storage nodes."""
    keeps_states: bool = True
    """Without kept states, a repeated query scans again, and does not wait for an identical one."""
    memory_bytes: int = 16 << 20
    workload: str = "default"
    """The tiles: "default" for those of model, or "reuse" for those of reuse_model."""
    is_compacted: bool = False
    """The cluster has segments, and the load compacts the dataset continuously."""
    starts_with_segments: bool = False
    """The base tiles are compacted, and their files deleted, before the scenario. It needs is_compacted."""
    max_feature_level: int | None = None
    uses_defaults: bool = False
    """The outage timeout and the size of segments are the defaults, and nodes also restart in maintenance."""
    uses_default_periods: bool = False
    """So are the snapshot retention and the upload timeout. Ended and uncommitted tiles then outlast the run."""

    def with_segments(self) -> Self:
        return replace(self, is_compacted=True, starts_with_segments=True)


class Testbed:
    """Three coordinators, some storage nodes and four compute nodes."""

    __test__ = False

    def __init__(self, directory: Path, options: Options) -> None:
        self.history = History(directory / "history.jsonl")
        self._replica_count = options.replica_count
        self._collects_tiles = not options.uses_default_periods
        settings = {"replica_count": options.replica_count, "node.memory": options.memory_bytes}
        if self._collects_tiles:
            settings |= _SETTINGS
        if not options.uses_defaults:
            settings |= _SCENARIO_SETTINGS | (_COMPACTION_SETTINGS if options.is_compacted else {})
        if options.max_feature_level:
            settings["max_feature_level"] = options.max_feature_level
        if not options.uses_cache:
            settings["node.cache_bytes"] = 0
        if not (options.uses_cache and options.keeps_states):
            settings["node.state_bytes"] = 0
        self.cluster = cluster = IsolatedCluster(
            directory, options.storage_count, 4, settings, options.uses_tls, options.disks_per_host
        )
        for index, node in enumerate(cluster.list_nodes() if options.rack_count else []):
            node.rack = f"rack-{index % options.rack_count}"
        cluster.max_core_count = options.core_count
        tiles = (create_reuse_tiles if options.workload == "reuse" else create_tiles)(cluster.disk_directory / "tiles")
        cluster.start_stopped_nodes()
        self.target = Target(
            cluster.get_endpoints(),
            cluster.token,
            "faults",
            tiles,
            self.history,
            cluster.disk_directory,
            cluster.ca_file,
            options.is_compacted,
        )
        self.session = Session(self.target, Random(0))
        retention_seconds = SNAPSHOT_RETENTION_SECONDS if self._collects_tiles else None
        load.ingest_base_tiles(self.session, retention_seconds, options.workload, options.max_feature_level)
        # A resent upload leaves an uncommitted file, which a restore cannot tell from an acknowledged tile.
        if self._collects_tiles:
            assert wait_until(lambda: not self._count_uncommitted_files(), RECOVERY_TIMEOUT_SECONDS)
        if options.starts_with_segments:
            self.compact_and_release(self.session)

    def compact_and_release(self, session: Session) -> None:
        """Compact the dataset, and wait until the storage nodes have only the replicas of its segments."""
        compaction = session.compact_dataset()
        assert "error" not in compaction, compaction
        assert wait_until(lambda: not self._find_surplus_segments(), RECOVERY_TIMEOUT_SECONDS)

    @contextlib.contextmanager
    def record_fault(self, kind: str, is_tolerated: bool) -> Iterator[None]:
        """Record the with block as a fault. At its end, start the stopped nodes and wait for recovery."""
        start = get_time()
        yield
        self.cluster.start_stopped_nodes()
        self.history.record_event("fault", start, kind=kind, is_tolerated=is_tolerated)

    def record_final_state(self, find_corrupt_files: Callable[[], list[str]] = list) -> None:
        for node in self.cluster.nodes.values():
            node.check_process()
        if self.target.is_compacted:
            self.session.compact_dataset()
        load.record_final_state(self.session, lambda: self._find_surplus_files() + find_corrupt_files())
        for deletion in read_deletions(self.cluster.log_directory):
            self.history.record_event("deletion", get_time(), replica_count=self._replica_count, **deletion)

    def _count_uncommitted_files(self) -> int:
        """Valid only before any deletion or compaction."""
        file_count = sum(len(node.list_files("tiles")) for node in self.cluster.get_nodes("storage"))
        return file_count - sum(len(tile["replicas"]) for tile in self.session.client.list_tiles(self.target.dataset))

    def _find_surplus_files(self) -> list[str]:
        """Compare the disks with the catalog: one file per replica of a live tile, and nothing else."""
        surplus_files = []
        tiles = list(self.session.client.list_tiles(self.target.dataset))
        for node in self.cluster.get_nodes("storage") + self.cluster.get_nodes("compute"):
            tile_files = node.list_files("tiles")
            replica_count = sum(node.id in tile["replicas"] for tile in tiles)
            if len(tile_files) != replica_count and not self.target.is_compacted and self._collects_tiles:
                surplus_files.append(f"{node.id} has {len(tile_files)} tile files for {replica_count} replicas")
            if result_files := node.list_files("results"):
                surplus_files.append(f"{node.id} has {len(result_files)} result files, such as {result_files[0]}")
        if self.target.is_compacted and self._collects_tiles:
            surplus_files += self._find_surplus_segments()
        return surplus_files

    def _find_surplus_segments(self) -> list[str]:
        """After a last compaction, the storage nodes have replica_count copies of each segment, and no other tile."""
        status = self.cluster.get_status()
        nodes = self.cluster.get_nodes("storage") + self.cluster.get_nodes("compute")
        copy_counts = Counter(path.name for node in nodes for path in node.list_files("tiles"))
        if list(copy_counts.values()) == [status["replica_count"]] * status["segment_count"]:
            return []
        return [f"{status['segment_count']} segments have the files {dict(copy_counts)}"]
