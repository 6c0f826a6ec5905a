#!/usr/bin/env python3
"""Measure what the network alone delivers with the traffic pattern of tile reads. Needs no Kelvin node.

Run `serve` on each storage machine, and `read` with the same start time on each compute machine. A reader
prints its megabytes per second; their sum is the ceiling of scale_out.py on those machines.
"""

import argparse
import random
import selectors
import socket
import time

LENGTH_BYTES = 4
MAX_RESPONSE_BYTES = 8 << 20


def serve_requests(host: str, port: int) -> None:
    """Answer each request, a big-endian length, with that many bytes."""
    payload = memoryview(bytes(MAX_RESPONSE_BYTES))
    selector = selectors.DefaultSelector()
    listener = socket.create_server((host, port), backlog=4096)
    selector.register(listener, selectors.EVENT_READ)
    unsent_counts: dict[socket.socket, int] = {}
    while True:
        for key, events in selector.select():
            connection: socket.socket = key.data or listener.accept()[0]
            if not key.data:
                connection.setblocking(False)
                connection.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
                selector.register(connection, selectors.EVENT_READ, connection)
                continue
            try:
                if events & selectors.EVENT_READ:
                    unsent_counts[connection] = int.from_bytes(connection.recv(LENGTH_BYTES))
                    if not unsent_counts[connection]:
                        raise ConnectionResetError
                unsent_counts[connection] -= connection.send(payload[: unsent_counts[connection]])
                next_event = selectors.EVENT_WRITE if unsent_counts[connection] else selectors.EVENT_READ
                selector.modify(connection, next_event, connection)
            except ConnectionError:
                selector.unregister(connection)
                connection.close()


def read_responses(options: argparse.Namespace) -> float:
    """Keep in_flight_count requests to random hosts outstanding, and return the megabytes per second."""
    selector = selectors.DefaultSelector()
    idle_connections = []
    for host in options.hosts * -(-options.in_flight_count // len(options.hosts)):
        connection = socket.create_connection((host, options.port))
        connection.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        selector.register(connection, selectors.EVENT_READ, connection)
        idle_connections.append(connection)
    time.sleep(max(0, options.start_time - time.time()))
    buffer = bytearray(MAX_RESPONSE_BYTES)
    missing_counts: dict[socket.socket, int] = {}
    byte_count = 0
    while time.time() < options.start_time + options.seconds:
        while len(missing_counts) < options.in_flight_count:
            connection = idle_connections.pop(random.randrange(len(idle_connections)))
            connection.sendall(options.response_bytes.to_bytes(LENGTH_BYTES))
            missing_counts[connection] = options.response_bytes
        for key, _ in selector.select(0.1):
            received_count = key.data.recv_into(buffer)
            byte_count += received_count
            missing_counts[key.data] -= received_count
            if not missing_counts[key.data]:
                del missing_counts[key.data]
                idle_connections.append(key.data)
    return float(byte_count / options.seconds / 1e6)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("mode", choices=("serve", "read"))
    parser.add_argument("port", type=int)
    parser.add_argument("hosts", nargs="+", help="the address to listen on, or the machines to read from")
    parser.add_argument("--start-time", type=float, default=time.time(), help="in Unix seconds")
    parser.add_argument("--seconds", type=float, default=5)
    parser.add_argument("--response-bytes", type=int, default=512 << 10)
    parser.add_argument("--in-flight-count", type=int, default=4)
    options = parser.parse_args()
    if options.mode == "serve":
        serve_requests(options.hosts[0], options.port)
    else:
        print(round(read_responses(options), 1))


if __name__ == "__main__":
    main()
