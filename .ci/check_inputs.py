#!/usr/bin/env python3
"""Checks on a real cluster the inputs that ingest once misread.

The input directory holds ingest_cases.py, files.json and the published files that files.json lists.
"""

import argparse
import json
import math
import subprocess
import sys
import tempfile
from pathlib import Path
from typing import Any

import netCDF4
from clusters.base import CommandError, select_distribution
from clusters.local import LocalCluster

RELATIVE_TOLERANCE = 1e-6


def list_expectations(expected: dict[str, Any]) -> list[tuple[dict[str, str], float]]:
    """Return each aggregate with its value; a key of `expected` is a variable, "count" or "lat_OPERATION"."""
    expectations = []
    for key, value in expected.items():
        if isinstance(value, dict):
            expectations += [({"op": operation, "value": key}, number) for operation, number in value.items()]
        else:
            expectations.append(({"op": key.removeprefix("lat_"), "value": "lat"}, value))
    return expectations


def check_file(
    cluster: LocalCluster, path: Path, entry: dict[str, Any], dataset: str, work_directory: Path
) -> list[str]:
    """Return the differences from the expected values of `entry`."""
    expectations = list_expectations(entry["expected"])
    query = {
        "dataset": dataset,
        "bbox": [-180, -90, 180, 90],
        "grid": {"width": 1, "height": 1},
        "aggregates": {f"result_{index}": aggregate for index, (aggregate, _) in enumerate(expectations)},
    }
    query_path, output_path = work_directory / f"{dataset}.json", work_directory / f"{dataset}.nc"
    query_path.write_text(json.dumps(query))
    try:
        cluster.run_command("ingest", dataset, path, *entry["flags"])
        cluster.run_command("query", query_path, "--output", output_path)
    except CommandError as failure:
        return [str(failure)]
    with netCDF4.Dataset(output_path) as result:
        result.set_auto_mask(False)
        actual_values = [result[f"result_{index}"][...].item() for index in range(len(expectations))]
    return [
        f"{aggregate}: expected {expected}, got {actual}"
        for (aggregate, expected), actual in zip(expectations, actual_values, strict=True)
        if not math.isclose(actual, expected, rel_tol=0 if aggregate["op"] == "count" else RELATIVE_TOLERANCE)
    ]


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("input_directory", type=Path)
    input_directory = parser.parse_args().input_directory.resolve()
    with tempfile.TemporaryDirectory(prefix="kelvin-inputs-") as name:
        cluster = LocalCluster(select_distribution(), Path(name) / "cluster")
        with cluster.run_nodes("--storage", "2", "--compute", "1"):
            cases = subprocess.run(
                [sys.executable, input_directory / "ingest_cases.py", cluster.command, cluster.directory], check=False
            )
            has_passed = cases.returncode == 0
            for index, entry in enumerate(json.loads((input_directory / "files.json").read_text())):
                differences = check_file(cluster, input_directory / entry["file"], entry, f"file-{index}", Path(name))
                print("FAIL" if differences else "PASS", entry["file"], *differences, flush=True)
                has_passed &= not differences
    return 0 if has_passed else 1


if __name__ == "__main__":
    sys.exit(main())
