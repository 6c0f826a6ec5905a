#!/usr/bin/env python3
"""Print this machine's cumulative CPU, disk and network counters as CSV, once a second, until it is terminated."""

import argparse
import contextlib
import csv
import glob
import os
import sys
import time
from collections.abc import Sequence
from pathlib import Path

import psutil

INTERVAL_SECONDS = 1.0


def read_tcp_counters() -> dict[str, int]:
    names, values = (line.split()[1:] for line in Path("/proc/net/snmp").read_text().splitlines() if line[:4] == "Tcp:")
    return dict(zip(names, map(int, values), strict=True))


def read_process_counters(processes: Sequence[psutil.Process]) -> tuple[float, float, int]:
    """Return the summed user seconds, system seconds and resident bytes of the processes that still run."""
    user_seconds, system_seconds, resident_bytes = 0.0, 0.0, 0
    for process in processes:
        with contextlib.suppress(psutil.NoSuchProcess):
            times = process.cpu_times()
            user_seconds += times.user
            system_seconds += times.system
            resident_bytes += process.memory_info().rss
    return user_seconds, system_seconds, resident_bytes


def count_sockets(process: psutil.Process) -> int:
    socket_count = 0
    for path in glob.glob(f"/proc/{process.pid}/fd/*"):
        with contextlib.suppress(FileNotFoundError):
            socket_count += os.readlink(path).startswith("socket:")
    return socket_count


def read_sample(options: argparse.Namespace) -> dict[str, float]:
    cpu, tcp = psutil.cpu_times(), read_tcp_counters()
    disk = psutil.disk_io_counters(perdisk=True)[options.disk]
    network = psutil.net_io_counters(pernic=True)[options.interface]
    node_user_seconds, node_system_seconds, node_resident_bytes = read_process_counters(options.nodes)
    tunnel_user_seconds = read_process_counters(options.tunnels)[0]
    return {
        "time": time.time(),
        "core_count": os.cpu_count() or 1,
        "compute_seconds": cpu.user + cpu.nice - tunnel_user_seconds,
        "transfer_seconds": cpu.system + cpu.irq + cpu.softirq + tunnel_user_seconds,
        "stolen_seconds": cpu.steal,
        "idle_seconds": cpu.idle + cpu.iowait,
        "node_seconds": node_user_seconds + node_system_seconds,
        "node_resident_mib": node_resident_bytes >> 20,
        "disk_read_count": disk.read_count + disk.read_merged_count,  # a throttle counts merged requests too
        "disk_write_count": disk.write_count + disk.write_merged_count,
        "disk_read_mb": disk.read_bytes / 1e6,
        "disk_write_mb": disk.write_bytes / 1e6,
        "disk_busy_seconds": disk.busy_time / 1e3,
        "sent_mb": network.bytes_sent / 1e6,
        "received_mb": network.bytes_recv / 1e6,
        "connection_count": max(map(count_sockets, options.nodes), default=0),
        "retransmission_count": tcp["RetransSegs"],
    }


def open_process(pid: str) -> psutil.Process:
    return psutil.Process(int(pid))


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("disk", help="the block device of the nodes' data, such as sda")
    parser.add_argument("interface", help="the network interface of the nodes' traffic")
    parser.add_argument("--nodes", type=open_process, nargs="*", default=[], metavar="PID", help="Kelvin's processes")
    tunnel_help = "processes that carry the network's traffic, whose CPU time counts as transfer"
    parser.add_argument("--tunnels", type=open_process, nargs="*", default=[], metavar="PID", help=tunnel_help)
    options = parser.parse_args()
    writer = csv.writer(sys.stdout)
    writer.writerow(read_sample(options))
    while True:
        writer.writerow(round(value, 2) for value in read_sample(options).values())
        sys.stdout.flush()
        time.sleep(INTERVAL_SECONDS)


if __name__ == "__main__":
    main()
