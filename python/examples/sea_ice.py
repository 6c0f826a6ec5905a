#!/usr/bin/env python3
"""From swaths over the pole to a sea-ice map on the 25 km EASE-Grid 2.0.

Writes a day of a polar orbiter's passes over an invented ice cap, ingests them, and averages the ice
concentration. The cells have equal areas, so the ice extent is a count of cells.

    ./kelvin cluster start --cluster /tmp/kelvin
    python python/examples/sea_ice.py /tmp/kelvin sea-ice.png
"""

import argparse
import tempfile
from pathlib import Path

import numpy as np
import xarray as xr
from matplotlib.figure import Figure

import kelvin

PASS_COUNT = 14
INCLINATION = np.radians(98.2)
HALF_SWATH_ANGLE = np.radians(7.2)
CELL_METERS = 25_000
MIN_ICE_PERCENT = 15


def write_pass(directory: Path, index: int) -> None:
    """Write the northern part of one orbit. Like a real one, it never sees the pole itself."""
    along = np.radians(np.linspace(40, 140, 1100))[:, None]
    across = np.linspace(-HALF_SWATH_ANGLE, HALF_SWATH_ANGLE, 160)
    # A unit vector in the orbit's frame, which is then tilted by the inclination.
    x, y, z = np.cos(across) * np.cos(along), np.cos(across) * np.sin(along), np.sin(across)
    y, z = y * np.cos(INCLINATION) - z * np.sin(INCLINATION), y * np.sin(INCLINATION) + z * np.cos(INCLINATION)
    lat = np.degrees(np.arcsin(z))
    lon = (np.degrees(np.arctan2(y, x)) - 360 * index / PASS_COUNT + 180) % 360 - 180
    edge_lat = 73 + 5 * np.cos(np.radians(lon - 20)) + 2 * np.sin(np.radians(3 * lon)) + np.sin(np.radians(7 * lon))
    noise = np.random.default_rng(index).normal(0, 4, lat.shape)
    concentration = np.clip(48 + 48 * np.tanh((lat - edge_lat) / 2) + noise, 0, 100)
    dimensions = ("scan", "pixel")
    xr.Dataset(
        {"concentration": (dimensions, concentration.astype("float32"), {"units": "%"})},
        coords={
            "lat": (dimensions, lat.astype("float32"), {"units": "degrees_north"}),
            "lon": (dimensions, lon.astype("float32"), {"units": "degrees_east"}),
            "time": np.datetime64("2026-03-15", "ns") + np.timedelta64(100 * index, "m"),
        },
    ).to_netcdf(directory / f"pass-{index:02}.nc")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("cluster", help="the directory of a local cluster, or the URL of a coordinator")
    parser.add_argument("picture", type=Path, help="the PNG file to write")
    arguments = parser.parse_args()

    client = kelvin.connect(arguments.cluster)
    with tempfile.TemporaryDirectory() as directory:
        for index in range(PASS_COUNT):
            write_pass(Path(directory), index)
        print(f"Ingested {len(client.ingest('sea-ice', directory))} passes")

    result = client.query(
        {
            "dataset": "sea-ice",
            "grid": {"crs": "EPSG:6931", "extent": [-4e6, -4e6, 4e6, 4e6], "resolution": CELL_METERS},
            "aggregates": {"concentration": {"op": "mean", "value": "concentration"}},
        }
    )
    ice_cell_count = int((result.concentration >= MIN_ICE_PERCENT).sum())
    summary = f"Sea-ice extent: {ice_cell_count * CELL_METERS**2 / 1e12:.1f} million square kilometres"
    print(summary)

    figure = Figure(figsize=(7, 5.8), layout="constrained")
    axes = figure.add_subplot(aspect="equal", facecolor="0.6")
    result.concentration.plot(ax=axes, vmin=0, vmax=100, cmap="Blues_r")
    axes.set_title(summary)
    figure.savefig(arguments.picture, dpi=90)


if __name__ == "__main__":
    main()
