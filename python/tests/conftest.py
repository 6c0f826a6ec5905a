from collections.abc import Iterator
from pathlib import Path

import pytest
from clusters.base import select_distribution
from clusters.local import LocalCluster


@pytest.fixture(scope="session")
def cluster(tmp_path_factory: pytest.TempPathFactory) -> Iterator[LocalCluster]:
    """A running local cluster."""
    cluster = LocalCluster(select_distribution(), tmp_path_factory.mktemp("cluster"))
    with cluster.run_nodes():
        yield cluster


@pytest.fixture(scope="session")
def cluster_directory(cluster: LocalCluster) -> Path:
    return cluster.directory
