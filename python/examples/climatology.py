#!/usr/bin/env python3
"""From three years of weekly maps to a seasonal climatology.

Writes an invented sea-surface temperature, ingests it, and averages each season over all years in one query.

    ./kelvin cluster start --cluster /tmp/kelvin
    python python/examples/climatology.py /tmp/kelvin climatology.png
"""

import argparse
import tempfile
from pathlib import Path

import numpy as np
import xarray as xr
from matplotlib.figure import Figure

import kelvin

SEASONS = ["December to February", "March to May", "June to August", "September to November"]


def ingest_years(client: kelvin.Client, dataset: str) -> None:
    """Ingest a file per year. The temperature is highest on day 228 in the north, and rises by 0.3 K a year."""
    lat, lon = np.arange(-59.5, 60)[:, None], np.arange(-179.5, 180)
    with tempfile.TemporaryDirectory() as directory:
        for year in (2023, 2024, 2025):
            days = np.arange(3, 365, 7)
            cycle = lat / 10 * np.cos(2 * np.pi * (days[:, None, None] - 228) / 365)
            noise = np.random.default_rng(year).normal(0, 0.5, (days.size, lat.size, lon.size))
            sst = 301 - (lat / 13) ** 2 + 1.5 * np.sin(np.radians(2 * lon + lat)) + cycle + 0.3 * (year - 2023) + noise
            time = np.datetime64(f"{year}-01-01", "ns") + days.astype("timedelta64[D]")
            xr.Dataset(
                {"sst": (("time", "lat", "lon"), sst.astype("float32"), {"units": "K"})},
                coords={"time": time, "lat": lat.ravel(), "lon": lon},
            ).to_netcdf(Path(directory) / f"{year}.nc")
        client.ingest(dataset, directory)


def parse_arguments(description: str) -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=description, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("cluster", help="the directory of a local cluster, or the URL of a coordinator")
    parser.add_argument("picture", type=Path, help="the PNG file to write")
    return parser.parse_args()


def main() -> None:
    arguments = parse_arguments(__doc__)
    client = kelvin.connect(arguments.cluster)
    ingest_years(client, "weekly-sst")
    result = client.query(
        {
            "dataset": "weekly-sst",
            "bbox": [-180, -60, 180, 60],
            "grid": {"resolution": 2},
            "group_by": [{"name": "season", "value": "month(time) % 12 // 3", "values": range(4)}],
            "aggregates": {"sst": {"op": "mean", "value": "sst"}},
        }
    )
    zonal_means = result.sst.sel(lat=45).mean("lon")
    print(f"Summer less winter at 45 N: {float(zonal_means[2] - zonal_means[0]):.2f} K")

    figure = Figure(figsize=(9, 3.8), layout="constrained")
    panels = figure.subplots(2, 2, sharex=True, sharey=True)
    for axes, title, sst in zip(panels.flat, SEASONS, result.sst, strict=True):
        mesh = axes.pcolormesh(sst.lon, sst.lat, sst, vmin=275, vmax=303, cmap="RdYlBu_r")
        axes.set_title(title)
    figure.colorbar(mesh, ax=panels, label="mean of sst (K)")
    figure.savefig(arguments.picture, dpi=90)


if __name__ == "__main__":
    main()
