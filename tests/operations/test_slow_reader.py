import contextlib
import http.client
import socket
import time
from pathlib import Path
from urllib.parse import urlsplit

from clusters.base import create_query
from clusters.local import LocalCluster
from clusters.waiting import wait_for_query

SLOW_BYTES_PER_SECOND = 100_000


def read_response(cluster: LocalCluster, path: str, slow_seconds: float) -> bytes:
    """Read the body of GET path at SLOW_BYTES_PER_SECOND for slow_seconds, and the remainder at full speed."""
    body = bytearray()
    address = urlsplit(cluster.get_endpoints()[0]).netloc
    with contextlib.closing(http.client.HTTPConnection(address, timeout=30)) as connection:
        connection.connect()
        # A fixed size disables autotuning, with which the kernel would buffer the whole response.
        connection.sock.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 128 * 1024)
        connection.request("GET", path, headers={"Authorization": f"Bearer {cluster.token}"})
        response = connection.getresponse()
        assert response.status == 200
        start_time = time.monotonic()
        with contextlib.suppress(ConnectionError):
            while block := response.read(10_000):
                body += block
                next_read_time = start_time + min(len(body) / SLOW_BYTES_PER_SECOND, slow_seconds)
                time.sleep(max(0, next_read_time - time.monotonic()))
    return bytes(body)


def test_slow_reader_gets_the_whole_response(distribution: Path, tmp_path: Path) -> None:
    cluster = LocalCluster(distribution / "bin/kelvin", tmp_path / "cluster")
    options = "--coordinators 1 --storage 2 --compute 1 --compute-memory 256MiB --set node.warmup_seconds=0"
    with cluster.run_nodes(*options.split()) as client:
        cluster.generate_tiles("swath", "0:1")
        query = client.submit(create_query() | {"grid": {"width": 2_000_000, "height": 1}})
        assert wait_for_query(query)["state"] == "succeeded"
        path = f"/v1/queries/{query.id}/metadata"
        expected_body = read_response(cluster, path, 0)
        assert len(expected_body) >= 14_000_000
        assert read_response(cluster, path, 5) == expected_body
        body = read_response(cluster, path, 75)
        assert len(body) == len(expected_body)
        assert body == expected_body
