"""Disks from before a restore of the catalog that return after it."""

import shutil
import signal
import time
from collections.abc import Callable

from clusters.isolated import RECOVERY_TIMEOUT_SECONDS, IsolatedNode
from clusters.network import run_tool
from clusters.waiting import wait_until

from faults import model
from faults.scenarios import register_scenario, split_coordinators
from faults.testbed import Testbed
from kelvin.ingest import find_command
from kelvin.transport import Retry


def download_backup(testbed: Testbed) -> bytes:
    return testbed.cluster.transport.request("GET", "/v1/cluster/backup").data


def restart_from_backup(testbed: Testbed, backup: bytes, run_faults: Callable[[], None] = lambda: None) -> None:
    """Save the coordinators' disks, and restart them from backup. run_faults precedes their start."""
    cluster = testbed.cluster
    backup_file = cluster.disk_directory / "backup"
    backup_file.write_bytes(backup)
    with testbed.record_fault("restore", is_tolerated=False):
        for node in cluster.get_nodes("coordinator"):
            node.kill_process()
            node.save_disk()
            node.wipe_disk()
            run_tool(find_command(), "cluster", "restore", str(backup_file), str(node.data_directory))
        run_faults()


def enable_collection(testbed: Testbed, lost_tile_count: int) -> None:
    path = f"/v1/cluster/collection?delete_tile_count={lost_tile_count}"
    testbed.cluster.transport.request("PUT", path, retry=Retry(RECOVERY_TIMEOUT_SECONDS))


def restore_backup(testbed: Testbed, backup: bytes, lost_tile_count: int = 0) -> None:
    """Restart the coordinators from backup, which lacks lost_tile_count tiles, and enable collection."""
    restart_from_backup(testbed, backup)
    enable_collection(testbed, lost_tile_count)


def _restore_catalog(testbed: Testbed) -> None:
    """Save the coordinators' disks three elections after a backup, restore it, and ingest ten tiles."""
    backup = download_backup(testbed)
    for _ in range(3):
        with testbed.record_fault("kill", is_tolerated=True):
            testbed.cluster.get_leader().kill_process()
    restore_backup(testbed, backup)
    for index in range(10):
        assert "version" in testbed.session.put_tile(f"new-{index}", model.BASE_CONTENT_COUNT + index)


def _swap_disk(node: IsolatedNode) -> None:
    """Stop the node, and exchange its disk with its saved copy."""
    node.kill_process()
    current = shutil.copytree(node.data_directory, node.data_directory.with_suffix(".current"))
    node.restore_disk()
    saved = node.data_directory.with_suffix(".saved")
    shutil.rmtree(saved)
    current.rename(saved)


def _wait_for_log_text(testbed: Testbed, node: IsolatedNode, text: str) -> None:
    log_file = testbed.cluster.directory / "logs" / f"{node.id}.log"
    assert wait_until(lambda: text in log_file.read_text(), RECOVERY_TIMEOUT_SECONDS), f"{log_file} lacks {text!r}"


@register_scenario
def roll_back_follower_across_restore(testbed: Testbed) -> None:
    """The old disk has had more elections than the restored ones, and takes no part in the next."""
    _restore_catalog(testbed)
    leader, (follower, _) = split_coordinators(testbed)
    with testbed.record_fault("older_disk", is_tolerated=False):
        _swap_disk(follower)
        testbed.cluster.start_node(follower)
        _wait_for_log_text(testbed, follower, "have different catalogs")
        leader.send_signal(signal.SIGSTOP)
        time.sleep(3)
        leader.send_signal(signal.SIGCONT)
        assert "digests" in testbed.session.run_query()
        follower.kill_process()
        follower.wipe_disk()
    assert "digests" in testbed.session.run_query()


@register_scenario
def roll_back_all_coordinators_across_restore(testbed: Testbed) -> None:
    """No node joins the old catalog, even after a restart, so that no tile is omitted or collected."""
    _restore_catalog(testbed)
    cluster = testbed.cluster
    with testbed.record_fault("older_disks", is_tolerated=False):
        for node in cluster.get_nodes("coordinator"):
            _swap_disk(node)
        for node in cluster.get_nodes("storage"):
            node.kill_process()
        for node in cluster.get_nodes("coordinator") + cluster.get_nodes("storage"):
            cluster.start_node(node)
        for node in cluster.get_nodes("storage") + cluster.get_nodes("compute"):
            _wait_for_log_text(testbed, node, "which a restore has replaced")
        assert {entry["role"] for entry in cluster.get_status()["nodes"] if entry["state"] == "live"} == {"coordinator"}
        for node in cluster.get_nodes("coordinator"):
            _swap_disk(node)
    assert "digests" in testbed.session.run_query()
