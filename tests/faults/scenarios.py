"""Directed scenarios: known traps, lasting partitions, and faults beyond the tolerance.

Each asserts what is particular to it. The checker then tests its history like any other.
"""

import base64
import signal
import threading
import time
from collections.abc import Callable, Iterable, Sequence
from pathlib import Path
from random import Random

import pytest
from clusters.isolated import RECOVERY_TIMEOUT_SECONDS, IsolatedNode
from clusters.network import Block
from clusters.waiting import wait_until

from faults import load, model
from faults.history import Event
from faults.injector import flip_bit
from faults.testbed import SNAPSHOT_RETENTION_SECONDS, Options, Testbed
from kelvin.errors import KelvinError

ERROR_TIMEOUT_SECONDS = 60
"""The bound on the time until an explicit error."""

Scenario = Callable[[Testbed], None]

SCENARIOS: dict[str, Scenario] = {}
SCENARIO_OPTIONS: dict[str, Options] = {}

_NEW_CONTENT = model.BASE_CONTENT_COUNT


def register_scenario_with(options: Options) -> Callable[[Scenario], Scenario]:
    """Return a decorator that registers a scenario for a cluster with options."""

    def register_function(function: Scenario) -> Scenario:
        SCENARIOS[function.__name__], SCENARIO_OPTIONS[function.__name__] = function, options
        return function

    return register_function


register_scenario = register_scenario_with(Options())

register_uncached_scenario = register_scenario_with(Options(uses_cache=False))
"""For a fault that affects reads from the storage nodes, which a cache hit or a kept state avoids."""


def register_compacted_twin(function: Scenario) -> Scenario:
    """Register a registered scenario again, as NAME_in_segments, with compacted base tiles."""
    name = f"{function.__name__}_in_segments"
    SCENARIOS[name] = function
    SCENARIO_OPTIONS[name] = SCENARIO_OPTIONS[function.__name__].with_segments()
    return function


def assert_error(event: Event, codes: Iterable[str], text: str = "") -> None:
    assert event.get("error", {}).get("code") in codes, f"expected one of {codes}: {event}"
    assert text in event["error"]["message"], f"expected {text!r} in the message: {event}"
    assert event["end"] - event["start"] < ERROR_TIMEOUT_SECONDS, f"the error came late: {event}"


def assert_no_reply(testbed: Testbed, coordinators: list[IsolatedNode], seconds: float) -> None:
    """Assert that the coordinators answer no read during the given time."""
    headers = {"Authorization": f"Bearer {testbed.cluster.token}"}
    deadline = time.monotonic() + seconds
    while time.monotonic() < deadline:
        for node in coordinators:
            url = f"{testbed.cluster.get_endpoint(node)}/v1/datasets"
            with pytest.raises(KelvinError) as failure:
                testbed.session.transport.send_once("GET", url, 20, headers)
            assert failure.value.code in ("unavailable", "not_leader"), f"{node.id}: {failure.value}"
        time.sleep(0.1)


def get_replica_nodes(testbed: Testbed) -> list[IsolatedNode]:
    """Return the nodes that hold the tile base-0."""
    tile = next(testbed.session.client.list_tiles(testbed.target.dataset))
    return [testbed.cluster.nodes[node_id] for node_id in tile["replicas"]]


def find_replica_file(node: IsolatedNode, tile_bytes: bytes) -> Path:
    return next(path for path in node.list_files("tiles") if path.read_bytes().endswith(tile_bytes))


def list_base_files(testbed: Testbed, node: IsolatedNode) -> list[Path]:
    """Return the node's files with readings of the tile base-0."""
    tile_bytes = testbed.target.tiles[0].encoded_bytes
    # A segment's description has each member's id after its length.
    member_bytes = len("base-0").to_bytes(2, "little") + b"base-0"
    return [
        path
        for path in node.list_files("tiles")
        if (content := path.read_bytes()).endswith(tile_bytes) or member_bytes in content
    ]


