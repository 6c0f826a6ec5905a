"""Random faults within the documented tolerance: one node of each role at a time, and one damaged disk."""

import contextlib
import functools
import os
import signal
import threading
import time
from collections.abc import Iterator, Sequence
from dataclasses import dataclass
from pathlib import Path
from random import Random

from clusters.isolated import RECOVERY_TIMEOUT_SECONDS, IsolatedCluster, IsolatedNode
from clusters.network import Block
from clusters.waiting import mark_polling, wait_until

from faults.history import History, get_time
from faults.load import run_threads
from kelvin.errors import KelvinError

_DAMAGE_KINDS = ("wipe", "older_disk", "flip_bits")
_OTHER_KINDS = ("kill", "pause", "isolate", "one_way", "pairwise", "full_disk")
_DATA_NODE_KINDS = ("drain", "lost_packs")

SHORT_DURATIONS_SECONDS = (0.2, 1, 2, 3, 4, 6)  # on both sides of each failure detector's timeout


@dataclass(frozen=True)
class BitFlip:
    path: Path
    inode: int
    offset: int
    corrupt_byte: bytes

    def is_present(self) -> bool:
        try:
            with self.path.open("rb") as file:
                is_same_file = os.fstat(file.fileno()).st_ino == self.inode
                return is_same_file and os.pread(file.fileno(), 1, self.offset) == self.corrupt_byte
        except FileNotFoundError:
            return False


def flip_bit(path: Path, random: Random) -> BitFlip | None:
    """Flip a bit of a file in place, outside any preallocated zeros; return None if it is gone or empty."""
    with contextlib.suppress(FileNotFoundError), path.open("r+b") as file:
        if content := file.read().rstrip(b"\0"):
            offset = random.randrange(min(len(content), random.choice((64, 1024, 1 << 30))))
            corrupt_byte = bytes([content[offset] ^ 1 << random.randrange(8)])
            os.pwrite(file.fileno(), corrupt_byte, offset)
            return BitFlip(path, os.fstat(file.fileno()).st_ino, offset, corrupt_byte)
    return None


