#!/usr/bin/env python3
"""Write the mixed-archive workload: tiles/DATASET/*.nc, queries/NNN-DATASET-NAME.json, schedule.json and boxes/."""

import argparse
import json
import math
import os
from concurrent.futures import ProcessPoolExecutor
from functools import partial
from pathlib import Path

import netCDF4
from archive_datasets import DATASETS, build_tile, get_tile_count
from archive_queries import build_box_queries, build_schedule


def write_tile(tile_directory: Path, seed: int, dataset: str, scale: float, tile_factor: float, index: int) -> int:
    """Write one tile as NetCDF-4 and return its reading count."""
    with netCDF4.Dataset(tile_directory / f"{dataset}-{index:06d}.nc", "w") as target:
        target.Conventions = "CF-1.10"
        for dimensions, columns in build_tile(seed, dataset, scale, index, tile_factor).items():
            for name, (values, attributes) in columns.items():
                for dimension, size in zip(dimensions, values.shape, strict=True):
                    if dimension not in target.dimensions:
                        target.createDimension(dimension, size)
                variable = target.createVariable(
                    name, values.dtype, dimensions, zlib=True, complevel=1, fill_value=attributes.get("_FillValue")
                )
                variable.set_auto_maskandscale(False)
                variable.setncatts({key: value for key, value in attributes.items() if key != "_FillValue"})
                variable[:] = values
        return math.prod(map(len, target.dimensions.values()))


def write_queries(output_directory: Path, seed: int, scale: float) -> None:
    (output_directory / "queries").mkdir(parents=True, exist_ok=True)
    entries = []
    for index, (name, user_index, dense_output_bytes, query) in enumerate(build_schedule(seed, scale)):
        query_file = f"queries/{index:03d}-{name}.json"
        (output_directory / query_file).write_text(json.dumps(query, indent=2) + "\n")
        entries.append({"query_file": query_file, "user_index": user_index, "dense_output_bytes": dense_output_bytes})
    (output_directory / "schedule.json").write_text(json.dumps(entries, indent=2) + "\n")
    (output_directory / "boxes").mkdir(exist_ok=True)
    for name, query in build_box_queries().items():
        (output_directory / "boxes" / f"{name}.json").write_text(json.dumps(query, indent=2) + "\n")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("output_directory", type=Path)
    parser.add_argument("--scale", type=float, default=1.0, help="1 gives about 270 million readings per dataset")
    parser.add_argument("--tile-factor", type=float, default=1.0, help="tiles are this many times larger and fewer")
    parser.add_argument("--seed", type=int, default=1)
    shard_help = "write only the tiles whose index modulo COUNT is INDEX"
    parser.add_argument("--shard", type=int, nargs=2, default=(0, 1), metavar=("INDEX", "COUNT"), help=shard_help)
    parser.add_argument("--dataset", choices=DATASETS, help="write only the tiles of this dataset")
    options = parser.parse_args()
    shard_index, shard_count = options.shard
    if not 0 <= shard_index < shard_count:
        parser.error(f"--shard requires 0 <= INDEX < COUNT, got INDEX={shard_index} and COUNT={shard_count}")
    if not 0 < options.scale < math.inf or options.seed < 0:
        parser.error(f"--scale must be positive and --seed non-negative, got {options.scale} and {options.seed}")

    write_queries(options.output_directory, options.seed, options.scale)
    with ProcessPoolExecutor(len(os.sched_getaffinity(0))) as pool:
        for dataset in [options.dataset] if options.dataset else DATASETS:
            tile_directory = options.output_directory / "tiles" / dataset
            tile_directory.mkdir(parents=True, exist_ok=True)
            indices = range(shard_index, get_tile_count(dataset, options.scale, options.tile_factor), shard_count)
            reading_counts = pool.map(
                partial(write_tile, tile_directory, options.seed, dataset, options.scale, options.tile_factor), indices
            )
            print(f"{dataset}: {len(indices)} tiles, {sum(reading_counts)} readings", flush=True)


if __name__ == "__main__":
    main()