def find_replica_files(testbed: Testbed) -> list[Path]:
    """Return the copies, on the nodes of get_replica_nodes, of one file with readings of the tile base-0."""
    paths_by_name = [
        {path.name: path for path in list_base_files(testbed, node)} for node in get_replica_nodes(testbed)
    ]
    name = min(set.intersection(*map(set, paths_by_name)))
    return [paths[name] for paths in paths_by_name]


def split_coordinators(testbed: Testbed) -> tuple[IsolatedNode, list[IsolatedNode]]:
    leader = testbed.cluster.get_leader()
    return leader, [node for node in testbed.cluster.get_nodes("coordinator") if node is not leader]


def wait_for_slices(testbed: Testbed, submit: Event) -> None:
    path = f"/v1/queries/{submit['query_id']}/slices?wait_millis=500"
    assert wait_until(lambda: testbed.session.transport.request_json("GET", path)["slices"], 60)


def wait_for_shared_scan(testbed: Testbed, submits: list[Event]) -> None:
    queries = [testbed.session.client.get_query(submit["query_id"]) for submit in submits]
    assert wait_until(lambda: any(query.get_status()["stats"].get("shared_reading_count") for query in queries), 30)


def find_pack_nodes(testbed: Testbed, submit: Event) -> list[IsolatedNode]:
    """Return the nodes that the URL of the result's first slice names as its copies."""
    url = testbed.session.transport.request_json("GET", f"/v1/queries/{submit['query_id']}/slices")["slices"][0][
        "urls"
    ][0]
    claims = base64.urlsafe_b64decode(url.split("ticket=")[1].split(".")[1] + "==").decode()
    addresses = testbed.cluster.network.addresses
    return [node for node in testbed.cluster.nodes.values() if f" {addresses[node.id]}:" in claims]


def block_connections(testbed: Testbed, node_ids: Iterable[str]) -> list[Block]:
    """Return the blocks under which the nodes can open connections, and so send heartbeats, but accept none."""
    network = testbed.cluster.network
    return [
        Block(block.source, block.destination, is_connections_only=True)
        for node_id in node_ids
        for block in network.create_isolation(node_id)
        if block.destination == network.addresses[node_id]
    ]


def run_queries_during_partition(testbed: Testbed, blocks: list[Block]) -> None:
    """Partition the network under load, and keep it so until every query and write has ended."""
    with testbed.record_fault("lasting_partition", is_tolerated=True):
        with load.run_load(testbed.target, seed=1):
            time.sleep(5)
            testbed.cluster.network.add_blocks(blocks)
            time.sleep(20)
        testbed.cluster.network.remove_blocks(blocks)


@register_uncached_scenario
def lose_both_replicas(testbed: Testbed) -> None:
    """A wiped node is no replica of what it held, and the error names the tiles."""
    dead_node, wiped_node = get_replica_nodes(testbed)
    with testbed.record_fault("no_replica", is_tolerated=False):
        dead_node.kill_process()
        wiped_node.kill_process()
        assert_error(testbed.session.run_query_command("medium", "auto"), ["data_unavailable"], "base-")
        wiped_node.wipe_disk()
        testbed.cluster.start_node(wiped_node)
        assert_error(testbed.session.run_query("coarse", "partitioned"), ["data_unavailable"], "base-")
        assert testbed.cluster.get_status()["unavailable_tile_count"] > 0


@register_uncached_scenario
def pause_both_replicas(testbed: Testbed) -> None:
    nodes = get_replica_nodes(testbed)
    with testbed.record_fault("no_replica", is_tolerated=False):
        for node in nodes:
            node.send_signal(signal.SIGSTOP)
        assert_error(testbed.session.run_query_command("medium", "hybrid"), ["data_unavailable"], "base-")
        for node in nodes:
            node.send_signal(signal.SIGCONT)


