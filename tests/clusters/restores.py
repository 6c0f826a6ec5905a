"""A restore after which a query runs again with another chunk shape."""

import contextlib
import os
import signal
from collections.abc import Callable, Iterator

from clusters.base import create_query
from clusters.local import LocalCluster
from kelvin.query import RemoteQuery


@contextlib.contextmanager
def run_repeatable_query(cluster: LocalCluster) -> Iterator[tuple[RemoteQuery, Callable[[], None]]]:
    """Yield a query that has succeeded, and a function that runs it again with larger chunks.

    Its readings are in the south-west, so a key of the small chunks that has values names an empty large chunk.
    """
    options = "--coordinators 1 --storage 2 --compute 1 --compute-memory 8MiB --set node.warmup_seconds=0"
    backup_file = cluster.directory.with_suffix(".backup")
    with cluster.run_nodes(*options.split()) as client:
        cluster.run_command(
            "generate", "swath", "--tiles", "2", "--size", "64", "--layout", "uniform", "--bbox", "-60,-80,-5,-55"
        )
        [node_id] = cluster.list_node_ids("compute")
        process_id = cluster.list_process_ids()[node_id]
        assert process_id
        # The pause makes the backup precede the query's plan.
        os.kill(process_id, signal.SIGSTOP)
        try:
            query = client.submit(create_query(width=1024) | {"aggregates": {"sst": {"op": "max", "value": "sst"}}})
            backup_file.write_bytes(cluster.send_request("GET", "/v1/cluster/backup", cluster.token).data)
        finally:
            os.kill(process_id, signal.SIGCONT)
        query.wait()

        def repeat_query() -> None:
            cluster.run_command("cluster", "stop")
            cluster.restore_backup(backup_file)
            cluster.run_command("cluster", "start", "--compute-memory", "256MiB")
            query.wait()

        yield query, repeat_query
