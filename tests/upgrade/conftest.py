import dataclasses
import functools
import shutil
from collections.abc import Callable
from pathlib import Path

import pytest
from clusters.base import select_distribution
from clusters.local import LocalCluster

from kelvin.ingest import find_command
from upgrade.release_data import ReleaseData, write_release_data
from upgrade.releases import RELEASE_COMMITS, SEGMENT_COMMITS, build_release


@pytest.fixture(scope="session", params=SEGMENT_COMMITS + RELEASE_COMMITS[:3])
def release_sources(request: pytest.FixtureRequest) -> Path:
    """The files of a recent release."""
    return build_release(request.param)


def pytest_generate_tests(metafunc: pytest.Metafunc) -> None:
    """Run each test on the data of every release, or of those in its module's TESTED_COMMITS or its own parameters."""
    own_parameters = [marker.args[0] for marker in metafunc.definition.iter_markers("parametrize")]
    if "release_data" in metafunc.fixturenames and "release_commit" not in own_parameters:
        commits = getattr(metafunc.module, "TESTED_COMMITS", RELEASE_COMMITS)
        metafunc.parametrize("release_commit", commits)


@pytest.fixture(scope="session")
def get_release_data(tmp_path_factory: pytest.TempPathFactory) -> Callable[[str], ReleaseData]:
    """Runs each release once."""
    return functools.cache(lambda commit: create_release_data(commit, tmp_path_factory))


@pytest.fixture
def release_data(get_release_data: Callable[[str], ReleaseData], release_commit: str) -> ReleaseData:
    return get_release_data(release_commit)


def create_release_data(commit: str, tmp_path_factory: pytest.TempPathFactory) -> ReleaseData:
    data = write_release_data(commit, tmp_path_factory.mktemp("release-data"))
    shutil.copytree(data.cluster.directory, data.cluster.directory.with_name("original"))
    return data


@pytest.fixture
def cluster(release_data: ReleaseData) -> LocalCluster:
    """The stopped cluster as the release left it, with this checkout's command."""
    select_distribution()
    directory = release_data.cluster.directory
    shutil.rmtree(directory)
    shutil.copytree(directory.with_name("original"), directory)
    return LocalCluster(Path(find_command()), directory)


@pytest.fixture
def release_cluster(cluster: LocalCluster, release_data: ReleaseData) -> LocalCluster:
    """The same cluster, with the release's command."""
    return dataclasses.replace(cluster, command=release_data.cluster.command)