@register_scenario
def corrupt_one_disk(testbed: Testbed) -> None:
    """The scrub repairs tiles that no query reads."""
    node, random = testbed.cluster.nodes["storage-1"], Random(1)
    with testbed.record_fault("flip_bits", is_tolerated=True):
        flips = [flip_bit(path, random) for path in node.list_files("tiles")]
        assert wait_until(lambda: not any(flip and flip.is_present() for flip in flips), RECOVERY_TIMEOUT_SECONDS)


@register_scenario
def lose_all_compute_nodes(testbed: Testbed) -> None:
    with testbed.record_fault("no_compute_node", is_tolerated=False):
        submit = testbed.session.submit_query("passes", "auto")
        for node in testbed.cluster.get_nodes("compute"):
            node.kill_process()
        assert_error(testbed.session.fetch_outcome(submit), ["insufficient_nodes"], "compute")
        assert_error(testbed.session.run_query_command("coarse", "auto"), ["insufficient_nodes"], "compute")


@register_scenario
def keep_one_compute_node(testbed: Testbed) -> None:
    """A forced strategy that no longer fits continues in passes."""
    with testbed.record_fault("one_compute_node", is_tolerated=True):
        submits = [testbed.session.submit_query(*query) for query in (("large", "partitioned"), ("passes", "auto"))]
        assert wait_until(lambda: testbed.session.client.get_query(submits[0]["query_id"]).get_status()["progress"], 60)
        for node in testbed.cluster.get_nodes("compute")[1:]:
            node.kill_process()
        for submit in submits:
            testbed.session.fetch_outcome(submit)
            testbed.session.release_query(submit["query_id"])


@register_scenario
def keep_one_storage_node(testbed: Testbed) -> None:
    """Ingest continues on two storage nodes, and is refused on one."""
    nodes = testbed.cluster.get_nodes("storage")
    with testbed.record_fault("two_storage_nodes", is_tolerated=False):
        nodes[0].kill_process()
        nodes[1].kill_process()
        assert "version" in testbed.session.run_ingest_command("on-two-nodes", _NEW_CONTENT, replace=False)
        nodes[2].kill_process()
        refusal = testbed.session.run_ingest_command("on-one-node", _NEW_CONTENT + 1, replace=False)
        assert_error(refusal, ["insufficient_nodes"], "storage")


@register_scenario
def fill_storage_disks(testbed: Testbed) -> None:
    nodes = testbed.cluster.get_nodes("storage")
    with testbed.record_fault("full_disks", is_tolerated=False):
        for node in nodes[1:]:
            node.set_disk_full(True)
        assert_error(testbed.session.run_ingest_command("new", _NEW_CONTENT, replace=False), ["disk_full"])
        assert "digests" in testbed.session.run_query()
        for node in testbed.cluster.get_nodes("compute") + nodes[:1]:
            node.set_disk_full(True)
        assert_error(testbed.session.run_query_command("coarse", "auto"), ["disk_full"])
        for node in testbed.cluster.nodes.values():
            node.set_disk_full(False)
        assert wait_until(lambda: "version" in testbed.session.put_tile("new", _NEW_CONTENT), 10)


@register_scenario
def isolate_leader_with_clients(testbed: Testbed) -> None:
    """A deposed leader, and then a lone survivor, answer nothing."""
    leader, followers = split_coordinators(testbed)
    blocks = testbed.cluster.network.create_partition([leader.id], [node.id for node in followers])
    with testbed.record_fault("deposed_leader", is_tolerated=True):
        testbed.cluster.network.add_blocks(blocks)
        testbed.session.put_tile("new", _NEW_CONTENT)
        assert_no_reply(testbed, [leader], 5)
        testbed.session.run_query()
        testbed.cluster.network.remove_blocks(blocks)
    with testbed.record_fault("minority", is_tolerated=False):
        leader, followers = split_coordinators(testbed)
        for node in followers:
            node.kill_process()
        assert_no_reply(testbed, [leader], 5)


