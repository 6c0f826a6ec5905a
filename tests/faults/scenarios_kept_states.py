"""Faults of the states that compute nodes keep for repeated queries."""

import dataclasses
import os
import time
from random import Random

from clusters.waiting import wait_until

from faults import load, model
from faults.history import History
from faults.injector import flip_bit
from faults.scenarios import register_scenario
from faults.scenarios_restores import download_backup, restore_backup
from faults.session import Session
from faults.testbed import Testbed


def _count_reused_bytes(testbed: Testbed) -> int:
    """Run a query that must succeed, and return its bytes_reused."""
    outcome = testbed.session.run_query()
    assert "digests" in outcome, outcome
    return int(outcome["stats"]["bytes_reused"])


def _wait_for_reuse(testbed: Testbed) -> None:
    assert wait_until(lambda: _count_reused_bytes(testbed) > 0, 60), "no query started from a kept state"


@register_scenario
def damage_kept_states(testbed: Testbed) -> None:
    """The files are zeroed. Then, under load, they get flipped bits, another node's contents, and a length of 0."""
    _wait_for_reuse(testbed)
    random = Random(1)
    paths = [node.data_directory / "states" for node in testbed.cluster.get_nodes("compute")]
    with testbed.record_fault("damaged_states", is_tolerated=True):
        for path in paths:
            path.write_bytes(bytes(path.stat().st_size))
        assert _count_reused_bytes(testbed) == 0
        with load.run_load(testbed.target, seed=1):
            for _ in range(16):
                flipped, overwritten, truncated, source = random.sample(paths, 4)
                flip_bit(flipped, random)
                with overwritten.open("r+b") as file:
                    file.write(source.read_bytes())
                os.truncate(truncated, 0)
                time.sleep(0.5)
    assert "the file of kept states failed" in testbed.cluster.read_logs()
    _wait_for_reuse(testbed)


@register_scenario
def outdate_kept_states(testbed: Testbed) -> None:
    """A restore undoes a write that a kept state includes, and its tile id is used again. Then a tile is deleted."""
    session = testbed.session
    _wait_for_reuse(testbed)
    backup = download_backup(testbed)
    # The restore undoes this write, so it and its queries stay out of the checked history.
    lost_history = History(testbed.cluster.directory / "lost_history.jsonl")
    lost_session = Session(dataclasses.replace(testbed.target, history=lost_history), Random(1))
    lost_version = lost_session.put_tile("new", model.BASE_CONTENT_COUNT)["version"]
    assert wait_until(lambda: lost_session.run_query()["stats"]["bytes_reused"] > 0, 60)
    restore_backup(testbed, backup, lost_tile_count=1)
    assert session.put_tile("new", model.BASE_CONTENT_COUNT + 1)["version"] > lost_version
    _wait_for_reuse(testbed)
    assert "version" in session.delete_tile("base-1")
    _wait_for_reuse(testbed)