class Injector:
    """Runs one sequence of faults per role. Each waits until its node has recovered from the last."""

    def __init__(
        self,
        cluster: IsolatedCluster,
        history: History,
        seed: int,
        durations_seconds: Sequence[float],
        uses_maintenance: bool = False,
    ) -> None:
        self._data_node_kinds = _DATA_NODE_KINDS + (("maintenance",) if uses_maintenance else ())
        self._cluster = cluster
        self._history = history
        self._seed = seed
        self._durations_seconds = durations_seconds
        self._damage_lock = threading.Lock()
        self._corrupt_node: IsolatedNode | None = None
        self._bit_flips: list[BitFlip] = []

    @contextlib.contextmanager
    def inject_faults(self) -> Iterator[None]:
        for node in self._cluster.nodes.values():
            node.save_disk()
        roles = ("coordinator", "storage", "compute")
        with run_threads(self._history, [functools.partial(self._run_faults, role) for role in roles]):
            yield

    def find_corrupt_files(self) -> list[str]:
        return [f"{flip.path} is still corrupt" for flip in self._bit_flips if flip.is_present()]

    def _run_faults(self, role: str, stop: threading.Event) -> None:
        random = Random(f"{self._seed} {role}")
        while not stop.wait(random.uniform(0, 1)):
            for node in self._cluster.get_nodes(role):
                node.check_process()
            kind = random.choice(
                _DAMAGE_KINDS + _OTHER_KINDS + (self._data_node_kinds if role != "coordinator" else ())
            )
            with contextlib.ExitStack() as stack:
                if kind in _DAMAGE_KINDS and role != "coordinator":
                    if not self._damage_lock.acquire(blocking=False):
                        continue
                    stack.callback(self._damage_lock.release)
                    if self._has_unrepaired_flip() or not self.has_full_redundancy():
                        continue
                self._run_fault(role, kind, random)

    def _has_unrepaired_flip(self) -> bool:
        """A node that is cut off quarantines a corrupt tile before the leader counts it as under-replicated."""
        if self.find_corrupt_files():
            return True
        node = self._corrupt_node
        quarantined_names = {path.name for path in node.list_files("corrupt")} if node else set()
        return any(f"{flip.path.name}-0" in quarantined_names for flip in self._bit_flips)

    def has_full_redundancy(self) -> bool:
        """Return whether every tile has all its replicas intact."""
        with contextlib.suppress(KelvinError), mark_polling():
            return not (self._cluster.get_status()["under_replicated_tile_count"] or self.find_corrupt_files())
        return False

    def _run_fault(self, role: str, kind: str, random: Random) -> None:
        cluster = self._cluster
        node, is_targeted = random.choice(cluster.get_nodes(role)), random.random() < 0.6
        try:
            with mark_polling():
                leader = cluster.get_leader()
                queries = cluster.transport.request_json("GET", "/v1/queries?state=running")["queries"]
        except KelvinError:
            return
        driver_ids = [query["driver"] for query in queries if query["driver"]]
        if role == "coordinator" and is_targeted:
            node = leader
        elif role == "compute" and is_targeted and driver_ids:
            node = cluster.nodes[driver_ids[0]]
        elif self._corrupt_node and self._corrupt_node.role == role and self._has_unrepaired_flip():
            node = self._corrupt_node  # another node can hold the only intact replica
        start = get_time()
        blocks: list[Block] = []
        try:
            with self._apply_fault(node, kind, random) as blocks:
                time.sleep(random.choice(self._durations_seconds))
            self._await_recovery(node, kind)
        finally:
            self._history.record_event(
                "fault",
                start,
                kind=kind,
                node_id=node.id,
                role="leader" if node is leader else "driver" if node.id in driver_ids else role,
                is_tolerated=True,
                running_query_ids=[query["query_id"] for query in queries],
                blocks=[f"{block.source}>{block.destination}" for block in blocks[:2]],
            )
        if random.random() < 0.3:
            node.save_disk()

    @contextlib.contextmanager
    def _apply_fault(self, node: IsolatedNode, kind: str, random: Random) -> Iterator[list[Block]]:
        if kind in ("isolate", "one_way", "pairwise"):
            blocks = self._choose_blocks(node, kind, random)
            self._cluster.network.add_blocks(blocks)
            yield blocks
            self._cluster.network.remove_blocks(blocks)
        elif kind == "pause":
            node.send_signal(signal.SIGSTOP)
            yield []
            node.send_signal(signal.SIGCONT)
        elif kind == "drain":
            self._cluster.set_draining(node, True)
            yield []
            self._cluster.set_draining(node, False)
        elif kind == "maintenance":
            with self._cluster.announce_maintenance(node):
                node.kill_process()
                yield []
                self._cluster.start_node(node)
        elif kind == "lost_packs":
            self._cluster.destroy_packs()
            yield []
        elif kind == "full_disk":
            node.set_disk_full(True)
            yield []
            node.set_disk_full(False)
        elif kind == "flip_bits" and node.role != "coordinator":
            paths = node.list_files("tiles") + node.list_files("results")
            flips = [flip_bit(path, random) for path in random.sample(paths, min(len(paths), 8))]
            self._bit_flips, self._corrupt_node = [flip for flip in flips if flip], node
            yield []
        else:
            node.kill_process()
            if kind == "wipe":
                node.wipe_disk()
            elif kind == "older_disk":
                node.restore_disk()
            elif kind == "flip_bits" and (paths := node.list_files("raft")):
                flip_bit(random.choice(paths), random)
            yield []
            self._cluster.start_node(node)

    def _choose_blocks(self, node: IsolatedNode, kind: str, random: Random) -> list[Block]:
        network = self._cluster.network
        if kind == "pairwise":
            role = random.choice((node.role, "coordinator", "compute"))
            peer = random.choice([peer for peer in self._cluster.get_nodes(role) if peer is not node])
            return network.create_partition([node.id], [peer.id])
        blocks = network.create_isolation(node.id)
        if kind == "isolate":
            return blocks
        is_outgoing, is_connections_only = random.random() < 0.5, random.random() < 0.7
        return [
            Block(block.source, block.destination, is_connections_only)
            for block in blocks
            if (block.source == network.addresses[node.id]) == is_outgoing
        ]

    def _await_recovery(self, node: IsolatedNode, kind: str) -> None:
        def has_recovered() -> bool:
            # A coordinator that cannot read or write its log exits; these are the documented remedies.
            if node.role == "coordinator" and kind in ("full_disk", "flip_bits") and node.has_exited():
                if kind == "flip_bits":
                    node.wipe_disk()
                self._cluster.start_node(node)
            return self._cluster.has_recovered([node])

        if not wait_until(has_recovered, RECOVERY_TIMEOUT_SECONDS):
            raise TimeoutError(f"{node.id} has not recovered from {kind} in {RECOVERY_TIMEOUT_SECONDS} s")
