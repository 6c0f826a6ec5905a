from collections.abc import Iterator
from pathlib import Path

import pytest
from clusters.base import select_distribution
from clusters.local import LocalCluster

import kelvin
from sources.servers import FileServer, serve_directory


@pytest.fixture(scope="module")
def cluster(tmp_path_factory: pytest.TempPathFactory) -> Iterator[LocalCluster]:
    cluster = LocalCluster(select_distribution(), tmp_path_factory.mktemp("cluster"))
    with cluster.run_nodes("--coordinators", "1", "--storage", "2", "--compute", "1"):
        yield cluster


@pytest.fixture
def client(cluster: LocalCluster) -> kelvin.Client:
    return kelvin.connect(cluster.directory)


@pytest.fixture
def server(tmp_path: Path) -> Iterator[FileServer]:
    with serve_directory(tmp_path / "served") as server:
        yield server


@pytest.fixture(autouse=True)
def staging_directory(tmp_path: Path, monkeypatch: pytest.MonkeyPatch) -> Iterator[Path]:
    """Isolate the commands from the user's credentials, and check that they delete what they stage."""
    (directory := tmp_path / "staging").mkdir()
    for name in ("NETRC", "AWS_SHARED_CREDENTIALS_FILE", "AWS_CONFIG_FILE"):
        monkeypatch.setenv(name, str(tmp_path / name.lower()))
    monkeypatch.setenv("TMPDIR", str(directory))
    yield directory
    assert not list(directory.glob("kelvin-ingest-*"))
