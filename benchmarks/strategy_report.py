#!/usr/bin/env python3
"""Summarize the rows of strategy_study.py, and plot its sweep. Every figure is a median over a variant's runs."""

import argparse
from pathlib import Path

import matplotlib.pyplot as plt
import numpy as np
import pandas as pd

KEYS = ["setup", "part", "case", "variant"]
COLORS = {"replicated": "#0072b2", "hybrid": "#009e73", "partitioned": "#d55e00", "auto": "black"}


def summarize_auto(runs: pd.DataFrame) -> pd.DataFrame:
    """Compare auto with the best forced strategy, and its first prediction with its median time."""
    waits = runs.pivot_table("wait_millis", KEYS[:3], "variant", aggfunc="median")
    auto = runs[runs.variant == "auto"].groupby(KEYS[:3])
    first_predictions = runs.groupby(KEYS[:3]).predicted_millis.first()
    cases = pd.DataFrame(
        {
            "ratio": waits.auto / waits.drop(columns=["auto", "first"], errors="ignore").min(axis=1),
            "error": (first_predictions / auto.actual_millis.median() - 1).abs(),
        }
    )
    return cases.groupby(KEYS[:2]).agg(
        query_count=("ratio", "size"),
        geometric_mean_ratio=("ratio", lambda ratios: np.exp(np.log(ratios).mean())),
        worst_ratio=("ratio", "max"),
        median_prediction_error=("error", "median"),
    )


def summarize_skew(runs: pd.DataFrame) -> pd.DataFrame:
    """Compare each skewed dataset's wait with the uniform one's, and give its busiest node's share."""
    runs = runs[runs.variant.isin(["uniform", "hot", "one_cell", "selective"])]
    cases = runs.groupby(KEYS).agg(
        node_count=("node_count", "median"),
        wait_millis=("wait_millis", "median"),
        busiest_readings=("busiest_readings", "median"),
        worst_busiest_readings=("busiest_readings", "max"),
        busiest_cpu=("busiest_cpu", "median"),
    )
    return cases.assign(wait_ratio=cases.wait_millis / cases.wait_millis.xs("uniform", level="variant"))


def plot_sweep(runs: pd.DataFrame, path: Path) -> None:
    runs = runs[runs.part == "sweep"].copy()
    runs[["dataset", "megabytes", "cost"]] = runs.case.str.split(expand=True)
    runs["megabytes"] = runs.megabytes.astype(float)
    setups = list(runs.setup.unique())
    panels = [("uniform", "cheap"), ("uniform", "costly"), ("hot", "cheap"), ("scattered", "cheap")]
    figure, axes = plt.subplots(
        len(setups), len(panels), figsize=(12, 2.8 * len(setups)), squeeze=False, layout="constrained"
    )
    for row, setup in zip(axes, setups, strict=True):
        for axis, (dataset, cost) in zip(row, panels, strict=True):
            panel = runs[(runs.setup == setup) & (runs.dataset == dataset) & (runs.cost == cost)]
            for index, (variant, color) in enumerate(COLORS.items()):
                waits = panel[panel.variant == variant].groupby("megabytes").wait_millis
                median = waits.median() / 1000
                spread = [median - waits.min() / 1000, waits.max() / 1000 - median]
                sizes = median.index * 1.08 ** (index - 1.5)
                axis.errorbar(sizes, median, spread, color=color, label=variant, marker=".", linewidth=1)
            axis.set(title=f"{setup}: {dataset}, {cost}", xscale="log", ylim=(0, None), visible=not panel.empty)
    axes[0][0].legend(loc="lower left", ncols=2, fontsize="small")
    figure.supxlabel("Accumulator, MB")
    figure.supylabel("Wait, s (median and range)")
    figure.savefig(path, dpi=80)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("csv", type=Path)
    parser.add_argument("--plot", type=Path, help="a PNG file to write")
    options = parser.parse_args()
    runs = pd.read_csv(options.csv, dtype={"case": str})
    print(runs.groupby(KEYS, sort=False).median(numeric_only=True).to_csv(float_format="%g"))
    for parts, summarize in ((["held_out", "sweep"], summarize_auto), (["skew"], summarize_skew)):
        if not (selected := runs[runs.part.isin(parts)]).empty:
            print(summarize(selected).round(2).to_string())
    if options.plot:
        plot_sweep(runs, options.plot)


if __name__ == "__main__":
    main()
