"""Repeating `ingest --replace` of an unchanged file adds a version and swaps the levels of t_0 and t_1.

The file is the dataset's only tile, and its level coordinate was corrected from 500, 850 to 850, 500.
With --control, the correction changes the values instead of the coordinate.
"""

import numpy as np
import xarray as xr
from local_cluster import enter_private_namespace, is_control_run, log_message, require_condition, run_script


def write_file(path, levels, values):
    coordinates = {
        "lat": ("lat", np.arange(40.0, 46), {"units": "degrees_north"}),
        "lon": ("lon", np.arange(5.0, 9), {"units": "degrees_east"}),
        "level": ("level", np.array(levels, "f8"), {"units": "hPa"}),
        "time": ((), 0.0, {"units": "hours since 2020-03-01", "standard_name": "time"}),
    }
    array = np.stack([np.full((6, 4), value, "f4") for value in values])
    xr.Dataset({"t": (("level", "lat", "lon"), array)}, coordinates).to_netcdf(path)


def ingest_and_query(cluster, path):
    status, replies = cluster.run_cli("ingest", "d", path, "--replace")
    require_condition(status == 0, f"the ingest failed: {replies}")
    version, output = replies[0]["version"], cluster.directory / "result.nc"
    status, replies = cluster.run_cli(
        "query", "--dataset=d", "--bbox=0,30,20,50", "--size=1x1", "--aggregate=mean:t_0", f"--output={output}"
    )
    require_condition(status == 0, f"the query failed: {replies}")
    mean = xr.load_dataset(output)["t_0_mean"].item()
    log_message(f"version={version}, t_0_mean={mean}")
    return version, mean


def find_bug(cluster):
    cluster.start_nodes()
    path = cluster.directory / "a.nc"
    write_file(path, [500, 850], [1, 2])
    ingest_and_query(cluster, path)
    if is_control_run():
        write_file(path, [500, 850], [2, 1])
    else:
        write_file(path, [850, 500], [1, 2])
    expected = ingest_and_query(cluster, path)
    log_message(f"rerun without --replace: {cluster.run_cli('ingest', 'd', path)}")
    actual = [ingest_and_query(cluster, path) for _ in range(3)]
    log_message(f"expected {expected} from each rerun, actual {actual}")
    return any(outcome != expected for outcome in actual)


enter_private_namespace("--net")
run_script(find_bug, compute_count=1, settings={"node.core_count": 1, "node.warmup_seconds": 0})
