#!/usr/bin/env python3
"""Time group axes, zones, regressions and modes against a gridded mean of the same readings.

The runs alternate, after two untimed rounds. Needs PYTHONPATH=python/src.
"""

import argparse
import json
import tempfile
import time
from pathlib import Path
from typing import Any

import numpy as np
import shapely
from harness import limit_cores, print_measurement, read_cpu_seconds, start_cluster, summarize_seconds

import kelvin

MEAN = {
    "dataset": "year",
    "bbox": [-180, -90, 180, 90],
    "grid": {"resolution": 1},
    "aggregates": {"sst": {"op": "mean", "value": "sst"}},
    "cache": False,
}


def create_partition(zone_count: int, vertex_count: int) -> dict[str, Any]:
    """Return irregular polygons that cover the globe, as a FeatureCollection."""
    globe = shapely.box(-180, -90, 180, 90)
    centers = shapely.multipoints(np.random.default_rng(1).uniform([-180, -90], [180, 90], (zone_count, 2)))
    cells = shapely.intersection(shapely.get_parts(shapely.voronoi_polygons(centers, extend_to=globe)), globe)
    cells = shapely.segmentize(cells, shapely.length(cells).sum() / vertex_count)
    cells = shapely.transform(cells, lambda positions: positions.round(5))
    features = [{"type": "Feature", "geometry": json.loads(text)} for text in shapely.to_geojson(cells)]
    return {"type": "FeatureCollection", "features": features}


def create_stations(count: int) -> dict[str, Any]:
    positions = np.random.default_rng(1).uniform([-180, -70], [180, 70], (count, 2)).round(4)
    features = [{"type": "Feature", "geometry": {"type": "Point", "coordinates": position}} for position in positions]
    return {"features": {"type": "FeatureCollection", "features": features}, "radius_m": 25_000}


def create_queries(client: kelvin.Client, names: list[str]) -> dict[str, dict[str, Any]]:
    month = {"name": "month", "value": "month(time)", "values": range(1, 13)}
    quality = {"name": "level", "value": "quality", "values": range(6)}
    temperature = {"name": "temperature", "value": "sst", "edges": range(270, 311, 4)}
    queries = {
        "mean": MEAN,
        "monthly_steps": MEAN | {"time": ["2026", "2027"], "grid": {"resolution": 1, "time_step": "P1M"}},
        "monthly_climatology": MEAN | {"group_by": [month]},
        "six_classes": MEAN | {"group_by": [quality]},
        "ten_intervals": MEAN | {"group_by": [temperature]},
        "regression": MEAN | {"aggregates": {"trend": {"op": "regression", "x": "time", "y": "sst"}}},
        "median": MEAN | {"aggregates": {"median": {"op": "median", "value": "sst"}}},
        "mode_of_classes": MEAN | {"aggregates": {"mode": {"op": "mode", "value": "quality"}}},
        "mode_of_values": MEAN | {"aggregates": {"mode": {"op": "mode", "value": "sst"}}},
        "200_zones": MEAN | {"bbox": None, "grid": {"zones": {"features": create_partition(200, 20_000)}}},
        "1000_stations": MEAN | {"bbox": None, "grid": {"zones": create_stations(1000)}},
    }
    if not names or "50000_zones" in names:
        with tempfile.NamedTemporaryFile("w") as file:
            file.write(json.dumps(create_partition(50_000, 5_000_000)))
            file.flush()
            start = time.perf_counter()
            queries["50000_zones"] = MEAN | {"bbox": None, "grid": {"zones": client.upload_zones(file.name)}}
            print_measurement("upload", seconds=time.perf_counter() - start, file_bytes=file.tell())
    return {name: query for name, query in queries.items() if name in ["mean", *(names or [name])]}


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--cores", type=int, default=4)
    parser.add_argument("--tiles", type=int, default=40, help="per month, of 1,048,576 readings each")
    parser.add_argument("--repetitions", type=int, default=5)
    parser.add_argument("--cluster", type=Path, help="a directory that keeps the data for later runs")
    parser.add_argument("names", nargs="*", help="the queries to compare with the mean; by default all")
    arguments = parser.parse_args()
    limit_cores(arguments.cores)
    with tempfile.TemporaryDirectory() as temporary_directory:
        directory = arguments.cluster or Path(temporary_directory) / "cluster"
        with start_cluster(directory, 2, 1, "256MiB") as cluster:
            client = kelvin.connect(directory)
            for month in range(1, 13) if not client.list_datasets() else ():
                tiles = ("--tile-range", f"{month * arguments.tiles}:{(month + 1) * arguments.tiles}", "--tiles", 10**5)
                cluster.run_command(
                    "generate", "year", "--size", 1024, "--start", f"2026-{month:02}-01T00:00:00Z", *tiles
                )
            queries = create_queries(client, arguments.names)
            nodes = cluster.list_nodes()
            runs: dict[str, list[tuple[float, float, int]]] = {name: [] for name in queries}
            for _ in range(2 + arguments.repetitions):
                for name, query in queries.items():
                    start_cpu, start = read_cpu_seconds(nodes).total(), time.perf_counter()
                    handle = client.submit(query)
                    handle.get_result(progress=False, release=True)
                    seconds, cpu_seconds = time.perf_counter() - start, read_cpu_seconds(nodes).total() - start_cpu
                    runs[name].append((seconds, cpu_seconds, handle.get_status()["stats"]["bytes_read"]))
    for name, measurements in runs.items():
        times, cpu_times, byte_counts = zip(*measurements[2:], strict=True)
        print_measurement(
            name, seconds=summarize_seconds(times), cpu_seconds=summarize_seconds(cpu_times), bytes_read=byte_counts[0]
        )


if __name__ == "__main__":
    main()
