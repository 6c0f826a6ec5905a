from pathlib import Path

import pytest
from clusters.base import create_query
from clusters.deployment import Deployment

from kelvin.errors import RefusedError
from kelvin.transport import JsonObject


def create_median_query(resolution: float) -> JsonObject:
    return create_query("sparse") | {
        "grid": {"resolution": resolution},
        "aggregates": {"median": {"op": "median", "value": "sst"}},
    }


def generate_sparse_tiles(deployment: Deployment) -> None:
    deployment.run_command("generate", "sparse", "--size", "16", "--tiles", "288", "--layout", "uniform")


def test_plan_larger_than_the_heap_is_refused(deployment: Deployment) -> None:
    generate_sparse_tiles(deployment)
    client = deployment.create_client()
    query = create_median_query(0.003)

    with pytest.raises(RefusedError, match="the plan needs at least"):
        client.explain(query | {"strategy": "replicated"})
    with pytest.raises(RefusedError, match="the plan needs at least"):
        client.submit(query).wait()
    assert "OutOfMemoryError" not in deployment.read_logs()


def test_query_with_a_wrong_estimate_does_not_end_node_after_node(
    distribution: Path, tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    deployment = Deployment(distribution, tmp_path)
    try:
        deployment.start_nodes(*map(deployment.add_host, ["coordinator", "storage", "storage"]))
        # With less heap than their budget, the nodes accept a plan that they cannot hold.
        monkeypatch.setenv("KELVIN_NODE_JAVA_OPTIONS", "-Xms28m -Xmx28m -Xmn4m")
        deployment.start_nodes(*map(deployment.add_host, ["compute"] * 4))
        generate_sparse_tiles(deployment)
        client = deployment.create_client()

        with pytest.raises(RefusedError, match="ran out of memory"):
            client.submit(create_median_query(1 / 75)).wait()

        assert int(client.query(create_query("sparse", width=36)).readings.sum()) == 288 * 16 * 16
    finally:
        deployment.stop_nodes(*deployment.nodes)
