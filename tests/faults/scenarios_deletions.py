"""Bulk deletion, on a dataset outside the history. The final check requires that its files are gone."""

import itertools
import json
import signal
import threading
from concurrent.futures import ThreadPoolExecutor
from random import Random

from faults.scenarios import register_scenario
from faults.session import OPERATION_TIMEOUT_SECONDS, Session
from faults.testbed import Testbed
from kelvin.transport import JsonObject

_DATASET = "bulk"
_TILE_COUNT = 48
_TILES_PER_DELETION = 3


@register_scenario
def lose_leader_during_deletions(testbed: Testbed) -> None:
    """A storage node is down meanwhile. Each tile is reported once, and a delayed retry deletes no later tile."""
    cluster, session = testbed.cluster, testbed.session
    _generate_tiles(testbed)
    tile_ids = _list_tile_ids(session)
    kept_ids, deleted_ids = tile_ids[::4], [tile_id for index, tile_id in enumerate(tile_ids) if index % 4]
    base_version = session.transport.request_json("GET", "/v1/datasets")["version"]
    batches = list(itertools.batched(deleted_ids, _TILES_PER_DELETION))
    has_first_reply = threading.Event()

    def delete_batch(index: int) -> JsonObject:
        transport = Session(testbed.target, Random(index)).transport
        transport.idempotency_key = f"deletion-{index}"
        body = json.dumps({"filter": {"tile_ids": batches[index]}, "base_version": base_version}).encode()
        reply = transport.request_json("POST", f"/v1/datasets/{_DATASET}/deletions", body)
        has_first_reply.set()
        return reply

    with testbed.record_fault("kill", is_tolerated=True), ThreadPoolExecutor(4) as executor:
        leader = cluster.get_leader()
        cluster.nodes["storage-1"].kill_process()
        pending_replies = executor.map(delete_batch, range(len(batches)))
        assert has_first_reply.wait(OPERATION_TIMEOUT_SECONDS)
        leader.send_signal(signal.SIGSTOP)
        replies = list(pending_replies)
        leader.kill_process()
    assert [sorted(reply["tile_ids"]) for reply in replies] == list(map(list, batches)), replies
    assert _list_tile_ids(session) == kept_ids

    _generate_tiles(testbed)
    for index in range(len(batches)):
        delete_batch(index)
    assert _list_tile_ids(session) == tile_ids
    session.client.delete_dataset(_DATASET)


def _generate_tiles(testbed: Testbed) -> None:
    testbed.cluster.run_command("generate", _DATASET, f"--tiles={_TILE_COUNT}", "--size=8")


def _list_tile_ids(session: Session) -> list[str]:
    return sorted(tile["tile_id"] for tile in session.client.list_tiles(_DATASET))
