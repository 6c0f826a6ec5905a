"""K840: readings that two files repeat count twice."""

from pathlib import Path

import numpy as np
import pytest
import xarray as xr
from clusters.local import LocalCluster

from known_bugs.start_options import create_start_options

HOUR_COUNT = 49
QUERY = {
    "dataset": "rain",
    "bbox": [0, 0, 4, 3],
    "grid": {"resolution": 1},
    "aggregates": {"reading_count": {"op": "count"}},
}


@pytest.mark.xfail(raises=pytest.fail.Exception, reason="K840: a reading that two tiles share counts in each")
def test_midnight_of_two_daily_files_counts_once(cluster: LocalCluster, tmp_path: Path) -> None:
    values = np.random.default_rng(1).integers(0, 100, (HOUR_COUNT, 3, 4)).astype("float32")
    coordinates = {
        "time": np.datetime64("2026-01-01", "ns") + np.arange(HOUR_COUNT) * np.timedelta64(1, "h"),
        "lat": np.arange(3) + 0.5,
        "lon": np.arange(4) + 0.5,
    }
    series = xr.Dataset({"rain": (("time", "lat", "lon"), values)}, coordinates)
    with cluster.run_nodes(*create_start_options(storage_count=2, compute_count=1)) as client:
        for name, hours in {"first.nc": slice(0, 25), "second.nc": slice(24, None)}.items():
            series.isel(time=hours).to_netcdf(tmp_path / name)
            cluster.run_command("ingest", "rain", tmp_path / name)
        counts = np.unique(client.query(QUERY).reading_count).tolist()
    if counts == [HOUR_COUNT + 1]:
        pytest.fail(f"each cell has {counts[0]} readings, expected {HOUR_COUNT}")
    assert counts == [HOUR_COUNT]
