#!/usr/bin/env python3
"""Plot benchmarks/results/scale_out.csv, which holds runs of scale_out.py, to docs/images/scale-out.png."""

from pathlib import Path

import matplotlib.pyplot as plt
import pandas as pd

BENCHMARKS = Path(__file__).resolve().parent


def main() -> None:
    runs = pd.read_csv(BENCHMARKS / "results" / "scale_out.csv")
    smallest = runs.iloc[0]
    runs = runs.sort_values("node_count")
    linear = runs.storage_count * smallest.million_readings_per_second / smallest.storage_count
    figure, axes = plt.subplots(figsize=(6, 4), layout="constrained")
    axes.loglog(runs.node_count, linear, "--", color="gray", label="linear in the storage nodes")
    for build, group in runs.groupby("build"):
        axes.loglog(group.node_count, group.million_readings_per_second, "o", label=build)
    axes.set(xlabel="machines", ylabel="million readings per second", title="12 queries at once")
    axes.legend()
    figure.savefig(BENCHMARKS.parent / "docs" / "images" / "scale-out.png", dpi=100)


if __name__ == "__main__":
    main()
