import json
from pathlib import Path

from clusters.base import create_query
from clusters.local import LocalCluster
from clusters.waiting import wait_for


def test_only_an_admin_shortens_the_retention(distribution: Path, tmp_path: Path) -> None:
    cluster = LocalCluster(distribution / "bin/kelvin", tmp_path)
    start_options = ["--coordinators", "1", "--compute", "1", "--compute-memory", "32MiB"]
    expected = {"snapshot_retention_seconds": 5000, "result_retention_seconds": 86400}
    with cluster.run_nodes(*start_options, "--set", "snapshot_retention_seconds=5000") as client:
        cluster.generate_tiles("swath", "0:2")
        query = create_query() | {"snapshot_version": cluster.get_status()["version"]}
        client.delete_tile("swath", next(client.list_tiles("swath"))["tile_id"])
        assert cluster.run_command("cluster", "retention") == [expected]

    with cluster.run_nodes("--set", "snapshot_retention_seconds=0") as client:
        wait_for(lambda: "'kelvin cluster retention' changes them" in cluster.read_logs(), "the key is reported")
        assert cluster.run_command("cluster", "retention") == [expected]
        assert int(client.query(query, progress=False).readings.sum()) == 2 * 64 * 64

        token = cluster.run_command("user", "add", "writer", "--role", "ingest")[-1]["token"]
        refusal = cluster.run_command("cluster", "retention", "--snapshot-seconds", "0", token=token, status=1)
        assert refusal[-1]["error"]["code"] == "forbidden"
        for body in [b"{}", b'{"result_retention_seconds": 0}', b'{"snapshot_retention_seconds": -1}', b'{"days": 1}']:
            assert cluster.send_request("PUT", "/v1/cluster/retention", cluster.token, body).status == 400
        changed = cluster.run_command("cluster", "retention", "--snapshot-seconds", "0")
        assert changed == [expected | {"snapshot_retention_seconds": 0}]
        wait_for(lambda: is_refused(cluster, query), "the snapshot expires")


def is_refused(cluster: LocalCluster, query: dict) -> bool:
    response = cluster.send_request("POST", "/v1/queries", cluster.token, json.dumps(query).encode())
    return response.status == 400 and b"retained versions" in response.data
