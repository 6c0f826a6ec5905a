from collections.abc import Iterator
from pathlib import Path

import pytest
from faults.testbed import select_distribution

from kelvin.ingest import find_command
from operations.deployment import Deployment


@pytest.fixture(scope="session")
def distribution() -> Path:
    """The directory that the archive holds. KELVIN_COMMAND can select the bin/kelvin of another."""
    select_distribution()
    return Path(find_command()).parents[1]


@pytest.fixture(scope="session")
def deployment(distribution: Path, tmp_path_factory: pytest.TempPathFactory) -> Iterator[Deployment]:
    """Three coordinators, three storage nodes and two compute nodes, with the dataset "swath"."""
    deployment = Deployment(distribution, tmp_path_factory.mktemp("deployment"))
    try:
        deployment.start_nodes(*map(deployment.add_host, ["coordinator"] * 3 + ["storage"] * 3 + ["compute"] * 2))
        deployment.generate_tiles("swath", "0:48")
        yield deployment
    finally:
        deployment.stop_nodes(*deployment.nodes)
