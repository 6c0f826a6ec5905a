"""Restores of a catalog that follow each other within minutes, while the compute node keeps running."""

import os
from pathlib import Path

from clusters.base import create_query
from clusters.local import LocalCluster


def test_result_is_recomputed_after_a_restore_has_lowered_its_epoch(distribution: Path, tmp_path: Path) -> None:
    cluster = LocalCluster(distribution / "bin/kelvin", tmp_path / "cluster")
    first_backup, second_backup = tmp_path / "first.backup", tmp_path / "second.backup"

    def restore_catalog(backup_file: Path) -> None:
        [node_id] = cluster.list_node_ids("coordinator")
        process_id = cluster.list_process_ids()[node_id]
        assert process_id
        cluster.kill_processes([process_id])
        cluster.restore_backup(backup_file)
        cluster.start_nodes([node_id])

    with cluster.run_nodes("--coordinators", "1", "--storage", "2", "--compute", "1") as client:
        cluster.generate_tiles("swath", "0:4")
        query = client.submit(create_query(width=36))
        query.wait()

        def download_lost_result(name: str) -> None:
            for path in cluster.list_packs():
                os.truncate(path, 0)
            cluster.run_command("queries", "download", query.id, "--output", tmp_path / name)

        cluster.run_command("cluster", "backup", first_backup)
        restore_catalog(first_backup)
        cluster.run_command("cluster", "backup", second_backup)
        restore_catalog(second_backup)
        download_lost_result("second.zarr")
        restore_catalog(first_backup)
        download_lost_result("first.zarr")
