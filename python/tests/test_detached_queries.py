"""Submitting a query in one process, and downloading its result in another."""

import json
import resource
import subprocess
from pathlib import Path
from typing import Any

import pytest
import xarray as xr

import kelvin
from kelvin.command import find_command

QUERY_FLAGS = ["--dataset=detached", "--resolution=0.1", "--aggregate=max:sst", "--aggregate=count"]


def run_command(cluster_directory: Path, *arguments: str | Path, expected_status: int = 0, **options: Any) -> str:
    command = [find_command(), *arguments, "--cluster", cluster_directory]
    process = subprocess.run(command, capture_output=True, text=True, check=False, **options)
    assert process.returncode == expected_status, process.stderr
    return process.stdout.strip()


@pytest.fixture(scope="module", autouse=True)
def generate_dataset(cluster_directory: Path) -> None:
    run_command(cluster_directory, "generate", "detached", "--tiles=12", "--size=64")


def test_result_is_downloaded_by_id_until_it_is_released(cluster_directory: Path, tmp_path: Path) -> None:
    query_id = run_command(cluster_directory, "query", "--detach", *QUERY_FLAGS)
    run_command(cluster_directory, "queries", "download", query_id, "--output", tmp_path / "a.zarr")
    assert json.loads(run_command(cluster_directory, "queries", "status", query_id, "--json"))["state"] == "succeeded"

    query = kelvin.connect(cluster_directory).get_query(query_id)
    expected = query.get_result()
    assert expected["count"].sum() == 12 * 64 * 64
    xr.testing.assert_equal(xr.open_zarr(tmp_path / "a.zarr", chunks=None), expected)
    with pytest.raises(kelvin.InvalidInputError, match="sst_max"):
        query.save_result(tmp_path / "b.nc", array="absent", release=True)
    query.save_result(tmp_path / "b.nc", array="sst_max", release=True)
    xr.testing.assert_equal(xr.load_dataset(tmp_path / "b.nc").sst_max, expected.sst_max)

    with pytest.raises(kelvin.ConflictError, match="released"):
        query.save_result(tmp_path / "a.zarr")
    assert sorted(path.name for path in tmp_path.iterdir()) == ["a.zarr", "b.nc"]


def test_download_resumes_after_a_local_write_error(cluster_directory: Path, tmp_path: Path) -> None:
    query_id = run_command(cluster_directory, "query", "--detach", *QUERY_FLAGS)
    limit_bytes = 1 << 20  # above every chunk, and below the NetCDF file
    run_command(
        *(cluster_directory, "queries", "download", query_id, "--output", tmp_path / "a.nc"),
        expected_status=1,
        preexec_fn=lambda: resource.setrlimit(resource.RLIMIT_FSIZE, (limit_bytes, limit_bytes)),
    )
    assert not (tmp_path / "a.nc").exists()
    query = kelvin.connect(cluster_directory).get_query(query_id)
    report = query.save_result(tmp_path / "a.nc")["client"]
    assert report["bytes_downloaded"] == 0 < report["bytes_resumed"]
    xr.testing.assert_equal(xr.load_dataset(tmp_path / "a.nc").sst_max, query.get_result().sst_max)
    assert [path.name for path in tmp_path.iterdir()] == ["a.nc"]


def test_invalid_commands_leave_no_file(cluster_directory: Path, tmp_path: Path) -> None:
    output_flag = f"--output={tmp_path / 'a.zarr'}"
    run_command(cluster_directory, "query", "--detach", *QUERY_FLAGS, output_flag, expected_status=2)
    run_command(cluster_directory, "queries", "download", "0123456789abcdef", output_flag, expected_status=2)
    assert not list(tmp_path.iterdir())
