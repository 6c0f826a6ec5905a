"""Requests that the random load does not send: masked queries, and concurrent writes of one tile."""

from concurrent.futures import ThreadPoolExecutor
from random import Random

from faults import model
from faults.session import Session
from faults.testbed import Testbed

_ROUND_COUNT = 120
_ROUNDS_PER_QUERY = 20
_ROUNDS_PER_FAULT = 50


def query_with_masks(testbed: Testbed) -> None:
    """Masked results equal the model's under every strategy, without and with the loss of a compute node."""
    session = testbed.session
    queries = [(name, strategy) for name, shape in model.SHAPES.items() if shape.mask for strategy in shape.strategies]
    for query in queries:
        assert "digests" in session.run_query(*query)
    with testbed.record_fault("kill", is_tolerated=True):
        submits = [session.submit_query(*query) for query in queries]
        testbed.cluster.nodes["compute-1"].kill_process()
        for submit in submits:
            assert "digests" in session.fetch_outcome(submit)
            session.release_query(submit["query_id"])


def write_one_tile_concurrently(testbed: Testbed) -> None:
    """Two clients put, replace or delete one tile from the same base_version, also while the leader is killed."""
    random = Random(1)
    sessions = [Session(testbed.target, Random(seed)) for seed in (2, 3)]
    contents = [None, *range(model.BASE_CONTENT_COUNT, model.BASE_CONTENT_COUNT + 4)]
    with ThreadPoolExecutor(len(sessions)) as executor:
        for round_number in range(1, _ROUND_COUNT + 1):
            leader = testbed.cluster.get_leader()
            version = testbed.session.transport.request_json("GET", "/v1/datasets")["version"]
            futures = [
                executor.submit(
                    session.write_at_version, "shared", random.choice(contents), random.random() < 0.8, version
                )
                for session in sessions
            ]
            if round_number % _ROUNDS_PER_FAULT == 0:
                with testbed.record_fault("kill", is_tolerated=True):
                    leader.kill_process()
            for write in [future.result() for future in futures]:
                if write.get("version", 0) > version:
                    testbed.session.retry_write(write)
            if round_number % _ROUNDS_PER_QUERY == 0:
                assert "digests" in testbed.session.run_query()
