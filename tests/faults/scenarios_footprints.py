"""Queries with footprints, of which one chunk covers more cells than a node's buffers hold."""

import numpy as np
import xarray as xr
from clusters.waiting import wait_until

from faults.model import Array
from faults.scenarios import register_scenario
from faults.testbed import Testbed

_DATASET = "footprints"
_DAY_COUNT = 3
_SHAPE = (120, 160)
_CELLS_PER_READING = 3


def _ingest_grids(testbed: Testbed) -> Array:
    """Ingest grids of 3/8 degree across the antimeridian, and return their values on cells of 1/8 degree."""
    values = np.random.default_rng(0).integers(1, 1000, (_DAY_COUNT, *_SHAPE), dtype=np.int16)
    lat, lon = (start + 0.375 * (np.arange(count) + 0.5) for start, count in zip((45, 150), _SHAPE, strict=True))
    paths = [testbed.cluster.disk_directory / f"grid-{day}.nc" for day in range(_DAY_COUNT)]
    for day, path in enumerate(paths):
        coordinates = {"lat": lat, "lon": lon, "time": np.datetime64(f"2026-01-{day + 1:02}", "ns")}
        xr.Dataset({"value": (("lat", "lon"), values[day])}, coordinates).to_netcdf(path)
    testbed.session.client.ingest(_DATASET, paths, footprints=True, progress=False)
    return values.repeat(_CELLS_PER_READING, axis=1).repeat(_CELLS_PER_READING, axis=2)


def _run_with_node_loss(testbed: Testbed, operation: str, strategy: str, victim_index: int) -> tuple[xr.Dataset, bool]:
    """Kill a compute node that cannot end its tasks. Return the result, and whether the query had to recover."""
    cluster = testbed.cluster
    victim = cluster.get_nodes("compute")[victim_index]
    body = {
        "dataset": _DATASET,
        # The centres of the outermost readings are outside the box, except at the pole.
        "bbox": [150.25, 45.25, -150.25, 90],
        "grid": {"resolution": 0.125},
        "footprints": True if operation == "mean" else "centre",
        "aggregates": {"count": {"op": "count"}, "value": {"op": operation, "value": "value"}},
        "strategy": strategy,
        "cache": False,
    }
    blocks = cluster.network.create_partition([victim.id], [node.id for node in cluster.get_nodes("storage")])
    with testbed.record_fault("compute_node_loss", is_tolerated=True):
        cluster.network.add_blocks(blocks)
        query = testbed.session.client.submit(body)
        assert wait_until(lambda: query.get_status()["progress"], 60)
        victim.kill_process()
        cluster.network.remove_blocks(blocks)
        result = query.get_result(progress=False)
        stats = query.get_status()["stats"]
    testbed.session.release_query(query.id)
    return result, stats["lost_node_count"] > 0 or stats["driver_epoch"] > 1


@register_scenario
def lose_nodes_under_footprints(testbed: Testbed) -> None:
    """Every strategy spreads each reading exactly once."""
    values = _ingest_grids(testbed)[:, 2:, 2:-2]
    cases = (("mean", "replicated"), ("mean", "hybrid"), ("mean", "partitioned"), ("median", "auto"))
    recovery_count = 0
    for victim_index, (operation, strategy) in enumerate(cases):
        result, has_recovered = _run_with_node_loss(testbed, operation, strategy, victim_index)
        recovery_count += has_recovered
        np.testing.assert_array_equal(result["count"], _DAY_COUNT)
        np.testing.assert_array_equal(result["value"], getattr(np, operation)(values, axis=0))
    assert recovery_count > 0
    testbed.session.client.delete_dataset(_DATASET)
