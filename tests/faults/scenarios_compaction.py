"""Compaction under faults that the random ones lack: power losses, damaged segments, rollbacks and restores."""

import contextlib
import dataclasses
import mmap
import os
import signal
import time
from collections import defaultdict
from pathlib import Path
from random import Random

import pytest
from clusters.isolated import RECOVERY_TIMEOUT_SECONDS
from clusters.network import run_tool
from clusters.tile_files import get_format_version
from clusters.waiting import wait_until

from faults import load, model
from faults.deletion_log import read_released_segment_ids
from faults.history import History
from faults.scenarios import assert_error, register_scenario_with
from faults.scenarios_restores import download_backup, enable_collection, restart_from_backup
from faults.scenarios_rollbacks import roll_back_coordinators
from faults.session import Session
from faults.testbed import Options, Testbed
from kelvin.errors import KelvinError

_MIN_SEGMENT_FORMAT_VERSION = 3
_UNDONE_TILE_COUNT = 3
_SECTOR_LENGTH = 512
_BACKUP_TIMEOUT_SECONDS = 6
"""Longer than an acknowledgement waits for the backup."""

register_compaction_scenario = register_scenario_with(Options(uses_cache=False, is_compacted=True))


def _list_copies(testbed: Testbed) -> dict[str, list[Path]]:
    """Return the paths of the storage nodes' tiles and segments, by file name."""
    copies = defaultdict(list)
    for node in testbed.cluster.get_nodes("storage"):
        for path in node.list_files("tiles"):
            copies[path.name].append(path)
    return copies


def _wait_for_file_change(testbed: Testbed, is_deletion: bool) -> None:
    """Return as soon as the storage nodes have a new segment or, if is_deletion, have deleted an input segment."""
    deadline = time.monotonic() + RECOVERY_TIMEOUT_SECONDS
    previous_names = _list_segment_names(testbed)
    while time.monotonic() < deadline:
        names = _list_segment_names(testbed)
        if _has_released_segment(testbed, previous_names - names) if is_deletion else names - previous_names:
            return
        previous_names = names
        time.sleep(0.005)
    raise TimeoutError(f"no segment was {'deleted' if is_deletion else 'written'} in {RECOVERY_TIMEOUT_SECONDS} s")


def _has_released_segment(testbed: Testbed, file_names: set[str]) -> bool:
    """The nodes also delete the segments of abandoned tasks, and those without a retained tile."""
    if not file_names:
        return False
    cluster = testbed.cluster
    log_paths = [cluster.log_directory / f"{node.id}.log" for node in cluster.get_nodes("coordinator")]
    return not read_released_segment_ids(log_paths).isdisjoint(int(name, 16) for name in file_names)


def _list_segment_names(testbed: Testbed) -> set[str]:
    names = set()
    for name, paths in _list_copies(testbed).items():
        with contextlib.suppress(FileNotFoundError), paths[0].open("rb") as file:
            if get_format_version(file.read(_SECTOR_LENGTH)) >= _MIN_SEGMENT_FORMAT_VERSION:
                names.add(name)
    return names


@register_compaction_scenario
def lose_power_during_compaction(testbed: Testbed) -> None:
    """Under load, every process is killed while segments are written, and again while inputs are deleted."""
    with load.run_load(testbed.target, 1):
        for is_deletion in (False, True):
            _wait_for_file_change(testbed, is_deletion)
            with testbed.record_fault("power_loss_all", is_tolerated=True):
                for node in testbed.cluster.nodes.values():
                    node.send_signal(signal.SIGKILL)
                for node in testbed.cluster.nodes.values():
                    node.kill_process()
                testbed.cluster.destroy_packs()