def forget_committed_entry(testbed: Testbed, damage_disk: Callable[[IsolatedNode], None]) -> None:
    """An entry is on the leader and one follower, which forgets it. The followers must not elect a leader."""
    leader, (forgetful_node, lagging_node) = split_coordinators(testbed)
    with testbed.record_fault("forgotten_entry", is_tolerated=False):
        forgetful_node.save_disk()
        blocks = testbed.cluster.network.create_isolation(lagging_node.id)
        testbed.cluster.network.add_blocks(blocks)
        assert "version" in testbed.session.put_tile("new", _NEW_CONTENT)
        forgetful_node.kill_process()
        leader.kill_process()
        damage_disk(forgetful_node)
        testbed.cluster.start_node(forgetful_node)
        testbed.cluster.network.remove_blocks(blocks)
        assert_no_reply(testbed, [forgetful_node, lagging_node], 20)


@register_scenario
def roll_back_follower(testbed: Testbed) -> None:
    forget_committed_entry(testbed, IsolatedNode.restore_disk)


@register_scenario
def wipe_follower(testbed: Testbed) -> None:
    forget_committed_entry(testbed, IsolatedNode.wipe_disk)


@register_scenario
def restart_whole_cluster(testbed: Testbed) -> None:
    """Accepted queries and held results survive, with no operator step."""
    with load.run_load(testbed.target, seed=1):
        for _ in range(2):
            time.sleep(10)
            with testbed.record_fault("restart_all", is_tolerated=True):
                for node in testbed.cluster.nodes.values():
                    node.kill_process()


@register_scenario
def lose_unsynced_results(testbed: Testbed) -> None:
    """As after a power loss everywhere: the slices of running and of published queries are recomputed."""
    session = testbed.session
    finished = session.submit_query("coarse", "auto")
    session.fetch_outcome(finished)
    running = session.submit_query("passes", "auto")
    wait_for_slices(testbed, running)
    with testbed.record_fault("power_loss_all", is_tolerated=True):
        for node in testbed.cluster.nodes.values():
            node.kill_process()
        testbed.cluster.destroy_packs()
        testbed.cluster.start_stopped_nodes()
        assert "digests" in session.fetch_outcome(running)
        # The leader recomputes a result before anybody reads it.
        assert wait_until(lambda: not testbed.cluster.get_status()["under_replicated_result_count"], 60)
        assert "digests" in session.fetch_outcome(finished)
        for submit in (finished, running):
            session.release_query(submit["query_id"])


@register_compacted_twin
@register_uncached_scenario
def recompute_lost_slices(testbed: Testbed) -> None:
    """Every copy is destroyed, or cut off, behind the leader's back. No kind of client notices."""
    session, cluster = testbed.session, testbed.cluster

    def destroy_packs_of_running_query(stop: threading.Event) -> None:
        for _ in range(8):
            wait_until(lambda: stop.is_set() or cluster.list_packs(), 30)
            cluster.destroy_packs()
            stop.wait(0.3)

    with (
        testbed.record_fault("lost_packs", is_tolerated=True),
        load.run_threads(testbed.history, [destroy_packs_of_running_query]),
    ):
        assert "digests" in session.run_query_command("large", "auto")

    submit = session.submit_query("medium", "partitioned")
    session.fetch_outcome(submit)
    session.delete_tile("base-1")  # only the result's snapshot has it from now on
    chunk_path = f"/v1/queries/{submit['query_id']}/result.zarr/count/c.1.1"
    expected_chunk = session.transport.request("GET", chunk_path).data
    with testbed.record_fault("lost_packs", is_tolerated=True):
        for is_lazy in (False, True):
            cluster.destroy_packs()
            assert "digests" in session.fetch_outcome(submit, is_lazy)

        cluster.destroy_packs()
        headers = {"Authorization": f"Bearer {cluster.token}"}
        chunk_url = cluster.get_endpoints()[0] + chunk_path
        redirect = session.transport.send_once("GET", chunk_url, 10, headers | {"Kelvin-Allow-Redirect": "true"})
        assert session.transport.send_once("GET", redirect.headers["location"], 60).data == expected_chunk
        session.fetch_outcome(submit)

        cluster.destroy_packs()
        assert session.transport.send_once("GET", chunk_url, 60, headers).data == expected_chunk
        session.fetch_outcome(submit)

    assert wait_until(lambda: [node.role for node in find_pack_nodes(testbed, submit)] == ["storage", "compute"], 60)
    with testbed.record_fault("unreachable_copies", is_tolerated=True):
        blocks = block_connections(testbed, [node.id for node in find_pack_nodes(testbed, submit)])
        cluster.network.add_blocks(blocks)
        assert "digests" in session.fetch_outcome(submit)
        cluster.network.remove_blocks(blocks)
    session.release_query(submit["query_id"])


