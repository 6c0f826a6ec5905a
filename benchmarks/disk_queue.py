#!/usr/bin/env python3
"""Measure one storage process on an emulated hard disk, under readers that always have requests pending.

Run it as root in its own namespace, after the tests of modules/storage:
unshare --mount disk_queue.py /dev/shm/WORK runs
"""

import argparse
import json
import os
import signal
import subprocess
import time
from contextlib import ExitStack
from pathlib import Path

from hard_disks import mount_disk, throttle_disks

ROOT = Path(__file__).resolve().parent.parent
STORAGE_OPTIONS = ("-XX:+UseSerialGC", "-Xmn4m", "-Xmx30m", "-XX:MaxInlineLevel=3", "-XX:ActiveProcessorCount=1")
SCRUB_DELAY_SECONDS = 30

Process = subprocess.Popen[str]


def start_java(stack: ExitStack, class_path: str, options: list[str], *arguments: object) -> Process:
    access = ("--enable-native-access=ALL-UNNAMED", "--sun-misc-unsafe-memory-access=allow")
    command = ["java", *access, *options, "-cp", class_path, "io.kelvin.storage.DiskBenchmark", *map(str, arguments)]
    process = stack.enter_context(subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True))
    stack.callback(process.kill)
    return process


def read_line(process: Process) -> str:
    assert process.stdout is not None
    if not (line := process.stdout.readline().strip()):
        raise RuntimeError(f"{process.args!r} has exited")
    return line


def read_received_bytes(reader: Process) -> int:
    print(file=reader.stdin, flush=True)
    return int(read_line(reader).split()[0])


def read_cpu_seconds(process: Process) -> float:
    fields = Path(f"/proc/{process.pid}/stat").read_text().rpartition(")")[2].split()
    return (int(fields[11]) + int(fields[12])) / os.sysconf("SC_CLK_TCK")


def parse_options() -> argparse.Namespace:
    class_path = f"{ROOT}/modules/storage/target/test-classes:{ROOT}/build/current/lib/*"
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("work_directory", type=Path, help="holds a disk image of 2 GB; preferably on tmpfs")
    parser.add_argument("patterns", nargs="+", choices=("scattered", "regional", "runs", "repair"), help="of a reader")
    parser.add_argument("--in-flight", type=int, default=16, help="requests that each reader has pending")
    parser.add_argument("--paused", type=int, default=0, help="further readers, which stop before the measurement")
    parser.add_argument("--scrub-period", type=float, default=0, help="seconds; 80 stands for 30 TB in 14 days")
    parser.add_argument("--seconds", type=float, default=6, help="length of the measurement, and of the warm-up")
    parser.add_argument("--warm", action="store_true", help="leave the disk and its page cache unlimited")
    parser.add_argument("--class-path", default=class_path)
    return parser.parse_args()


def main() -> None:
    options = parse_options()
    work_directory, class_path = options.work_directory, options.class_path
    work_directory.mkdir(parents=True, exist_ok=True)
    directives = f"-XX:CompilerDirectivesFile={ROOT}/build/current/conf/compiler-directives.json"
    diagnostics = ("-XX:+UnlockDiagnosticVMOptions", "-XX:-DisplayVMOutput", directives)
    with ExitStack() as stack, ExitStack() as processes:
        disk = stack.enter_context(mount_disk(work_directory / "disk.img", work_directory / "disk"))
        (disk.mount_directory / "kelvin-scrub").unlink(missing_ok=True)
        serve_arguments = ("serve", disk.mount_directory, round(options.scrub_period * 1000))
        server = start_java(processes, class_path, [*STORAGE_OPTIONS, *diagnostics], *serve_arguments)
        address = read_line(server)
        if options.warm:
            for path in disk.mount_directory.glob("tiles/*/*"):
                path.read_bytes()
        else:
            stack.enter_context(throttle_disks([disk]))
        readers = [
            start_java(
                processes, class_path, [], "read", work_directory / f"reader-{index}", address, name, options.in_flight
            )
            for index, name in enumerate(options.patterns + ["runs"] * options.paused)
        ]
        time.sleep(options.seconds + (SCRUB_DELAY_SECONDS if options.scrub_period else 0))
        for _ in range(options.paused):
            readers.pop().send_signal(signal.SIGSTOP)
        initial_bytes = [read_received_bytes(reader) for reader in readers]
        initial_counters, initial_cpu_seconds, start = disk.read_counters(), read_cpu_seconds(server), time.monotonic()
        time.sleep(options.seconds)
        received = [read_received_bytes(reader) - first for reader, first in zip(readers, initial_bytes, strict=True)]
        counters, seconds = disk.read_counters().subtract(initial_counters), time.monotonic() - start
        summary = {
            "received_mb_per_second": [round(byte_count / seconds / 1e6, 1) for byte_count in received],
            "disk_mb_per_second": round(counters.read_bytes / seconds / 1e6, 1),
            "disk_requests_per_second": round(counters.read_count / seconds),
            "cpu_ns_per_byte": round((read_cpu_seconds(server) - initial_cpu_seconds) * 1e9 / max(1, sum(received)), 2),
        }
    print(json.dumps(summary))


if __name__ == "__main__":
    main()
