"""Runs the programs in recent releases' documentation with this checkout's command and Python client."""

import os
import re
import subprocess
import sys
from collections.abc import Iterator
from pathlib import Path

import numpy as np
import pytest
import xarray as xr
from clusters.base import select_distribution
from clusters.local import LocalCluster

import kelvin
from kelvin.ingest import find_command

_SST = 300.0
_READING = {"sea_surface_temperature": _SST, "sst": _SST, "quality": 5.0, "flags": 0.0, "red": 0.25, "nir": 0.5}


@pytest.fixture(scope="module")
def home_directory(tmp_path_factory: pytest.TempPathFactory) -> Iterator[Path]:
    """Has the running cluster `kelvin`, `granules` with one reading, and the command `checkout/kelvin`."""
    select_distribution()
    directory = tmp_path_factory.mktemp("home")
    cluster = LocalCluster(Path(find_command()).resolve(), directory / "kelvin")
    (directory / "checkout").mkdir()
    (directory / "checkout/kelvin").symlink_to(cluster.command)
    (directory / "granules").mkdir()
    xr.Dataset(
        {name: ("reading", [value]) for name, value in _READING.items()},
        coords={
            "lat": ("reading", [5.1], {"units": "degrees_north"}),
            "lon": ("reading", [10.1], {"units": "degrees_east"}),
            "time": np.datetime64("2026-01-02", "ns"),
        },
    ).to_netcdf(directory / "granules/granule.nc")
    with cluster.run_nodes():
        for dataset in ("sst", "swath"):
            cluster.run_command("ingest", dataset, directory / "granules")
        yield directory


def read_code_block(page: Path, language: str, index: int = 0) -> str:
    return str(re.findall(rf"```{language}\n(.*?)```", page.read_text(encoding="utf-8"), re.DOTALL)[index])


def run_program(home_directory: Path, *command: str | Path) -> str:
    """Run `command` in the directory `checkout`, and return its standard output."""
    checkout = home_directory / "checkout"
    environment = os.environ | {
        "HOME": str(home_directory),
        "PATH": f"{checkout}{os.pathsep}{os.environ['PATH']}",
        "PYTHONPATH": str(Path(kelvin.__file__).resolve().parents[1]),
    }
    return subprocess.check_output(command, cwd=checkout, env=environment, text=True)


@pytest.mark.parametrize(("page", "array"), [("README.md", "mean_sst"), ("docs/python.md", "sst_median")])
def test_python_queries(release_sources: Path, home_directory: Path, page: str, array: str) -> None:
    program = read_code_block(release_sources / page, "python") + f"print(float(result.{array}.sum()))"
    assert float(run_program(home_directory, sys.executable, "-c", program)) == _SST


def test_python_example(release_sources: Path, home_directory: Path) -> None:
    script, picture = release_sources / "python/examples/greenest_pixel.py", home_directory / "composite.png"
    run_program(home_directory, sys.executable, script, home_directory / "kelvin", picture)
    assert picture.read_bytes().startswith(b"\x89PNG")


def test_query_commands(release_sources: Path, home_directory: Path) -> None:
    checkout = home_directory / "checkout"
    (checkout / "query.json").write_text(read_code_block(release_sources / "docs/queries.md", "json"))
    script = read_code_block(release_sources / "docs/command-line.md", "sh").replace("DIR", "~/kelvin")
    run_program(home_directory, "sh", "-ec", script)
    assert float(xr.open_zarr(checkout / "result.zarr", chunks=None).sst_mean.sum()) == _SST - 273.15
    assert (checkout / "sst.png").read_bytes().startswith(b"\x89PNG")


def test_readme_commands(release_sources: Path, home_directory: Path, tmp_path: Path) -> None:
    """They start and stop a cluster, so they get a home directory of their own."""
    for name in ("checkout", "granules"):
        (tmp_path / name).symlink_to(home_directory / name)
    try:
        run_program(tmp_path, "sh", "-ec", read_code_block(release_sources / "README.md", "sh", index=1))
    finally:
        LocalCluster(tmp_path / "checkout/kelvin", tmp_path / "kelvin").run_command("cluster", "stop")
    assert float(xr.load_dataset(tmp_path / "checkout/mean.nc").sea_surface_temperature_mean.sum()) == _SST
