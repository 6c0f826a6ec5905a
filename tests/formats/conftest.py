import os

import pytest
from parsers.columns import ROOT
from sources.conftest import client, cluster, server, staging_directory

__all__ = ["client", "cluster", "server", "staging_directory"]


@pytest.fixture
def gdal() -> None:
    """Require the programs of .ci/readers.yml."""
    if not (ROOT / "build/readers/bin/gdalinfo").exists():
        assert "CI" not in os.environ, "CI needs GDAL's programs"
        pytest.skip("GDAL's programs are not installed")
