#!/usr/bin/env python3
"""Ingest files that overlap in box and time, by default and with --keep-both. Prints one JSON object per case and size.

No two files share a reading. Each pair of runs has a new cluster, which the smaller size warms up.
The exit status is 1 if a dataset lacks a tile, or if a subset of one of its files is accepted afterwards.
"""

import argparse
import contextlib
import json
import os
import shutil
import subprocess
import sys
import time
from collections import Counter
from collections.abc import Callable, Iterator, Sequence
from dataclasses import dataclass
from pathlib import Path

import netCDF4
import numpy as np
from harness import Cluster, limit_cores, print_measurement, read_cpu_seconds, start_cluster, summarize_seconds
from numpy.typing import NDArray

TIME_UNITS = "seconds since 2026-01-01"
TRACK_READING_COUNT = 86_400
MODE_FLAGS = {"keep_both": ["--keep-both"], "default": []}


@dataclass(frozen=True)
class Archive:
    """Each of batches is one ingest command; duplicate repeats readings of one of their files."""

    batches: list[list[Path]]
    duplicate: Path


def write_points(
    path: Path, lat: NDArray[np.floating], lon: NDArray[np.floating], seconds: NDArray[np.floating]
) -> Path:
    with netCDF4.Dataset(path, "w", format="NETCDF3_64BIT_OFFSET") as file:
        file.createDimension("obs", len(lat))
        for name, values, dtype, units in [
            ("lat", lat, "f4", "degrees_north"),
            ("lon", lon, "f4", "degrees_east"),
            ("time", seconds, "f8", TIME_UNITS),
            ("depth", np.sin(lat * 1000 + seconds), "f4", "m"),
        ]:
            variable = file.createVariable(name, dtype, ("obs",))
            variable.units = units
            variable[:] = values
        file["depth"].coordinates = "time lat lon"
    return path


def write_grid(path: Path, row_count: int, member: int | None = None, kept_row_count: int | None = None) -> Path:
    """Write the first kept_row_count rows of a global grid at noon."""
    lat = (-90 + 180 / row_count * (0.5 + np.arange(row_count)))[:kept_row_count]
    lon = -180 + 180 / row_count * (0.5 + np.arange(2 * row_count))
    with netCDF4.Dataset(path, "w", format="NETCDF3_64BIT_OFFSET") as file:
        for name, values, units in [
            ("time", [43_200], TIME_UNITS),
            ("lat", lat, "degrees_north"),
            ("lon", lon, "degrees_east"),
        ]:
            file.createDimension(name, len(values))
            variable = file.createVariable(name, "f8", (name,))
            variable.units = units
            variable[:] = values
        depth = file.createVariable("depth", "i1", ("time", "lat", "lon"))
        depth.units = "m"
        depth[:] = np.broadcast_to(((np.arange(len(lon)) + (member or 0)) % 100).astype("i1"), depth.shape)
        if member is not None:
            file.createVariable("member", "i4")[...] = member
            depth.coordinates = "member"
    return path


def write_tracks(directory: Path, track_count: int, random: np.random.Generator) -> Archive:
    """Half of the tracks have readings at the full seconds, so that their times exclude no pair."""
    inclination = np.radians(66)
    paths = []
    for index in range(track_count):
        seconds = np.arange(TRACK_READING_COUNT) + index % 2 * random.uniform(0, 0.9)
        phase = 2 * np.pi * seconds / random.uniform(5400, 7200) + random.uniform(0, 2 * np.pi)
        lat = np.degrees(np.arcsin(np.sin(inclination) * np.sin(phase)))
        lon = np.degrees(np.arctan2(np.cos(inclination) * np.sin(phase), np.cos(phase)))
        lon = (lon - seconds / 240 + random.uniform(0, 360)) % 360 - 180
        paths.append(write_points(directory / f"track-{index}.nc", lat, lon, seconds))
        if index == track_count // 2:
            kept = slice(20_000, 60_000)
            duplicate = write_points(directory / "duplicate.nc", lat[kept], lon[kept], seconds[kept])
    return Archive([paths], duplicate)


def write_station(path: Path, random: np.random.Generator) -> Path:
    position = np.ones(24) * [[random.uniform(-60, 70)], [random.uniform(-180, 180)]]
    return write_points(path, position[0], position[1], 3600.0 * np.arange(24))


def write_grid_after_stations(directory: Path, station_count: int, random: np.random.Generator) -> Archive:
    """The grid has 162,000 readings per station."""
    stations = [write_station(directory / f"station-{index}.nc", random) for index in range(station_count)]
    row_count = round(np.sqrt(81_000 * station_count))
    duplicate = write_grid(directory / "duplicate.nc", row_count, kept_row_count=3)
    return Archive([stations, [write_grid(directory / "grid.nc", row_count)]], duplicate)


def write_stations_after_grid(directory: Path, station_count: int, random: np.random.Generator) -> Archive:
    archive = write_grid_after_stations(directory, station_count, random)
    return Archive(archive.batches[::-1], archive.duplicate)


