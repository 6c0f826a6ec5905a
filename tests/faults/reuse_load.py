"""A load of repeated, identical and extended queries, beside writes that leave most kept states valid."""

import contextlib
import dataclasses
import functools
import re
import threading
import time
from random import Random

from clusters.waiting import wait_until

from faults import load, model, reuse_model
from faults.history import Event, History, get_time
from faults.injector import Injector
from faults.scenarios_compaction import kill_nodes_during_adoption
from faults.scenarios_restores import download_backup, enable_collection, restart_from_backup
from faults.session import Session, Target
from faults.testbed import Testbed
from kelvin.errors import ConflictError

_QUERY_CLIENT_COUNT = 6
_WRITE_INTERVAL_SECONDS = 1
_LOST_TILE_COUNT = 3


def run_load(target: Target, seed: str) -> contextlib.AbstractContextManager[None]:
    """Run the load during a with block. seed is also a part of the ids of new tiles."""
    sessions = [Session(target, Random(f"{seed} query {index}")) for index in range(_QUERY_CLIENT_COUNT)]
    writer = functools.partial(_run_writes, Session(target, Random(f"{seed} write")), seed)
    compactor = functools.partial(load.run_compactions, Session(target, Random(f"{seed} compaction")))
    compactors = [compactor] if target.is_compacted else []
    readers = [functools.partial(_run_queries, session) for session in sessions]
    return load.run_threads(target.history, [writer, *compactors, *readers])


def restore_older_catalog(testbed: Testbed, injector: Injector) -> None:
    """Restore a backup that lacks some tiles, after every family has kept a state that includes them.

    If the target is compacted, a swap includes them too. Leaders and storage nodes are killed while the restored
    catalog searches for the segments.
    """
    assert wait_until(injector.has_full_redundancy, load.RELEASE_TIMEOUT_SECONDS)
    backup = download_backup(testbed)
    # The restore undoes these writes, so they and their queries stay out of the checked history.
    lost_history = History(testbed.cluster.directory / "lost_history.jsonl")
    session = Session(dataclasses.replace(testbed.target, history=lost_history), Random(1))
    for index in range(_LOST_TILE_COUNT):
        assert "version" in session.put_tile(f"lost-{index}", index)
    for family in reuse_model.FAMILIES:
        query = family | {"dataset": testbed.target.dataset, "time": ["2026-01-01T00", "2026-01-07T00"]}
        submit = session.submit_custom_query(query)
        assert "digests" in session.fetch_outcome(submit)
        session.release_query(submit["query_id"])
    if testbed.target.is_compacted:
        assert "error" not in session.compact_dataset()

    def kill_nodes() -> None:
        start = get_time()
        kill_nodes_during_adoption(testbed)
        testbed.history.record_event("fault", start, kind="kill", is_tolerated=True)

    restart_from_backup(testbed, backup, kill_nodes)
    try:
        enable_collection(testbed, _LOST_TILE_COUNT)
    except ConflictError as error:  # faults also leave files that were never committed, or whose deletion was undone
        (parameter,) = re.findall(r"delete_tile_count=\d+", str(error))
        testbed.cluster.transport.request("PUT", f"/v1/cluster/collection?{parameter}")
    for index in range(_LOST_TILE_COUNT):
        assert "version" in testbed.session.put_tile(f"lost-{index}", _LOST_TILE_COUNT + index)


def _run_writes(session: Session, tile_prefix: str, stop: threading.Event) -> None:
    """Mostly add tiles. Replace or delete some, and keep one with extreme values for a few seconds at times."""
    random = session.random
    tile_ids: list[str] = []
    writes: list[Event] = []
    while not stop.wait(_WRITE_INTERVAL_SECONDS):
        draw, content = random.random(), random.choice(reuse_model.SMALL_CONTENTS)
        if draw < 0.55 or not tile_ids:
            tile_ids.append(f"{tile_prefix}-{len(tile_ids)}")
            writes.append(session.put_tile(tile_ids[-1], content))
        elif draw < 0.7:
            session.put_tile(random.choice(tile_ids), content, replace=True)
        elif draw < 0.85:
            session.delete_tile(random.choice(tile_ids))
        elif draw < 0.92:
            tile_index, content = (random.randrange(model.BASE_CONTENT_COUNT) for _ in range(2))
            session.put_tile(f"base-{tile_index}", content, replace=True)
        elif draw < 0.97:
            session.retry_write(random.choice(writes))
        else:
            session.put_tile("extreme", random.choice(reuse_model.EXTREME_CONTENTS), replace=True)
            stop.wait(4)
            session.delete_tile("extreme")


def _run_queries(session: Session, stop: threading.Event) -> None:
    random = session.random
    versions: list[int] = []
    while not stop.is_set():
        query = reuse_model.draw_query(session.target.dataset, random)
        if versions and random.random() < 0.15:
            query["snapshot_version"] = random.choice(versions[-3:])
        copy_count = random.choice((1, 1, 1, 3))
        if copy_count > 1 and random.random() < 0.3:
            query = reuse_model.remove_bases(query, random)
        submits = [session.submit_custom_query(query) for _ in range(copy_count)]
        submits = [submit for submit in submits if "error" not in submit]
        versions += [submit["snapshot_version"] for submit in submits[:1]]
        for submit in submits[1:]:  # records whether it waits for an identical query
            session.poll_status(submit["query_id"])
        if len(submits) > 1 and random.random() < 0.3:  # the others can be waiting for this one
            time.sleep(random.uniform(0, 0.3))
            session.release_query(submits[0]["query_id"])
            session.fetch_outcome(submits.pop(0), is_cancelled=True)
        for submit in submits:
            session.fetch_outcome(submit)
        for submit in submits[:-1]:  # after the wait for the last, a fault can have destroyed their slices
            session.fetch_outcome(submit)
        for submit in submits:
            session.release_query(submit["query_id"])