@register_uncached_scenario
def lose_result_and_tiles(testbed: Testbed) -> None:
    """A download fails explicitly while the slices cannot be recomputed, and succeeds once they can."""
    session, cluster = testbed.session, testbed.cluster
    submit = session.submit_query("coarse", "auto")
    session.fetch_outcome(submit)
    with testbed.record_fault("no_replica", is_tolerated=False):
        for node in get_replica_nodes(testbed):
            node.kill_process()
        cluster.destroy_packs()
        error = session.fetch_outcome(submit)["error"]
        assert error["code"] == "data_unavailable", error
        assert "base-" in error["message"], error
    assert "digests" in session.fetch_outcome(submit)
    session.release_query(submit["query_id"])


@register_scenario
def restart_without_one_coordinator(testbed: Testbed) -> None:
    """The other two wait for the operator's node.allow_missing_members."""
    _, followers = split_coordinators(testbed)
    cluster = testbed.cluster
    with testbed.record_fault("missing_member", is_tolerated=False):
        for node in cluster.get_nodes("coordinator"):
            node.kill_process()
        for node in followers:
            cluster.start_node(node)
        assert_no_reply(testbed, followers, 15)
        for node in followers:
            node.kill_process()
            cluster.start_node(node, "node.allow_missing_members=true")
        assert "digests" in testbed.session.run_query()


@register_scenario
def destroy_each_node(testbed: Testbed) -> None:
    """A result is readable while any node is gone, and outlives the loss of every disk in turn."""
    session, cluster = testbed.session, testbed.cluster
    submit = session.submit_query("medium", "partitioned")
    session.fetch_outcome(submit)
    for node in cluster.nodes.values():
        with testbed.record_fault("wipe", is_tolerated=True):
            node.kill_process()
            node.wipe_disk()
            session.fetch_outcome(submit, is_lazy=node.id.endswith("1"))
        assert wait_until(lambda: not cluster.get_status()["under_replicated_result_count"], RECOVERY_TIMEOUT_SECONDS)
    session.fetch_outcome(submit)
    session.release_query(submit["query_id"])


@register_uncached_scenario
def outlive_snapshot_retention(testbed: Testbed) -> None:
    """An accepted query pins its tiles past the retention and an election. A new query on them is an error."""
    session, cluster = testbed.session, testbed.cluster
    blocks = cluster.network.create_partition(["compute-1"], [node.id for node in cluster.get_nodes("storage")])
    with testbed.record_fault("delayed_query", is_tolerated=True):
        cluster.network.add_blocks(blocks)
        submit = session.submit_query("passes", "auto")
        for node in cluster.get_nodes("compute"):
            node.send_signal(signal.SIGSTOP)
        for content in range(4):
            session.delete_tile(f"base-{content}")
        cluster.get_leader().kill_process()
        time.sleep(SNAPSHOT_RETENTION_SECONDS + 2)
        for node in cluster.get_nodes("compute"):
            node.send_signal(signal.SIGCONT)
        session.fetch_outcome(submit)
        session.release_query(submit["query_id"])
        cluster.network.remove_blocks(blocks)
    assert wait_until(lambda: "error" in session.run_query(snapshot_version=submit["snapshot_version"]), 60)


