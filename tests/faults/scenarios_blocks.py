"""Damage to every replica of a tile: in different parts, which is repaired, and in the same block, which is not."""

import contextlib
import os
import re
from collections import Counter
from pathlib import Path
from random import Random

from clusters.isolated import RECOVERY_TIMEOUT_SECONDS
from clusters.tile_files import HEADER_LENGTH, list_blocks
from clusters.waiting import wait_until

from faults import load
from faults.scenarios import (
    assert_error,
    find_replica_files,
    get_replica_nodes,
    register_compacted_twin,
    register_uncached_scenario,
)
from faults.testbed import Testbed

_SECTOR_LENGTH = 512

_LOST_BLOCK_TIMEOUT_SECONDS = 20
"""Less than the 30 s for which a query waits for an unavailable tile."""


def _list_files(testbed: Testbed, directory_name: str) -> list[Path]:
    return [path for node in testbed.cluster.get_nodes("storage") for path in node.list_files(directory_name)]


def _read_files(paths: list[Path]) -> dict[Path, bytes]:
    """Return the contents of those of paths that still exist."""
    contents = {}
    for path in paths:
        with contextlib.suppress(FileNotFoundError):
            contents[path] = path.read_bytes()
    return contents


def _has_two_original_copies(testbed: Testbed, originals: dict[str, bytes]) -> bool:
    """Return whether each of originals, by file name, has two identical files and no other."""
    contents = _read_files([path for path in _list_files(testbed, "tiles") if path.name in originals])
    copy_counts = Counter(path.name for path in contents)
    return copy_counts == dict.fromkeys(originals, 2) and all(originals[p.name] == c for p, c in contents.items())


