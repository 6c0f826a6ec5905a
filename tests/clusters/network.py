"""A private network for one cluster: a namespace per node, routed through this process's own namespace."""

import os
import subprocess
import sys
import threading
from collections import Counter
from collections.abc import Iterable
from dataclasses import dataclass

NODE_PORT = 7400
HTTP_PORT = 7401
CLIENT_ADDRESS = "10.0.0.1"

_MARKER_VARIABLE = "KELVIN_FAULTS_IN_NAMESPACE"
_BLACK_HOLE_MTU_BYTES = 1400
_CHAINS = "".join(
    f"""chain {hook}_filter {{
      type filter hook {hook} priority 0
      ip saddr . ip daddr @packets drop
      ip saddr . ip daddr @large_packets meta length > {_BLACK_HOLE_MTU_BYTES} drop
      ip saddr . ip daddr @connections tcp dport {{ {NODE_PORT}, {HTTP_PORT} }} drop
    }}
    """
    for hook in ("prerouting", "output")
)
_RULES = f"""table ip faults {{
    set packets {{ type ipv4_addr . ipv4_addr; }}
    set large_packets {{ type ipv4_addr . ipv4_addr; }}
    set connections {{ type ipv4_addr . ipv4_addr; }}
    {_CHAINS}
}}"""


@dataclass(frozen=True)
class Block:
    """Drops packets from source to destination: all, or only those of connections that source opens."""

    source: str
    destination: str
    is_connections_only: bool = False


def enter_namespaces() -> None:
    """Run this program again in new namespaces. Its mounts, rules and processes then all end with it."""
    if _MARKER_VARIABLE not in os.environ:
        options = ["--map-root-user", "--net", "--mount", "--pid", "--mount-proc", "--kill-child"]
        os.execvpe("unshare", ["unshare", *options, *sys.orig_argv], os.environ | {_MARKER_VARIABLE: "1"})


def run_tool(*command: str, standard_input: str = "") -> None:
    subprocess.run(command, input=standard_input, text=True, check=True)


def _format_addition(set_name: str, block: Block) -> str:
    return f"add element ip faults {set_name} {{ {block.source} . {block.destination} }}"


class Network:
    """Thread-safe. Only one can exist per call of enter_namespaces."""

    def __init__(self, node_ids: Iterable[str]) -> None:
        if _MARKER_VARIABLE not in os.environ or os.getpid() != 1:
            raise RuntimeError("call enter_namespaces first, so that the host's network is not changed")
        self.addresses = {node_id: f"10.0.1.{index + 1}" for index, node_id in enumerate(node_ids)}
        self._block_counts: Counter[Block] = Counter()
        self._lock = threading.Lock()
        run_tool("mount", "-t", "tmpfs", "run", "/run")
        with open("/proc/sys/net/ipv4/ip_forward", "w") as file:
            file.write("1")
        commands = ["link set lo up"]
        for node_id, address in self.addresses.items():
            commands += [
                f"netns add {node_id}",
                f"link add name {node_id} up mtu 65000 type veth peer name uplink mtu 65000 netns {node_id}",
                f"address add {CLIENT_ADDRESS} dev {node_id}",
                f"route add {address} dev {node_id} src {CLIENT_ADDRESS}",
            ]
        run_tool("ip", "-batch", "-", standard_input="\n".join(commands))
        for node_id, address in self.addresses.items():
            commands = ["link set lo up", "link set uplink up", f"address add {address} dev uplink"]
            commands.append(f"route add default via {CLIENT_ADDRESS} dev uplink onlink")
            run_tool(*self.get_command_prefix(node_id), "ip", "-batch", "-", standard_input="\n".join(commands))
        run_tool("nft", "-f", "-", standard_input=_RULES)

    def get_command_prefix(self, node_id: str) -> list[str]:
        return ["nsenter", f"--net=/run/netns/{node_id}"]

    def create_partition(self, side: Iterable[str], other_side: Iterable[str]) -> list[Block]:
        """Return the blocks that separate two groups of nodes in both directions."""
        pairs = [(self.addresses[first], self.addresses[second]) for second in other_side for first in side]
        return [block for first, second in pairs for block in (Block(first, second), Block(second, first))]

    def create_isolation(self, node_id: str) -> list[Block]:
        """Return the blocks that separate a node from all others and from clients."""
        address = self.addresses[node_id]
        peers = [CLIENT_ADDRESS, *(peer for peer in self.addresses.values() if peer != address)]
        return [Block(address, peer) for peer in peers] + [Block(peer, address) for peer in peers]

    def add_blocks(self, blocks: Iterable[Block]) -> None:
        with self._lock:
            self._block_counts += Counter(blocks)
            self._apply_blocks()

    def remove_blocks(self, blocks: Iterable[Block]) -> None:
        with self._lock:
            self._block_counts -= Counter(blocks)
            self._apply_blocks()

    def set_mtu_black_hole(self, blocks: Iterable[Block]) -> None:
        """Drop the packets above _BLACK_HOLE_MTU_BYTES on the links of blocks, and on no others."""
        commands = ["flush set ip faults large_packets"]
        commands += [_format_addition("large_packets", block) for block in blocks]
        run_tool("nft", "-f", "-", standard_input="\n".join(commands))

    def limit_bandwidth(self, node_id: str, rate: str) -> None:
        """Limit both directions of a node's link to rate, in the units of tc."""
        qdisc = ["root", "tbf", "rate", rate, "burst", "16kb", "latency", "100ms"]
        for prefix, device in self._list_link_ends(node_id):
            # The filter drops every packet that exceeds its burst.
            run_tool(*prefix, "ip", "link", "set", device, "mtu", "1500")
            run_tool(*prefix, "tc", "qdisc", "add", "dev", device, *qdisc)

    def restore_bandwidth(self, node_id: str) -> None:
        """Undo limit_bandwidth."""
        for prefix, device in self._list_link_ends(node_id):
            run_tool(*prefix, "tc", "qdisc", "delete", "dev", device, "root")
            run_tool(*prefix, "ip", "link", "set", device, "mtu", "65000")

    def _list_link_ends(self, node_id: str) -> list[tuple[list[str], str]]:
        return [([], node_id), (self.get_command_prefix(node_id), "uplink")]

    def _apply_blocks(self) -> None:
        commands = ["flush set ip faults packets", "flush set ip faults connections"]
        for block in self._block_counts:
            set_name = "connections" if block.is_connections_only else "packets"
            commands.append(_format_addition(set_name, block))
        run_tool("nft", "-f", "-", standard_input="\n".join(commands))