@register_uncached_scenario
def separate_compute_from_storage(testbed: Testbed) -> None:
    """The node sends heartbeats and makes no progress."""
    storage_ids = [node.id for node in testbed.cluster.get_nodes("storage")]
    run_queries_during_partition(testbed, testbed.cluster.network.create_partition(["compute-1"], storage_ids))


@register_uncached_scenario
def separate_storage_from_compute(testbed: Testbed) -> None:
    """The storage node stays live for the leader, and serves nobody."""
    compute_ids = [node.id for node in testbed.cluster.get_nodes("compute")]
    run_queries_during_partition(testbed, testbed.cluster.network.create_partition(["storage-1"], compute_ids))


@register_uncached_scenario
def separate_pairs(testbed: Testbed) -> None:
    leader, followers = split_coordinators(testbed)
    pairs = [
        ("compute-1", "compute-2"),
        ("compute-3", "storage-1"),
        ("compute-4", leader.id),
        (leader.id, followers[0].id),
    ]
    network = testbed.cluster.network
    run_queries_during_partition(testbed, [block for a, b in pairs for block in network.create_partition([a], [b])])


@register_uncached_scenario
def block_incoming_connections(testbed: Testbed) -> None:
    """One node of each role can open connections, and so send heartbeats, but accepts none."""
    node_ids = ("compute-1", "storage-1", testbed.cluster.get_leader().id)
    run_queries_during_partition(testbed, block_connections(testbed, node_ids))


@register_uncached_scenario
def drain_nodes_during_faults(testbed: Testbed) -> None:
    """A drain outlives its leader and a target of its copies, and the drained disks are then not needed."""
    cluster = testbed.cluster
    drained_nodes = [cluster.nodes["storage-1"], cluster.nodes["compute-1"]]

    def are_nodes_drained() -> bool:
        entries = {entry["id"]: entry for entry in cluster.get_status()["nodes"]}
        return all(entries[node.id]["is_drained"] for node in drained_nodes)

    with load.run_load(testbed.target, seed=1):
        time.sleep(5)
        with testbed.record_fault("drain", is_tolerated=True):
            for node in drained_nodes:
                cluster.set_draining(node, True)
            failed_nodes = (cluster.get_leader(), cluster.nodes["storage-2"], cluster.nodes["compute-2"])
            for node in failed_nodes:
                node.kill_process()
            time.sleep(4)
            for node in failed_nodes:
                cluster.start_node(node)
            assert wait_until(are_nodes_drained, RECOVERY_TIMEOUT_SECONDS), cluster.get_status()
            for tile in testbed.session.client.list_tiles(testbed.target.dataset):
                assert len(set(tile["replicas"]) - {node.id for node in drained_nodes}) >= 2, tile
            for node in drained_nodes:
                node.kill_process()
                node.wipe_disk()
            time.sleep(4)
            assert not cluster.get_status()["under_replicated_tile_count"]
            for node in drained_nodes:
                cluster.set_draining(node, False)


@register_scenario_with(Options(storage_count=5, replica_count=3, uses_cache=False))
def lose_two_of_three_replicas(testbed: Testbed) -> None:
    """With replica_count=3, two disks that share a tile can be lost at once."""
    with load.run_load(testbed.target, seed=1):
        for _ in range(2):
            time.sleep(5)
            with testbed.record_fault("two_disks", is_tolerated=True):
                for node in get_replica_nodes(testbed)[:2]:
                    node.kill_process()
                    node.wipe_disk()
                time.sleep(8)


