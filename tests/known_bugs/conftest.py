from pathlib import Path

import pytest
from clusters.base import select_distribution
from clusters.local import LocalCluster


@pytest.fixture
def cluster(tmp_path: Path) -> LocalCluster:
    """A cluster that has not been started."""
    return LocalCluster(select_distribution(), tmp_path / "cluster")
