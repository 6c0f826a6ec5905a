import subprocess
from collections.abc import Iterator
from pathlib import Path

import pytest

from kelvin.ingest import find_command


@pytest.fixture(scope="session")
def cluster_directory(tmp_path_factory: pytest.TempPathFactory) -> Iterator[Path]:
    """A running local cluster."""
    directory = tmp_path_factory.mktemp("cluster")
    try:
        subprocess.run([find_command(), "cluster", "start", "--cluster", directory], check=True)
        yield directory
    finally:
        subprocess.run([find_command(), "cluster", "stop", "--cluster", directory], check=True)
