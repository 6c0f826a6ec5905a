#!/usr/bin/env python3
"""Run one query whose grid has more than 2^31 cells on a local cluster, and check every cell with NumPy."""

import argparse
import sys
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import netCDF4
import numpy as np
import zarr
from harness import print_measurement, read_peak_memory_mib, start_cluster
from numpy.typing import NDArray

EDGE_TOLERANCE_DEGREES = 2.0**-38
CELLS_PER_DEGREE = 200
WIDTH, HEIGHT = 360 * CELLS_PER_DEGREE, 180 * CELLS_PER_DEGREE
QUERY = {
    "dataset": "swath",
    "bbox": [-180, -90, 180, 90],
    "grid": {"width": WIDTH, "height": HEIGHT},
    "aggregates": {"n": {"op": "count"}},
}


def read_cell_indices(granule: Path) -> NDArray[np.int64]:
    with netCDF4.Dataset(granule) as dataset:
        lat, lon = (np.ma.filled(dataset[name][:].astype(np.float64), np.nan).ravel() for name in ("lat", "lon"))
    is_valid = np.isfinite(lat) & np.isfinite(lon)
    rows = np.minimum(np.floor((lat[is_valid] + 90 + EDGE_TOLERANCE_DEGREES) * CELLS_PER_DEGREE), HEIGHT - 1)
    columns = np.minimum(np.floor(((lon[is_valid] + 180) % 360 + EDGE_TOLERANCE_DEGREES) * CELLS_PER_DEGREE), WIDTH - 1)
    return np.asarray(rows * WIDTH + columns, np.int64)


def is_exact(output: Path, granules: Path) -> bool:
    indices = np.concatenate([read_cell_indices(granule) for granule in granules.iterdir()])
    expected_indices, expected_counts = np.unique(indices, return_counts=True)
    array = zarr.open_array(output / "n", mode="r")

    def compare_rows(first_row: int) -> bool:
        counts = np.ravel(array[first_row : first_row + array.chunks[0]])
        first_index = first_row * WIDTH
        band = slice(*np.searchsorted(expected_indices, [first_index, first_index + counts.size]))
        offsets = np.flatnonzero(counts)
        return np.array_equal(offsets + first_index, expected_indices[band]) and np.array_equal(
            counts[offsets], expected_counts[band]
        )

    with ThreadPoolExecutor(8) as pool:
        return all(pool.map(compare_rows, range(0, HEIGHT, array.chunks[0])))


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("granules", type=Path, help="NetCDF files with the variables lat and lon")
    parser.add_argument("work_directory", type=Path, help="receives the cluster's data and the result")
    options = parser.parse_args()
    with start_cluster(options.work_directory / "cluster", 4, 8, "1GiB") as cluster:
        cluster.run_command("ingest", "swath", options.granules)
        seconds, (run,) = cluster.run_queries({"large": QUERY}, options.work_directory / "output")
        peak_memory_mib = read_peak_memory_mib(cluster.list_nodes())
    exact = is_exact(run.output, options.granules)
    print_measurement(
        "large_output",
        exact=exact,
        seconds=round(seconds, 1),
        dense_bytes=zarr.open_array(run.output / "n", mode="r").nbytes,
        compressed_bytes=run.reply["client"]["bytes_downloaded"],
        pass_count=run.reply["stats"]["pass_count"],
        peak_memory_mib=peak_memory_mib,
    )
    return 0 if exact else 1


if __name__ == "__main__":
    sys.exit(main())
