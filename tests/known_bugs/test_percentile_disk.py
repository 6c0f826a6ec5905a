"""K1244: a percentile whose values exceed the only compute node's disk is accepted, and fails during its scan."""

import json
import subprocess
import sys
from pathlib import Path

import pytest
from clusters.base import create_query
from clusters.isolated import IsolatedCluster
from clusters.network import enter_namespaces, run_tool
from clusters.waiting import wait_for_query

from kelvin.errors import RefusedError

SETTINGS = {"node.memory": "16MiB", "node.warmup_seconds": 0, "node.cache_bytes": 0, "min_free_disk_bytes": "1MiB"}
DISK_BYTES = 4 << 20
QUERY_TIMEOUT_SECONDS = 400
QUERY = create_query(width=2) | {"aggregates": {"sst_median": {"op": "median", "value": "sst"}}}


def get_error_code(directory: Path) -> str:
    cluster = IsolatedCluster(directory, 2, 1, SETTINGS)
    cluster.max_core_count = 1
    cluster.start_stopped_nodes()
    cluster.run_command("generate", "swath", "--tiles", "64", "--size", "512", "--layout", "uniform")
    disk = cluster.get_nodes("compute")[0].data_directory
    run_tool("mount", "--options-mode=ignore", "-o", f"remount,size={DISK_BYTES}", str(disk))
    client = cluster.create_client()
    assert wait_for_query(client.submit(create_query(width=2)))["state"] == "succeeded"
    try:
        status = wait_for_query(client.submit(QUERY), QUERY_TIMEOUT_SECONDS)
    except RefusedError:
        return "refused"
    assert status["state"] == "failed", status
    return str(status["error"]["code"])


@pytest.mark.xfail(raises=pytest.fail.Exception, reason="K1244: the planner does not know the nodes' free disk space")
def test_percentile_beyond_the_disk_is_refused(tmp_path: Path) -> None:
    code = json.loads(subprocess.check_output([sys.executable, "-m", "known_bugs.test_percentile_disk", tmp_path]))
    if code == "disk_full":
        pytest.fail("the query was accepted, and failed as disk_full")
    assert code == "refused"


if __name__ == "__main__":
    enter_namespaces()
    print(json.dumps(get_error_code(Path(sys.argv[1]))))
