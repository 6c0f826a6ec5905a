import os
import shutil
from collections.abc import Iterator
from pathlib import Path

import pytest
from clusters.base import select_distribution
from clusters.deployment import Deployment
from selenium import webdriver


@pytest.fixture(scope="session")
def distribution() -> Path:
    """The directory that the archive holds. KELVIN_COMMAND can select the bin/kelvin of another."""
    return select_distribution().parents[1]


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


@pytest.fixture
def browser() -> Iterator[webdriver.Chrome]:
    browser_path, driver_path = shutil.which("chromium"), shutil.which("chromedriver")
    if not browser_path or not driver_path:
        assert "CI" not in os.environ, "CI needs chromium and chromedriver"
        pytest.skip("chromium and chromedriver are not installed")
    options = webdriver.ChromeOptions()
    options.binary_location = browser_path
    options.accept_insecure_certs = True
    options.set_capability("goog:loggingPrefs", {"browser": "ALL"})
    flags = ["headless", "disable-gpu", "disable-quic", "disable-component-update", "window-size=1400,1200"]
    for flag in flags + (["no-sandbox"] if os.geteuid() == 0 else []):
        options.add_argument(f"--{flag}")
    with webdriver.Chrome(options, webdriver.ChromeService(driver_path)) as browser:
        yield browser
