#!/usr/bin/env python3
"""Time queries on unusual layouts, types and aggregates, at two data sizes. Prints one JSON object per measurement.

The cost is the CPU time of all compute nodes per reading of the dataset, in the cheapest run. Every run of a query
must give the same values, and the first run uses another strategy than the timed ones.
"""

import argparse
import math
import shutil
from pathlib import Path

import netCDF4
import numpy as np
from harness import Cluster, JsonObject, hash_result, limit_cores, print_measurement, read_cpu_seconds, start_cluster

TILE_SIZE = 512
BASE_TILE_COUNT = 32
BOX = [0, 0, 40, 40]
START = "2026-01-01T00:00:00Z"

# The layout and the tile size of each dataset that `kelvin generate` writes.
GENERATED_DATASETS = {
    "patches": ("uniform", TILE_SIZE),
    "points": ("points", TILE_SIZE),
    "grids": ("grid", TILE_SIZE),
    "tiny": ("uniform", 64),
    "huge": ("uniform", 2896),
}


def create_query(dataset: str, aggregate: JsonObject | None = None, **members: object) -> JsonObject:
    aggregates = {"result": aggregate or {"op": "mean", "value": "sst"}}
    return {"dataset": dataset, "bbox": BOX, "grid": {"resolution": 0.1}, "aggregates": aggregates} | members


def create_queries(scale: int) -> dict[str, JsonObject]:
    angles = np.linspace(0, 2 * np.pi, 1000, endpoint=False)
    radii = 16 + 3 * np.sin(40 * angles)
    ring = np.column_stack([20 + radii * np.cos(angles), 20 + radii * np.sin(angles)]).tolist()
    many_aggregates = {
        f"{variable}_{op}": {"op": op, "value": variable}
        for variable in ("sst", "red", "nir", "radiance", "quality")
        for op in ("min", "max", "mean", "count")
    }
    hours = math.ceil(BASE_TILE_COUNT * scale / 12)
    end = str(np.datetime64(START[:-1]) + np.timedelta64(hours, "h")) + "Z"
    steps = {"time": [START, end], "grid": {"resolution": 0.5, "time_step": f"PT{scale * 30}S"}}
    return {f"mean of {name}": create_query(name) for name in GENERATED_DATASETS} | {
        "changing packing": create_query("netcdf"),
        "wide float64 sum": create_query("netcdf", {"op": "sum", "value": "wide"}),
        "unaligned grid": create_query("patches", grid={"width": 397, "height": 401}),
        "one cell": create_query("patches", grid={"width": 1, "height": 1}),
        "20 aggregates": create_query("patches", aggregates=many_aggregates),
        "500 bins": create_query(
            "patches", {"op": "histogram", "value": "sst", "range": [270, 310], "bins": 500}, grid={"resolution": 0.5}
        ),
        "time steps": create_query("patches", **steps),
        "time steps of points": create_query("points", **steps),
        "variance": create_query("patches", {"op": "variance", "value": "radiance"}),
        "median": create_query("patches", {"op": "median", "value": "sst"}),
        "logarithm": create_query("patches", {"op": "mean", "value": "log(radiance)"}),
        "mask": create_query("patches", mask={"type": "Polygon", "coordinates": [[*ring, ring[0]]]}),
    }


def write_granule(path: Path, index: int) -> None:
    """Write a quarter of the box, with its own packing of sst and values of wide from 1e-30 to 1e30."""
    random = np.random.default_rng(index)
    axis = (np.arange(TILE_SIZE) + random.random()) * 20 / TILE_SIZE
    shape = (TILE_SIZE, TILE_SIZE)
    with netCDF4.Dataset(path, "w") as target:
        for name, units, origin in (("lat", "degrees_north", index % 2), ("lon", "degrees_east", index // 2 % 2)):
            target.createDimension(name, TILE_SIZE)
            target.createVariable(name, "f8", (name,))[:] = 20 * origin + axis
            target[name].units = units
        target.createVariable("time", "f8").setncatts({"units": f"seconds since {START}", "standard_name": "time"})
        target["time"][...] = 300 * index
        target.createVariable("sst", "i2", ("lat", "lon"))[:] = random.integers(0, 200, shape)
        target["sst"].setncatts({"scale_factor": random.uniform(0.005, 0.02), "add_offset": random.uniform(270, 290)})
        target.createVariable("wide", "f8", ("lat", "lon"))[:] = 10 ** random.uniform(-30, 30, shape)


def create_datasets(cluster: Cluster, directory: Path, scale: int) -> None:
    tile_count = BASE_TILE_COUNT * scale
    for name, (layout, size) in GENERATED_DATASETS.items():
        sizes = ("--tiles", round(tile_count * (TILE_SIZE / size) ** 2), "--size", size)
        cluster.run_command("generate", name, "--layout", layout, *sizes, "--bbox", ",".join(map(str, BOX)))
    directory.mkdir(exist_ok=True)
    for index in range(tile_count):
        write_granule(directory / f"{index}.nc", index)
    cluster.run_command("ingest", "netcdf", directory)
    shutil.rmtree(directory)


def measure_query(cluster: Cluster, name: str, query: JsonObject, options: argparse.Namespace, scale: int) -> None:
    nodes, output_directory = cluster.list_nodes(), options.work_directory / "output"
    _, (first_run,) = cluster.run_queries({"query": query | {"strategy": "partitioned"}}, output_directory)
    expected_hash = hash_result(first_run.output)
    waits, cpu_seconds = [], []
    for _ in range(options.repeat_count):
        before = read_cpu_seconds(nodes)
        seconds, (run,) = cluster.run_queries({"query": query}, output_directory)
        waits.append(round(seconds, 2))
        cpu_seconds.append((read_cpu_seconds(nodes) - before)["compute"])
        if hash_result(run.output) != expected_hash:
            raise RuntimeError(f"query {name} gave other values than in its first run")
    cost = min(cpu_seconds) * 1e9 / (BASE_TILE_COUNT * scale * TILE_SIZE**2)
    print_measurement(name, scale=scale, nanos_per_reading=round(cost, 1), seconds=waits)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("work_directory", type=Path, help="keeps the clusters' data for later runs")
    parser.add_argument("--scales", type=int, nargs="+", default=[1, 10], help="1 is 8.4 million readings a dataset")
    parser.add_argument("--cases", nargs="+", help="names of queries; all by default")
    parser.add_argument("--core-count", type=int, default=4)
    parser.add_argument("--repeat-count", type=int, default=3)
    options = parser.parse_args()
    limit_cores(options.core_count)
    for scale in options.scales:
        with start_cluster(options.work_directory / f"cluster-{scale}", 2, 2, "1GiB") as cluster:
            if "netcdf" not in cluster.run_command("dataset", "list"):
                create_datasets(cluster, options.work_directory / "granules", scale)
            for name, query in create_queries(scale).items():
                if options.cases is None or name in options.cases:
                    measure_query(cluster, name, query, options, scale)


if __name__ == "__main__":
    main()