@register_compaction_scenario
def damage_segments(testbed: Testbed) -> None:
    """Parity restores a sector that is lost in both copies. Only their files restore the tiles of a lost segment."""
    session, random = testbed.session, Random(1)
    testbed.compact_and_release(session)
    originals = {name: paths[0].read_bytes() for name, paths in _list_copies(testbed).items()}

    def has_original_copies() -> bool:
        with contextlib.suppress(FileNotFoundError):
            contents = {name: [path.read_bytes() for path in paths] for name, paths in _list_copies(testbed).items()}
            return contents == {name: [content] * 2 for name, content in originals.items()}
        return False

    with testbed.record_fault("lost_sectors", is_tolerated=True):
        for index, (name, paths) in enumerate(sorted(_list_copies(testbed).items())):
            # Every other sector is in the index.
            offset = _SECTOR_LENGTH * (
                random.randrange(len(originals[name]) // 2 // _SECTOR_LENGTH) if index % 2 else 0
            )
            for path in paths:
                with path.open("r+b") as file:
                    os.pwrite(file.fileno(), bytes(_SECTOR_LENGTH), offset)
        assert "digests" in session.run_query()
        assert wait_until(has_original_copies, RECOVERY_TIMEOUT_SECONDS)
    # A quarantined copy would restore the segment that is lost next.
    nodes = testbed.cluster.get_nodes("storage")
    assert wait_until(lambda: not any(node.list_files("corrupt") for node in nodes), RECOVERY_TIMEOUT_SECONDS)

    with testbed.record_fault("lost_segment", is_tolerated=False):
        for path in min(_list_copies(testbed).items())[1]:
            os.truncate(path, 0)  # a node may still have the file open
            path.unlink()
        assert_error(session.run_query(), ["data_unavailable"], "base-")
        lost_ids = [tile["tile_id"] for tile in session.client.list_tiles("faults") if not tile["replicas"]]
        assert 0 < len(lost_ids) < model.BASE_CONTENT_COUNT, lost_ids
        for tile_id in lost_ids:
            assert "version" in session.put_tile(tile_id, int(tile_id.removeprefix("base-")))
        assert "digests" in session.run_query()


def _set_backup_disks_full(testbed: Testbed, is_full: bool) -> None:
    """Restart the storage nodes with or without a full file system for backups."""
    with testbed.record_fault("backup_disks", is_tolerated=True):
        for node in testbed.cluster.get_nodes("storage"):
            node.stop_process()
            directory = node.data_directory / "catalog-backups"
            if is_full:
                directory.mkdir(exist_ok=True)
                run_tool("mount", "-t", "tmpfs", "-o", f"size={mmap.PAGESIZE}", "backups", str(directory))
                (directory / "padding").write_bytes(bytes(mmap.PAGESIZE))
            else:
                run_tool("umount", str(directory))


@register_compaction_scenario
def lose_segment_before_release(testbed: Testbed) -> None:
    """The inputs are kept while the catalog's backup lacks the swap, and replace a segment that is lost meanwhile."""
    tile_names = set(_list_copies(testbed))
    _set_backup_disks_full(testbed, True)
    assert "error" not in testbed.session.compact_dataset()
    time.sleep(_BACKUP_TIMEOUT_SECONDS)
    assert tile_names <= _list_copies(testbed).keys()

    lost_name = min(_list_segment_names(testbed))
    with testbed.record_fault("lost_new_segment", is_tolerated=False):
        for node in testbed.cluster.get_nodes("storage"):
            node.kill_process()
        for path in _list_copies(testbed)[lost_name]:
            path.unlink()
        _set_backup_disks_full(testbed, False)
        assert wait_until(lambda: tile_names.isdisjoint(_list_copies(testbed)), RECOVERY_TIMEOUT_SECONDS)
    assert lost_name not in _list_copies(testbed)
    assert "digests" in testbed.session.run_query()


@register_compaction_scenario
def lose_segments_under_queries(testbed: Testbed) -> None:
    """Queries that were accepted before the loss of every new segment continue on its inputs."""
    session = testbed.session
    _set_backup_disks_full(testbed, True)
    assert "error" not in session.compact_dataset()
    copies = _list_copies(testbed)
    with testbed.record_fault("lost_new_segments", is_tolerated=True):
        for name in _list_segment_names(testbed):
            for path in copies[name]:
                os.truncate(path, 0)  # a node may still have the file open
                path.unlink()
        submits = [session.submit_query("medium", "partitioned"), session.submit_query("coarse", "auto")]
        for submit in submits:
            assert "digests" in session.fetch_outcome(submit)
            session.release_query(submit["query_id"])
    _set_backup_disks_full(testbed, False)


def kill_nodes_during_adoption(testbed: Testbed) -> None:
    """Start the coordinators, and kill the leader and a storage node at three times after an election."""
    cluster = testbed.cluster
    for node, delay_seconds in zip(cluster.get_nodes("storage"), (0, 0.7, 1.5), strict=False):
        node.kill_process()
        for coordinator in cluster.get_nodes("coordinator"):
            if coordinator.process is None:
                cluster.start_node(coordinator)
        leader_id = testbed.session.client.get_cluster_status()["leader"]
        cluster.start_node(node)
        time.sleep(delay_seconds)
        cluster.nodes[leader_id].kill_process()


@register_compaction_scenario
def restore_catalog_from_before_compaction(testbed: Testbed) -> None:
    """The coordinators return with disks that name deleted files, and that catalog is then restored.

    The backup has tiles and segments. The later segments lack a tile that it retains, and have tiles that it lacks.
    Leaders and storage nodes are killed while the restored catalog searches for them.
    """
    session, cluster = testbed.session, testbed.cluster
    testbed.compact_and_release(session)
    for index in range(model.BASE_CONTENT_COUNT):
        assert "version" in session.put_tile(f"new-{index}", model.BASE_CONTENT_COUNT + index)
    assert "version" in session.delete_tile("base-0")
    for node in cluster.get_nodes("coordinator"):
        node.save_disk()
    earlier_segment_names = _list_segment_names(testbed)

    # The restore undoes these writes, so they are not part of the history.
    undone_history = History(cluster.disk_directory / "undone.jsonl")
    undone_session = Session(dataclasses.replace(testbed.target, history=undone_history), Random(1))
    for index in range(_UNDONE_TILE_COUNT):
        assert "version" in undone_session.put_tile(f"undone-{index}", model.CONTENT_COUNT - 1 - index)

    def has_rewritten_segment() -> bool:
        """The segments of base-0 become stale once that tile is purged."""
        testbed.compact_and_release(undone_session)
        return bool(earlier_segment_names - _list_copies(testbed).keys())

    assert wait_until(has_rewritten_segment, RECOVERY_TIMEOUT_SECONDS)
    copies = _list_copies(testbed)

    with testbed.record_fault("older_disks", is_tolerated=False):
        roll_back_coordinators(testbed)
        restart_from_backup(testbed, download_backup(testbed), lambda: kill_nodes_during_adoption(testbed))
        assert_error(undone_session.compact_dataset(), ["refused"], "enable-collection")
        with pytest.raises(KelvinError, match=rf"\b{_UNDONE_TILE_COUNT}\b"):
            enable_collection(testbed, 0)
        assert _list_copies(testbed) == copies
        assert "digests" in session.run_query()
        enable_collection(testbed, _UNDONE_TILE_COUNT)
