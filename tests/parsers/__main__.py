"""Compares every reading that Kelvin's parsers give with netCDF4, h5py and rasterio.

The exit status is 0 if a file was compared, and none has a difference that no documented rule explains.
"""

import argparse
import re
import sys
import warnings
from collections import Counter
from concurrent.futures import ProcessPoolExecutor
from functools import partial
from pathlib import Path

from parsers.columns import RefusalError, Tile, read_tile
from parsers.comparison import compare_tile

SUPPORTED_NAME = re.compile(r"[^.].*\.(nc[34]?|netcdf|cdf|h5|he5|hdf5?|tiff?)", re.IGNORECASE)


def read_tile_with_any_time(path: Path) -> Tile:
    try:
        return read_tile(path)
    except RefusalError as refusal:
        if "--time" not in str(refusal):
            raise
        return read_tile(path, "2000-01-01T00:00:00Z")


def check_file(tolerance_meters: float, path: Path) -> tuple[str, int, list[str]]:
    """Return the outcome, the number of compared arrays and the messages."""
    warnings.simplefilter("ignore")  # netCDF4 warns of each attribute that it does not apply.
    try:
        report = compare_tile(path, read_tile_with_any_time(path), tolerance_meters)
    except RefusalError as refusal:
        return "refused", 0, [str(refusal)]
    except Exception as error:  # A library's failure on one file must not end the run.
        return "failed", 0, [repr(error)]
    messages = [f"DIFFERENCE {text}" for text in report.differences] + [f"note: {text}" for text in report.notes]
    return "different" if report.differences else "equal", report.array_count, messages


def main() -> int:
    parser = argparse.ArgumentParser(prog="tests/parsers/run", description=__doc__)
    parser.add_argument("paths", type=Path, nargs="+", help="files, or directories to search recursively")
    parser.add_argument("--allow-refusals", action="store_true", help="do not fail if Kelvin refuses a file")
    parser.add_argument("--tolerance-meters", type=float, default=2, help="for computed positions (default: 2)")
    parser.add_argument("--jobs", type=int, default=3, help="files to compare concurrently (default: 3)")
    options = parser.parse_args()
    files: list[Path] = []
    for path in options.paths:
        entries = (entry for entry in path.rglob("*") if entry.is_file() and SUPPORTED_NAME.fullmatch(entry.name))
        files += sorted(entries) if path.is_dir() else [path]
    counts: Counter[str] = Counter()
    with ProcessPoolExecutor(options.jobs) as workers:
        results = workers.map(partial(check_file, options.tolerance_meters), files)
        for path, (outcome, array_count, messages) in zip(files, results, strict=True):
            print(f"{outcome}: {path} ({array_count} arrays)", *messages, sep="\n  ", flush=True)
            counts.update({outcome: 1, "arrays": array_count})
    print(
        "parsers:", ", ".join(f"{counts[key]} {key}" for key in ("equal", "different", "refused", "failed", "arrays"))
    )
    has_failed = counts["different"] or counts["failed"] or (counts["refused"] and not options.allow_refusals)
    return 1 if has_failed or not counts["equal"] else 0


if __name__ == "__main__":
    sys.exit(main())