@register_scenario_with(Options(keeps_states=False))
def fail_nodes_of_queued_queries(testbed: Testbed) -> None:
    """Queries in passes hold all memory. Those behind them stay queued through a new leader and driver."""
    session, cluster = testbed.session, testbed.cluster
    submits = [session.submit_query(*query) for query in [("passes", "auto")] * 2 + [("large", "partitioned")] * 5]
    queued: Event = {}

    def find_queued_query() -> Event:
        nonlocal queued
        queries = session.transport.request_json("GET", "/v1/queries?state=queued")["queries"]
        queued = next((query for query in queries if query["queue_position"]), {})
        return queued

    assert wait_until(find_queued_query, 30)
    # A query that has not yet used a node does not count it as lost, so one in passes loses its driver too.
    passes_driver = session.client.get_query(submits[0]["query_id"]).get_status()["driver"]
    with testbed.record_fault("kill", is_tolerated=True):
        for driver in sorted({queued["driver"], passes_driver}):
            cluster.nodes[driver].kill_process()
        cluster.get_leader().kill_process()
        stats = {submit["query_id"]: session.fetch_outcome(submit)["stats"] for submit in submits}
    assert stats[queued["query_id"]]["driver_epoch"] > 1
    assert any(
        entry["pass_count"] > 1 and entry["lost_node_count"] + entry["driver_epoch"] > 1 for entry in stats.values()
    )
    for submit in submits:
        session.release_query(submit["query_id"])


def run_shared_scans(testbed: Testbed, shapes: Sequence[str]) -> None:
    """Queries on different snapshots share scans while the last is cancelled, and a node of each data role fails."""
    session, cluster = testbed.session, testbed.cluster
    load.ingest_extra_tiles(testbed.target, "large")
    for index, number in enumerate((signal.SIGKILL, signal.SIGSTOP, signal.SIGKILL)):
        nodes = [cluster.get_nodes(role)[index] for role in ("compute", "storage")]
        submits: list[Event] = []
        for shape in shapes:
            session.put_tile("new", _NEW_CONTENT + len(submits), replace=True)
            submits.append(session.submit_query(shape, "replicated"))
        *kept_submits, cancelled_submit = submits
        wait_for_shared_scan(testbed, kept_submits)
        with testbed.record_fault(number.name, is_tolerated=True):
            for node in nodes:
                node.send_signal(number)
            session.release_query(cancelled_submit["query_id"])
            session.fetch_outcome(cancelled_submit, is_cancelled=True)
            for submit in kept_submits:
                session.fetch_outcome(submit)
                session.release_query(submit["query_id"])
            for node in nodes:
                node.kill_process()


@register_scenario_with(Options(core_count=1, uses_cache=False))
def share_scans_during_faults(testbed: Testbed) -> None:
    run_shared_scans(testbed, ("coarse", "median", "coarse", "coarse"))


@register_scenario_with(Options(core_count=1, uses_cache=False))
def share_scans_between_selections(testbed: Testbed) -> None:
    """The global queries differ in their time ranges and filters. Regional ones run beside them."""
    run_shared_scans(testbed, ("coarse", "filtered", "coarse", "east", "pacific", "filtered"))


@register_scenario_with(Options(core_count=1))
def fail_one_sharing_query(testbed: Testbed) -> None:
    """A tile that only one of the queries selects has no intact replica. That query alone fails."""
    session, cluster = testbed.session, testbed.cluster
    load.ingest_extra_tiles(testbed.target, "large")
    content = _NEW_CONTENT + 7  # its day is outside the time ranges of "filtered" and "tropics"
    tile_bytes = testbed.target.tiles[content].encoded_bytes
    with testbed.record_fault("no_intact_replica", is_tolerated=False):
        write = session.put_tile("zeroed", content)
        for node_id in write["replicas"]:
            with find_replica_file(cluster.nodes[node_id], tile_bytes).open("r+b") as file:
                file.seek(-len(tile_bytes), 2)
                file.write(bytes(len(tile_bytes)))
        failing_submit = session.submit_query("coarse", "replicated")
        submits = [session.submit_query(shape, "replicated") for shape in ("filtered", "tropics")]
        submits.append(session.submit_query("coarse", "replicated", write["version"] - 1))
        wait_for_shared_scan(testbed, [failing_submit])
        for submit in submits:
            assert "digests" in session.fetch_outcome(submit)
            session.release_query(submit["query_id"])
        assert_error(session.fetch_outcome(failing_submit), ["data_unavailable", "corrupt_data"], "zeroed")
        session.delete_tile("zeroed")
