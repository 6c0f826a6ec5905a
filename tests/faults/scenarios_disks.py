"""Damaged files and I/O errors on storage nodes' disks, and repeated uploads of tiles whose copies are lost."""

import contextlib
import functools
import itertools
import subprocess
from collections import Counter
from collections.abc import Iterable, Iterator
from pathlib import Path
from random import Random

from clusters.isolated import RECOVERY_TIMEOUT_SECONDS, IsolatedNode
from clusters.waiting import wait_until

from faults import load
from faults.injector import flip_bit
from faults.scenarios import (
    find_replica_files,
    get_replica_nodes,
    list_base_files,
    register_compacted_twin,
    register_scenario,
    register_uncached_scenario,
)
from faults.testbed import Testbed

READ_SYSCALLS = "pread64,preadv2,sendfile,copy_file_range"


@contextlib.contextmanager
def inject_io_errors(
    node: IsolatedNode, syscalls: str, paths: Iterable[Path], fault: str = "error=EIO"
) -> Iterator[None]:
    """Apply fault, in the syntax of strace, to the node's system calls on paths during the with block."""
    assert node.process, f"{node.id} is not running"
    command = ["strace", "--follow-forks", f"--attach={node.process.pid}", "--output=/dev/null", f"--trace={syscalls}"]
    command += [f"--inject={syscalls}:{fault}", *(f"--trace-path={path}" for path in paths)]
    with subprocess.Popen(command, stderr=subprocess.PIPE, text=True) as tracer:
        try:
            assert tracer.stderr
            message = tracer.stderr.readline()
            assert "attached" in message, message
            yield
        finally:
            tracer.terminate()
            tracer.communicate()


def _get_state(testbed: Testbed, node: IsolatedNode) -> str:
    return str(next(entry["state"] for entry in testbed.cluster.get_status()["nodes"] if entry["id"] == node.id))


def _has_replicas_elsewhere(testbed: Testbed, nodes: list[IsolatedNode]) -> bool:
    """Return whether each tile has two live replicas beside those on nodes."""
    node_ids = {node.id for node in nodes}
    tiles = testbed.session.client.list_tiles(testbed.target.dataset)
    return all(len(set(tile["replicas"]) - node_ids) >= 2 for tile in tiles)


def _has_content(path: Path, content: bytes) -> bool:
    try:
        return path.read_bytes() == content
    except FileNotFoundError:
        return False


def _overwrite_files(paths: list[Path]) -> dict[Path, bytes]:
    """Overwrite each file but the largest in place with the next larger one, so that no read of it is short.

    Return the new contents by path.
    """
    contents = sorted(((path, path.read_bytes()) for path in paths), key=lambda item: len(item[1]))
    new_contents = {path: content for (path, _), (_, content) in itertools.pairwise(contents)}
    for path, content in new_contents.items():
        with path.open("r+b") as file:
            file.write(content)
    return new_contents


@register_uncached_scenario
def fail_storage_disk(testbed: Testbed) -> None:
    """The tiles of a node whose every open, stat and read fails are copied, and the node rejoins afterwards."""
    node = testbed.cluster.nodes["storage-1"]
    with testbed.record_fault("failed_disk", is_tolerated=True), load.run_load(testbed.target, seed=1):
        paths = [node.data_directory, node.data_directory / "kelvin-probe", *node.list_files(".")]
        with inject_io_errors(node, f"%file,%fstat,read,{READ_SYSCALLS}", paths):
            # The load's reads alone would get every tile of this small dataset repaired.
            assert wait_until(lambda: _get_state(testbed, node) == "dead", RECOVERY_TIMEOUT_SECONDS)
            assert wait_until(lambda: _has_replicas_elsewhere(testbed, [node]), RECOVERY_TIMEOUT_SECONDS)


@register_uncached_scenario
def fail_reads_of_last_copies(testbed: Testbed) -> None:
    """Tiles that are unreadable while they are being repaired are all kept."""
    wiped_node, failing_node = get_replica_nodes(testbed)
    with (
        testbed.record_fault("unreadable_last_copy", is_tolerated=False),
        inject_io_errors(failing_node, READ_SYSCALLS, failing_node.list_files("tiles")),
    ):
        wiped_node.kill_process()
        wiped_node.wipe_disk()
        testbed.cluster.start_node(wiped_node)
        assert wait_until(lambda: not get_replica_nodes(testbed), RECOVERY_TIMEOUT_SECONDS)
    assert "digests" in testbed.session.run_query()


