from concurrent.futures import ThreadPoolExecutor

from clusters.base import create_query
from clusters.deployment import Deployment


def test_burst_whose_plans_exceed_the_heap_completes(deployment: Deployment) -> None:
    deployment.run_command("generate", "many", "--size", "8", "--tiles", "4000")
    client = deployment.create_client()
    # The conditions are true. Identical queries would wait for the first one, without their plans.
    burst = [create_query("many", width=36) | {"where": f"{index} >= 0"} for index in range(500)]

    with ThreadPoolExecutor(16) as executor:
        queries = list(executor.map(client.submit, burst))
        counts = set(executor.map(lambda query: int(query.get_result(release=True).readings.sum()), queries))

    assert counts == {4000 * 8 * 8}
    assert "OutOfMemoryError" not in deployment.read_logs()
