"""Overlapping queries that exceed the nodes' memory, while regions move or spill files are damaged."""

import contextlib
import functools
import itertools
import os
import threading
from collections.abc import Iterator
from pathlib import Path
from random import Random

from clusters.waiting import wait_until

from faults import load, model
from faults.history import Event
from faults.injector import flip_bit
from faults.scenarios import register_scenario_with
from faults.session import Session
from faults.testbed import Options, Testbed

_CLIENT_SHAPES = ("medium",) * 4 + ("large", "large", "median", "coarse", "filtered", "east", "pacific", "tropics")
_BYTE_STATS = ("bytes_spilled", "bytes_shared", "bytes_cached")
# A percentile's file is read either by a finish or, more rarely, by a task that spills its block.
_DAMAGED_FILE_PREFIXES = ("blocks",) + ("percentile",) * 4


@contextlib.contextmanager
def _run_overlapping_queries(testbed: Testbed) -> Iterator[list[Event]]:
    """Run a client per element of _CLIENT_SHAPES during the with block. The list receives the results' stats."""
    stats: list[Event] = []

    def run_client(index: int, stop: threading.Event) -> None:
        session = Session(testbed.target, Random(index))
        while not stop.is_set():
            outcome = session.run_query(_CLIENT_SHAPES[index])
            if "digests" in outcome:  # the checker reports the others
                stats.append(outcome["stats"])

    with load.run_threads(testbed.history, [functools.partial(run_client, i) for i in range(len(_CLIENT_SHAPES))]):
        yield stats


@register_scenario_with(Options(keeps_states=False))
def move_regions_under_load(testbed: Testbed) -> None:
    """On slow storage links, large tiles are replaced, compute nodes join and leave, and the leader changes."""
    cluster = testbed.cluster
    killed_node, drained_node, _, joining_node = cluster.get_nodes("compute")

    def replace_tiles(stop: threading.Event) -> None:
        """Two of these tiles exceed the sixteenth of the readings after which the regions are derived again."""
        session = Session(testbed.target, Random(0))
        while not stop.wait(2):
            tile_index, content = (session.random.randrange(model.BASE_CONTENT_COUNT) for _ in range(2))
            session.put_tile(f"base-{tile_index}", content, replace=True)

    joining_node.kill_process()
    joining_node.wipe_disk()
    assert wait_until(lambda: cluster.transport.request("DELETE", f"/v1/cluster/nodes/{joining_node.id}"), 30)
    for node in cluster.get_nodes("storage"):
        cluster.network.limit_bandwidth(node.id, "20mbit")
    with load.run_threads(testbed.history, [replace_tiles]), _run_overlapping_queries(testbed) as stats:
        _wait_for_results(stats)
        with testbed.record_fault("join", is_tolerated=True):
            cluster.start_node(joining_node)
            _wait_for_results(stats)
        with testbed.record_fault("drain_and_kill", is_tolerated=True):
            cluster.set_draining(drained_node, True)
            _wait_for_results(stats)
            killed_node.kill_process()
            _wait_for_results(stats)
            cluster.set_draining(drained_node, False)
        with testbed.record_fault("kill_leader", is_tolerated=True):
            cluster.get_leader().kill_process()
            _wait_for_results(stats)
    totals = {name: sum(entry[name] for entry in stats) for name in _BYTE_STATS}
    assert all(totals.values()), f"expected non-zero totals: {totals}"


def _wait_for_results(stats: list[Event]) -> None:
    """Wait for as many further results as there are clients."""
    result_count = len(stats) + len(_CLIENT_SHAPES)
    assert wait_until(lambda: len(stats) >= result_count, 120), f"{len(stats)} of {result_count} results after 120 s"


def _damage_file(path: Path, kind: str, random: Random) -> None:
    with contextlib.suppress(FileNotFoundError):
        if kind == "flip_bit":
            flip_bit(path, random)
        elif kind == "truncate":
            os.truncate(path, 0)
        else:
            path.unlink()


@register_scenario_with(Options(keeps_states=False))
def damage_spill_files(testbed: Testbed) -> None:
    """On one node at a time, the files of blocks or of percentiles get a flipped bit, are truncated or are deleted."""
    cluster, random = testbed.cluster, Random(1)
    nodes = itertools.cycle(cluster.get_nodes("compute"))

    def damage_next_node(prefix: str, kind: str) -> bool:
        paths = [path for path in next(nodes).list_files("spill") if path.name.startswith(prefix)]
        for path in paths:
            _damage_file(path, kind, random)
        return bool(paths)

    with _run_overlapping_queries(testbed) as stats:
        for prefix, kind in itertools.product(_DAMAGED_FILE_PREFIXES, ("flip_bit", "truncate", "delete")):
            with testbed.record_fault(f"{kind}_{prefix}", is_tolerated=True):
                assert wait_until(functools.partial(damage_next_node, prefix, kind), 60), f"no {prefix} file in 60 s"
                _wait_for_results(stats)
        with testbed.record_fault("full_disk", is_tolerated=True):
            node = next(nodes)
            node.set_disk_full(True)
            _wait_for_results(stats)
            node.set_disk_full(False)
    assert "cannot keep spilled blocks" in testbed.cluster.read_logs()
