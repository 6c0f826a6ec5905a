"""Faults of time: outages that exceed the timeouts, and wall clocks that disagree."""

import itertools
import signal
import subprocess
import time
from datetime import datetime

from clusters.isolated import RECOVERY_TIMEOUT_SECONDS
from clusters.waiting import wait_until

from faults import directed_load, load
from faults.scenarios import register_scenario, register_uncached_scenario
from faults.testbed import Testbed

_LONG_FAULT_SECONDS = 65  # exceeds the clients' retry timeout, the session lease and the planning timeout

# The coordinators differ by more than the testbed's retention periods, and by less than the lifetime of a URL.
_COORDINATOR_OFFSETS_SECONDS = (-400, 150, 400)
_DATA_NODE_OFFSETS_SECONDS = (-400 * 86400, 3600, 400 * 86400, -3600)


@register_uncached_scenario
def exceed_timeouts(testbed: Testbed) -> None:
    """Under load, the leader and a driver are paused and a storage node is isolated. All resume with stale state."""
    cluster, session = testbed.cluster, testbed.session
    blocks = cluster.network.create_isolation("storage-1")
    with load.run_load(testbed.target, seed=1):
        submit = session.submit_query("large", "partitioned")
        query = session.client.get_query(submit["query_id"])
        assert wait_until(lambda: query.get_status()["driver"], RECOVERY_TIMEOUT_SECONDS)
        paused_nodes = [cluster.nodes[query.get_status()["driver"]], cluster.get_leader()]
        with testbed.record_fault("long_fault", is_tolerated=True):
            for node in paused_nodes:
                node.send_signal(signal.SIGSTOP)
            cluster.network.add_blocks(blocks)
            end_time = time.monotonic() + _LONG_FAULT_SECONDS
            assert "digests" in session.fetch_outcome(submit)
            time.sleep(max(0, end_time - time.monotonic()))
            cluster.network.remove_blocks(blocks)
            for node in paused_nodes:
                node.send_signal(signal.SIGCONT)
        assert "digests" in session.fetch_outcome(submit)
        session.release_query(submit["query_id"])
        assert "digests" in session.run_query()


def _assert_leader_offset(testbed: Testbed, offsets_seconds: dict[str, int]) -> None:
    """Run a query, and assert that its accepted_at comes from a coordinator's skewed clock."""
    session = testbed.session
    submit = session.submit_query("small", "auto")
    status = session.client.get_query(submit["query_id"]).get_status()
    accepted_seconds = datetime.fromisoformat(status["accepted_at"]).timestamp()
    assert any(
        submit["start"] - 5 < accepted_seconds - offsets_seconds[node.id] < submit["end"] + 5
        for node in testbed.cluster.get_nodes("coordinator")
    ), f"accepted_at {status['accepted_at']} matches none of the offsets {offsets_seconds}: {submit}"
    session.fetch_outcome(submit)
    session.release_query(submit["query_id"])


@register_scenario
def skew_wall_clocks(testbed: Testbed) -> None:
    """No node has the true time. The leader changes under both loads, so its clock steps."""
    cluster, session = testbed.cluster, testbed.session
    # libfaketime names its semaphores by process id, and killed nodes leave theirs. The mount namespace is private.
    subprocess.run(["mount", "-t", "tmpfs", "tmpfs", "/dev/shm"], check=True)
    library = subprocess.check_output(["faketime", "-m", "-f", "+0", "printenv", "LD_PRELOAD"], text=True).strip()
    offsets = itertools.chain(_COORDINATOR_OFFSETS_SECONDS, itertools.cycle(_DATA_NODE_OFFSETS_SECONDS))
    offsets_seconds = dict(zip(cluster.nodes, offsets, strict=False))
    retained_submit = session.submit_query("coarse", "auto")
    session.fetch_outcome(retained_submit)
    with testbed.record_fault("clock_skew", is_tolerated=True):
        for node in cluster.nodes.values():
            node.kill_process()
            node.environment = {
                "LD_PRELOAD": library,
                "FAKETIME": f"{offsets_seconds[node.id]:+}",
                "FAKETIME_DONT_FAKE_MONOTONIC": "1",
                "FAKETIME_FORCE_MONOTONIC_FIX": "0",  # otherwise the JVM's timed waits return immediately
            }
    with load.run_load(testbed.target, seed=1, query_client_count=4):
        for _ in range(3):
            _assert_leader_offset(testbed, offsets_seconds)
            with testbed.record_fault("kill", is_tolerated=True):
                cluster.get_leader().kill_process()
                _assert_leader_offset(testbed, offsets_seconds)
    directed_load.write_one_tile_concurrently(testbed)
    directed_load.query_with_masks(testbed)
    assert "digests" in session.fetch_outcome(retained_submit)
    session.release_query(retained_submit["query_id"])