def write_ensemble(directory: Path, member_count: int, _: np.random.Generator) -> Archive:
    paths = [write_grid(directory / f"member-{member}.nc", 18, member) for member in range(member_count)]
    return Archive([paths], write_grid(directory / "duplicate.nc", 18, member_count // 2, kept_row_count=12))


CASES: dict[str, tuple[Callable[[Path, int, np.random.Generator], Archive], int]] = {
    "tracks": (write_tracks, 2_000),
    "grid_after_stations": (write_grid_after_stations, 1_000),
    "stations_after_grid": (write_stations_after_grid, 1_000),
    "ensemble": (write_ensemble, 10_000),
}


def time_small_file(cluster: Cluster, dataset: str, token: str, random: np.random.Generator) -> float:
    """Return the seconds for which the user with token waits for the ingest of one station."""
    path = write_station(cluster.directory.parent / f"small-{random.integers(1 << 60)}.nc", random)
    start = time.perf_counter()
    environment = os.environ | {"KELVIN_TOKEN": token}
    subprocess.run(
        cluster.create_command("ingest", dataset, path), env=environment, stdout=subprocess.DEVNULL, check=True
    )
    path.unlink()
    return time.perf_counter() - start


def ingest_archive(
    cluster: Cluster, dataset: str, archive: Archive, flags: Sequence[str], run_beside: Callable[[], None] | None = None
) -> float:
    """Return the seconds that the batches take; run_beside is called repeatedly meanwhile."""
    manifest = cluster.directory.parent / "manifest.txt"
    start = time.perf_counter()
    for paths in archive.batches:
        manifest.write_text("".join(f"{path}\n" for path in paths))
        command = cluster.create_command("ingest", dataset, "--manifest", manifest, *flags)
        process = subprocess.Popen(command, stdout=subprocess.DEVNULL)
        while run_beside and process.poll() is None:
            run_beside()
        if process.wait() != 0:
            raise RuntimeError(f"the ingest into {dataset} exited with {process.returncode}")
    return time.perf_counter() - start


def check_dataset(cluster: Cluster, dataset: str, archive: Archive) -> bool:
    tile_count = len(cluster.run_command("dataset", "tiles", dataset).splitlines())
    process = subprocess.run(
        cluster.create_command("ingest", dataset, archive.duplicate), capture_output=True, text=True
    )
    return tile_count == sum(map(len, archive.batches)) and process.returncode != 0 and "conflict" in process.stdout


@contextlib.contextmanager
def start_warm_cluster(warmup_archive: Archive, options: argparse.Namespace) -> Iterator[Cluster]:
    directory = options.work_directory / "cluster"
    shutil.rmtree(directory, ignore_errors=True)
    with start_cluster(directory, 2, options.compute_count, "256MiB") as cluster:
        ingest_archive(cluster, "warm-up", warmup_archive, [])
        yield cluster


def measure_case(case: str, size: int, archive: Archive, warmup_archive: Archive, options: argparse.Namespace) -> bool:
    """Print the case's figures, and return whether every check has passed."""
    seconds: dict[str, list[float]] = {mode: [] for mode in MODE_FLAGS}
    cpu_seconds: dict[str, Counter[str]] = {}
    is_correct = True
    for run in range(options.repeat_count):
        with start_warm_cluster(warmup_archive, options) as cluster:
            nodes = cluster.list_nodes()
            # The later ingest finds warmer nodes, so the order alternates.
            for mode in sorted(MODE_FLAGS, reverse=run % 2 == 1):
                start_cpu_seconds = read_cpu_seconds(nodes)
                seconds[mode].append(ingest_archive(cluster, mode, archive, MODE_FLAGS[mode]))
                cpu_seconds[mode] = read_cpu_seconds(nodes) - start_cpu_seconds
                is_correct &= check_dataset(cluster, mode, archive)

    # Another user's stations go into the same dataset, where each is compared with what it overlaps.
    random = np.random.default_rng(options.seed)
    beside_seconds: list[float] = []
    with start_warm_cluster(warmup_archive, options) as cluster:
        token = json.loads(cluster.run_command("user", "add", "feed", "--role", "ingest"))["token"]
        fed_seconds = ingest_archive(
            cluster, "fed", archive, [], lambda: beside_seconds.append(time_small_file(cluster, "fed", token, random))
        )
        alone_seconds = [time_small_file(cluster, "fed", token, random) for _ in range(3)]
    summaries = {mode: summarize_seconds(values) for mode, values in seconds.items()}
    print_measurement(
        case,
        size=size,
        is_correct=is_correct,
        seconds=summaries,
        ratio=round(summaries["default"]["median"] / summaries["keep_both"]["median"], 2),
        cpu_seconds={
            mode: {role: round(value, 1) for role, value in by_role.items()} for mode, by_role in cpu_seconds.items()
        },
        seconds_beside_feed=round(fed_seconds, 2),
        small_file_seconds={
            "alone": summarize_seconds(alone_seconds)["median"],
            "beside": summarize_seconds(beside_seconds)["median"],
            "longest_beside": round(max(beside_seconds), 3),
        },
    )
    return is_correct


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("work_directory", type=Path, help="its subdirectories cluster and files are replaced")
    parser.add_argument("--cases", nargs="+", choices=CASES, default=list(CASES))
    parser.add_argument("--scale", type=float, default=1, help="multiplies both sizes of each case")
    parser.add_argument("--repeat-count", type=int, default=3)
    parser.add_argument("--seed", type=int, default=0)
    parser.add_argument("--core-count", type=int, default=16)
    parser.add_argument("--compute-count", type=int, default=4)
    options = parser.parse_args()
    options.work_directory = options.work_directory.resolve()
    limit_cores(options.core_count)
    outcomes = []
    for case in options.cases:
        write_archive, full_size = CASES[case]
        large_size = round(full_size * options.scale)
        shutil.rmtree(options.work_directory / "files", ignore_errors=True)
        archives: list[Archive] = []
        for size in (large_size // 10, large_size):
            directory = options.work_directory / "files" / str(size)
            directory.mkdir(parents=True)
            archives.append(write_archive(directory, size, np.random.default_rng([options.seed, size])))
            outcomes.append(measure_case(case, size, archives[-1], archives[0], options))
    sys.exit(0 if all(outcomes) else 1)


if __name__ == "__main__":
    main()
