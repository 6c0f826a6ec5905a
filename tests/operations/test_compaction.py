from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import xarray as xr
from clusters.base import create_query
from clusters.local import LocalCluster
from clusters.waiting import wait_for
from upgrade.test_tile_formats import write_granule

from operations.test_limits import write_wide_point

TILE_COUNT = 64


def test_compaction_survives_its_leader_and_changes_no_result(distribution: Path, tmp_path: Path) -> None:
    cluster = LocalCluster(distribution / "bin/kelvin", tmp_path)
    query = create_query() | {"cache": False}
    # Without spare bytes there are ten batches or more, between which the leader is killed.
    settings = ["compaction_spare_bytes=0", "segment_bytes=64KiB"]
    options = [word for setting in settings for word in ("--set", setting)]
    with cluster.run_nodes("--storage", "3", "--compute-memory", "64MiB", *options) as client:
        cluster.generate_tiles("swath", f"0:{TILE_COUNT}")
        expected = client.query(query, progress=False).load()
        status = cluster.get_status()
        assert status["uncompacted_tile_count"] == TILE_COUNT
        token = cluster.run_command("user", "add", "writer", "--role", "ingest")[-1]["token"]
        refusal = cluster.run_command("dataset", "compact", "swath", token=token, status=1)
        assert refusal[-1]["error"]["code"] == "forbidden"
        assert cluster.run_command("dataset", "compact", "absent", status=2)[-1]["error"]["code"] == "not_found"

        process_ids = cluster.list_process_ids()
        with ThreadPoolExecutor(1) as threads:
            command = threads.submit(cluster.run_command, "dataset", "compact", "swath")
            wait_for(lambda: cluster.get_status()["segment_count"] > 0, "the first batch is swapped")
            status = cluster.get_status()
            assert status["uncompacted_tile_count"] > 0
            cluster.kill_processes([process_ids[status["leader"]], process_ids["compute-1"]])
            xr.testing.assert_equal(client.query(query, progress=False), expected)
            [outcome] = command.result()

        assert outcome["is_finished"]
        assert outcome["uncompacted_tile_count"] == 0
        assert cluster.get_status()["segment_count"] == outcome["segment_count"]
        xr.testing.assert_equal(client.query(query, progress=False), expected)
        wait_for(lambda: count_replicas(cluster) == 2 * outcome["segment_count"], "the inputs are released")


def test_background_compaction_keeps_results_and_duplicate_checks(distribution: Path, tmp_path: Path) -> None:
    cluster = LocalCluster(distribution / "bin/kelvin", tmp_path / "cluster")
    paths = [write_granule(tmp_path, "raster", day) for day in (1, 2, 3)]
    query = {
        "dataset": "granules",
        "bbox": [0, 0, 5, 5],
        "grid": {"width": 64, "height": 64},
        "aggregates": {"count": {"op": "count"}, "sum": {"op": "sum", "value": "sst"}},
        "cache": False,
    }

    def wait_for_compaction() -> None:
        def has_only_segments() -> bool:
            status = cluster.get_status()
            return bool(
                status["uncompacted_tile_count"] == 0 and count_replicas(cluster) == 2 * status["segment_count"]
            )

        wait_for(has_only_segments, "the tiles are compacted and released")

    settings = ["compaction_quiet_seconds=1", "segment_bytes=256KiB"]
    with cluster.run_nodes(*(word for setting in settings for word in ("--set", setting))) as client:
        cluster.run_command("ingest", "granules", *paths)
        expected = client.query(query, progress=False).load()
        wait_for_compaction()
        xr.testing.assert_equal(client.query(query, progress=False), expected)

        versions = [tile["version"] for tile in client.list_tiles("granules")]
        cluster.run_command("ingest", "granules", *paths)
        with xr.open_dataset(paths[0]) as granule:
            granule.to_netcdf(tmp_path / "copy.nc")
            granule.isel(y=slice(0, 250)).to_netcdf(tmp_path / "subset.nc")
        for name in ("copy.nc", "subset.nc"):
            lines = cluster.run_command("ingest", "granules", tmp_path / name, status=2)
            assert "conflict" in str(lines), lines
            assert paths[0].name in str(lines), lines
        assert [tile["version"] for tile in client.list_tiles("granules")] == versions

        cluster.run_command("ingest", "granules", tmp_path / "copy.nc", "--replace")
        wait_for_compaction()
        assert paths[0].name not in [tile["tile_id"] for tile in client.list_tiles("granules")]
        xr.testing.assert_equal(client.query(query, progress=False), expected)


def test_tile_that_no_compute_node_can_hold_is_left_out(distribution: Path, tmp_path: Path) -> None:
    cluster = LocalCluster(distribution / "bin/kelvin", tmp_path / "cluster")
    with cluster.run_nodes("--compute-memory", "8MiB") as client:
        for index, variable_count in enumerate((1, 2, 3840, 3, 4)):
            path = write_wide_point(tmp_path / f"{variable_count}.nc", variable_count)
            client.ingest("points", path, time=f"2026-01-0{index + 1}")
        error = cluster.run_command("dataset", "compact", "points", status=2)[-1]["error"]
        assert error["code"] == "too_large"
        assert "3840.nc" in error["message"]
        assert cluster.get_status()["uncompacted_tile_count"] == 1


def count_replicas(cluster: LocalCluster) -> int:
    return sum(node["tile_count"] for node in cluster.get_status()["nodes"] if node["role"] == "storage")
