"""Faults of the compute nodes' disk caches."""

import os
import time
from pathlib import Path
from random import Random

from clusters.waiting import wait_until

from faults import load, model
from faults.injector import flip_bit
from faults.scenarios import register_scenario_with
from faults.scenarios_disks import inject_io_errors
from faults.scenarios_restores import download_backup, restore_backup
from faults.testbed import Options, Testbed

# A query that starts from a kept state does not read the cache.
_register_cache_scenario = register_scenario_with(Options(keeps_states=False))


def _list_cache_files(testbed: Testbed) -> list[Path]:
    return [node.data_directory / "cache" for node in testbed.cluster.get_nodes("compute")]


def _count_cached_bytes(testbed: Testbed) -> int:
    """Run a query that must succeed, and return its bytes_cached."""
    outcome = testbed.session.run_query()
    assert "digests" in outcome, outcome
    return int(outcome["stats"]["bytes_cached"])


def _warm_caches(testbed: Testbed) -> None:
    assert wait_until(lambda: _count_cached_bytes(testbed) > 0, 30), "no query had a cache hit"


@_register_cache_scenario
def damage_caches(testbed: Testbed) -> None:
    """Under load, the files get flipped bits, another node's contents, and a length of 0."""
    _warm_caches(testbed)
    random = Random(1)
    paths = _list_cache_files(testbed)
    with testbed.record_fault("damaged_cache", is_tolerated=True), load.run_load(testbed.target, seed=1):
        for _ in range(20):
            flipped, overwritten, truncated, source = random.sample(paths, 4)
            for _ in range(10):
                flip_bit(flipped, random)
            with overwritten.open("r+b") as file:
                file.write(source.read_bytes())
            os.truncate(truncated, 0)
            time.sleep(0.5)
    assert "the disk cache failed" in testbed.cluster.read_logs()
    _warm_caches(testbed)


@_register_cache_scenario
def fail_cache_disk(testbed: Testbed) -> None:
    """Under load, every read and write of one node's cache file fails, and then takes 5 s."""
    node = testbed.cluster.nodes["compute-1"]
    for fault in ("error=EIO", "delay_enter=5s"):
        _warm_caches(testbed)
        with (
            testbed.record_fault("failed_cache", is_tolerated=True),
            load.run_load(testbed.target, seed=1),
            inject_io_errors(node, "pread64,writev", [node.data_directory / "cache"], fault),
        ):
            time.sleep(8)
    _warm_caches(testbed)


@_register_cache_scenario
def fill_cache_disks(testbed: Testbed) -> None:
    """The caches give up their space when the disks fill, and are used again afterwards."""
    _warm_caches(testbed)
    nodes = testbed.cluster.get_nodes("compute")
    with testbed.record_fault("full_disk", is_tolerated=True):
        for node in nodes:
            node.set_disk_full(True)
        assert wait_until(lambda: not any(path.stat().st_size for path in _list_cache_files(testbed)), 10)
        assert _count_cached_bytes(testbed) == 0
        for node in nodes:
            node.set_disk_full(False)
    _warm_caches(testbed)


@_register_cache_scenario
def outdate_caches(testbed: Testbed) -> None:
    """Cached tiles are replaced, before and after a restore, and then the nodes return with their earlier disks."""
    cluster = testbed.cluster
    _warm_caches(testbed)
    for node in cluster.get_nodes("compute"):
        node.save_disk()
    assert "version" in testbed.session.put_tile("base-0", model.BASE_CONTENT_COUNT, replace=True)
    _warm_caches(testbed)
    restore_backup(testbed, download_backup(testbed))
    assert "version" in testbed.session.put_tile("base-0", model.BASE_CONTENT_COUNT + 1, replace=True)
    _warm_caches(testbed)
    with testbed.record_fault("older_disks", is_tolerated=False):
        for node in cluster.get_nodes("compute"):
            node.kill_process()
            node.restore_disk()
    assert _count_cached_bytes(testbed) == 0
    _warm_caches(testbed)