@register_uncached_scenario
def return_with_corrupt_files(testbed: Testbed) -> None:
    """Two nodes return with a flipped bit in every tile, after those were copied. No intact copy is trimmed."""
    cluster, random = testbed.cluster, Random(1)
    damaged_nodes = cluster.get_nodes("storage")[:2]

    def is_every_tile_intact_twice() -> bool:
        paths = [path for node in cluster.get_nodes("storage") for path in node.list_files("tiles")]
        copy_counts = Counter(path.name for path in paths if _has_content(path, contents[path.name]))
        return len(paths) == 2 * len(contents) and copy_counts == dict.fromkeys(contents, 2)

    contents = {path.name: path.read_bytes() for node in cluster.nodes.values() for path in node.list_files("tiles")}
    with testbed.record_fault("flip_bits", is_tolerated=True):
        for count, node in enumerate(damaged_nodes, start=1):
            node.kill_process()
            for path in node.list_files("tiles"):
                flip_bit(path, random)
            is_repaired = functools.partial(_has_replicas_elsewhere, testbed, damaged_nodes[:count])
            assert wait_until(is_repaired, RECOVERY_TIMEOUT_SECONDS)
    assert wait_until(is_every_tile_intact_twice, RECOVERY_TIMEOUT_SECONDS)
    assert "digests" in testbed.session.run_query()


@register_compacted_twin
@register_scenario
def repeat_ingest_without_copies(testbed: Testbed) -> None:
    """A repeated ingest restores a tile whose copies are corrupt but not yet found, or on dead nodes."""
    tile_bytes, random = testbed.target.tiles[0].encoded_bytes, Random(1)
    nodes = testbed.cluster.get_nodes("storage")
    # A salvage can restore a segment, and a tile that leaves one gets its own file.
    contents = (tile_bytes, *(path.read_bytes() for node in nodes for path in list_base_files(testbed, node)))

    def assert_ingest_is_durable() -> None:
        write = testbed.session.run_ingest_command("base-0", 0, replace=False)
        assert len(write.get("replicas", [])) >= 2, write
        for node_id in write["replicas"]:
            node = testbed.cluster.nodes[node_id]
            assert node.process, f"{node_id} is dead"
            assert any(path.read_bytes().endswith(contents) for path in node.list_files("tiles")), node_id

    with testbed.record_fault("no_intact_replica", is_tolerated=False):
        for path in find_replica_files(testbed):
            flip_bit(path, random)
        assert_ingest_is_durable()
    with testbed.record_fault("no_replica", is_tolerated=False):
        assert wait_until(lambda: len(get_replica_nodes(testbed)) == 2, RECOVERY_TIMEOUT_SECONDS)
        for node in get_replica_nodes(testbed):
            node.kill_process()
        assert_ingest_is_durable()


@register_uncached_scenario
def overwrite_open_files(testbed: Testbed) -> None:
    """Tiles and slice packs are overwritten with others, which have valid checksums, on nodes that have read them."""
    session, cluster = testbed.session, testbed.cluster
    assert "digests" in session.run_query()
    with testbed.record_fault("kill", is_tolerated=False):
        # A compute node's cached index would reveal the other tile's chunks.
        for node in cluster.get_nodes("compute"):
            node.kill_process()
    with testbed.record_fault("overwritten_tiles", is_tolerated=True):
        tile_contents = _overwrite_files(get_replica_nodes(testbed)[0].list_files("tiles"))
        assert tile_contents
        assert "digests" in session.run_query()
        assert wait_until(
            lambda: not any(itertools.starmap(_has_content, tile_contents.items())), RECOVERY_TIMEOUT_SECONDS
        )

    for is_lazy in (True, False):
        assert wait_until(lambda: not cluster.list_packs(), RECOVERY_TIMEOUT_SECONDS)
        submit = session.submit_query("medium", "partitioned")
        assert "digests" in session.fetch_outcome(submit, is_lazy)
        assert wait_until(lambda: not cluster.get_status()["under_replicated_result_count"], RECOVERY_TIMEOUT_SECONDS)
        with testbed.record_fault("overwritten_packs", is_tolerated=True):
            assert sum(len(_overwrite_files(node.list_files("results"))) for node in cluster.nodes.values()) > 0
            assert "digests" in session.fetch_outcome(submit, is_lazy)
        session.release_query(submit["query_id"])