def _damage_replicas(paths: list[Path], content: bytes, variant: int, random: Random) -> None:
    """Damage the two files of a tile so that each byte stays intact in one of them."""
    blocks = list_blocks(content)
    longest_block = max(blocks[1:], key=len)

    def flip_bit(offset: int) -> tuple[int, bytes]:
        return offset, bytes([content[offset] ^ 1 << random.randrange(8)])

    sector = _SECTOR_LENGTH * (longest_block.start // _SECTOR_LENGTH + 1)
    # Each is an offset with the bytes to write there, or with none to truncate the file.
    variants = [
        [flip_bit(random.choice(block)) for block in random.sample(blocks, 2)],
        [flip_bit(offset) for offset in random.sample(longest_block, 2)],
        [flip_bit(offset) for offset in random.sample(blocks[0], 2)],
        [(sector, bytes(_SECTOR_LENGTH)), (sector + _SECTOR_LENGTH, random.randbytes(_SECTOR_LENGTH))],
        [(0, bytes(4096)), (random.randrange(4096, len(content)), b"")],
        [flip_bit(offset) for offset in random.sample(range(HEADER_LENGTH), 2)],
    ]
    for path, (offset, data) in zip(paths, variants[variant % len(variants)], strict=True):
        with path.open("r+b") as file:
            if data:
                os.pwrite(file.fileno(), data, offset)
            else:
                file.truncate(offset)


@register_uncached_scenario
def corrupt_different_blocks(testbed: Testbed) -> None:
    """Both replicas of every base tile are damaged under load. No query fails, and every file is restored."""
    random = Random(1)
    originals = {path.name: content for path, content in _read_files(_list_files(testbed, "tiles")).items()}
    assert _has_two_original_copies(testbed, originals)
    with testbed.record_fault("disjoint_corruption", is_tolerated=True), load.run_load(testbed.target, seed=1):
        assert "digests" in testbed.session.run_query()
        for variant, (name, content) in enumerate(sorted(originals.items())):
            paths = [path for path in _list_files(testbed, "tiles") if path.name == name]
            _damage_replicas(paths, content, variant, random)
        assert "digests" in testbed.session.run_query()
        assert wait_until(lambda: _has_two_original_copies(testbed, originals), RECOVERY_TIMEOUT_SECONDS)
    assert wait_until(lambda: not _list_files(testbed, "corrupt"), RECOVERY_TIMEOUT_SECONDS)


@register_uncached_scenario
def corrupt_both_replicas(testbed: Testbed) -> None:
    """The same blocks of both replicas are zeroed.

    The query fails, the other blocks stay on two nodes, and ingesting the same file again restores the tile under its
    version.
    """
    session, cluster, tile_bytes = testbed.session, testbed.cluster, testbed.target.tiles[0].encoded_bytes
    paths = find_replica_files(testbed)
    original = paths[0].read_bytes()

    def has_two_partial_files() -> bool:
        tiles = cluster.get_status()["damaged_tiles"]
        nodes = [cluster.nodes[node_id] for tile in tiles for node_id in tile["nodes"]]
        partial_paths = [node.data_directory / "corrupt" / f"{paths[0].name}-partial" for node in nodes]
        return list(_read_files(partial_paths).values()) == [damaged] * 2

    with testbed.record_fault("no_intact_replica", is_tolerated=False):
        for path in paths:
            with path.open("r+b") as file:
                file.seek(-len(tile_bytes) // 2, 2)
                file.write(bytes(len(tile_bytes) // 4))
                file.seek(0)
                damaged = file.read()
        outcome = session.run_query_command("coarse", "auto")
        assert_error(outcome, ["data_unavailable"], "ingest the file of base-0 again")
        assert wait_until(lambda: not get_replica_nodes(testbed), RECOVERY_TIMEOUT_SECONDS)
        assert wait_until(has_two_partial_files, RECOVERY_TIMEOUT_SECONDS)

        outcome = session.run_query()
        assert_error(outcome, ["data_unavailable"], "damaged on every replica")
        assert outcome["end"] - outcome["start"] < _LOST_BLOCK_TIMEOUT_SECONDS, outcome
        lost_blocks = [block for block in list_blocks(original) if any(original[i] != damaged[i] for i in block)]
        status = cluster.get_status()
        assert status["damaged_tile_count"] == status["unavailable_tile_count"] == 1
        assert [(tile["tile_id"], tile["lost_bytes"]) for tile in status["damaged_tiles"]] == [
            ("base-0", sum(map(len, lost_blocks)))
        ]
        metrics = "".join(
            cluster.send_request("GET", f"{endpoint}/metrics", cluster.token).data.decode()
            for endpoint in cluster.get_endpoints()
        )
        assert "kelvin_damaged_tiles 1.0" in metrics
        ages = re.findall(r"^kelvin_node_unverified_age_seconds\S+ (\S+)$", metrics, re.MULTILINE)
        assert len(ages) == len(cluster.get_nodes("storage"))
        assert all(0 < float(age) < 600 for age in ages), ages
        assert len(session.run_ingest_command("base-0", 0, replace=False)["replicas"]) == 2
    assert wait_until(lambda: _has_two_original_copies(testbed, {paths[0].name: original}), RECOVERY_TIMEOUT_SECONDS)
    assert cluster.get_status()["damaged_tile_count"] == 0
    assert wait_until(lambda: not _list_files(testbed, "corrupt"), RECOVERY_TIMEOUT_SECONDS)


@register_compacted_twin
@register_uncached_scenario
def lose_block_on_full_disks(testbed: Testbed) -> None:
    """No partial file fits. The loss is reported all the same, and an ingest restores the tile once there is space."""
    session, cluster = testbed.session, testbed.cluster
    with testbed.record_fault("no_intact_replica", is_tolerated=False):
        paths = find_replica_files(testbed)
        for node in cluster.get_nodes("storage"):
            node.set_disk_full(True)
        for path in paths:
            length = path.stat().st_size
            with path.open("r+b") as file:
                os.pwrite(file.fileno(), bytes(length // 4), length // 2)
        assert_error(session.run_query_command("coarse", "auto"), ["data_unavailable"], "damaged on every replica")
        damaged_ids = [tile["tile_id"] for tile in cluster.get_status()["damaged_tiles"]]
        assert "base-0" in damaged_ids, damaged_ids
        for node in cluster.get_nodes("storage"):
            node.set_disk_full(False)
        assert wait_until(lambda: "version" in session.put_tile("base-0", 0), RECOVERY_TIMEOUT_SECONDS)
        for tile_id in damaged_ids:
            assert "version" in session.put_tile(tile_id, int(tile_id.removeprefix("base-")))
    assert wait_until(lambda: not _list_files(testbed, "corrupt"), RECOVERY_TIMEOUT_SECONDS)
