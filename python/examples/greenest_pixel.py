#!/usr/bin/env python3
"""From NetCDF files to a plotted greenest-pixel composite.

Writes cloudy scenes of an invented landscape, ingests them, and keeps in each cell the reading with the
highest vegetation index, which removes the clouds.

    ./kelvin cluster start --cluster /tmp/kelvin
    python python/examples/greenest_pixel.py /tmp/kelvin composite.png
"""

import argparse
import tempfile
from datetime import date
from pathlib import Path

import numpy as np
import xarray as xr
from matplotlib.figure import Figure

import kelvin

SCENE_COUNT = 12
SCENE_SIZE = 300
BBOX = [10, 40, 16, 46]


def write_scene(directory: Path, day: int) -> None:
    """Write one day's red and near-infrared reflectance, with clouds in random positions."""
    random = np.random.default_rng(day)
    west, south, east, north = BBOX
    offsets = (np.arange(SCENE_SIZE) + random.random()) / SCENE_SIZE
    lon, lat = np.meshgrid(west + (east - west) * offsets, south + (north - south) * offsets)
    vegetation = 0.5 + 0.3 * np.sin(2.1 * lon + np.sin(3 * lat)) * np.cos(1.7 * lat) + 0.1 * np.sin(9 * lon)
    cloud_field = sum(
        np.sin(random.normal(0, 3) * lon + random.normal(0, 3) * lat + random.uniform(0, 6)) for _ in range(6)
    )
    cloud_fraction = np.clip(cloud_field, 0, 1)
    red = (1 - cloud_fraction) * (0.3 - 0.25 * vegetation) + 0.8 * cloud_fraction
    nir = (1 - cloud_fraction) * (0.25 + 0.35 * vegetation) + 0.8 * cloud_fraction
    dimensions = ("row", "column")
    xr.Dataset(
        {"red": (dimensions, red.astype("float32")), "nir": (dimensions, nir.astype("float32"))},
        coords={
            "lat": (dimensions, lat, {"units": "degrees_north"}),
            "lon": (dimensions, lon, {"units": "degrees_east"}),
            "time": np.datetime64("2026-06-01T10:30", "ns") + np.timedelta64(day, "D"),
        },
    ).to_netcdf(directory / f"scene-{day:02}.nc")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("cluster", help="the directory of a local cluster, or the URL of a coordinator")
    parser.add_argument("picture", type=Path, help="the PNG file to write")
    arguments = parser.parse_args()

    client = kelvin.connect(arguments.cluster)
    with tempfile.TemporaryDirectory() as directory:
        for day in range(SCENE_COUNT):
            write_scene(Path(directory), day)
        print(f"Ingested {len(client.ingest('scenes', directory))} scenes")

    ndvi = "(nir - red) / (nir + red)"
    result = client.query(
        {
            "dataset": "scenes",
            "bbox": BBOX,
            "time": [date(2026, 6, 1), date(2026, 7, 1)],
            "grid": {"resolution": 0.025},
            "aggregates": {
                "mean_ndvi": {"op": "mean", "value": ndvi},
                "greenest": {"op": "best", "score": ndvi, "values": ["red", "nir"]},
            },
        }
    )
    composite = (result.greenest_nir - result.greenest_red) / (result.greenest_nir + result.greenest_red)
    print(f"Mean NDVI: {result.mean_ndvi.mean():.3f} with clouds, {composite.mean():.3f} in the composite")

    figure = Figure(figsize=(11, 4.4), layout="constrained")
    panels = {"Mean NDVI, clouds included": result.mean_ndvi, "Greenest-pixel composite": composite}
    for index, (title, values) in enumerate(panels.items()):
        axes = figure.add_subplot(1, 2, index + 1)
        values.plot(ax=axes, vmin=0, vmax=0.8, cmap="YlGn", cbar_kwargs={"label": "NDVI"})
        axes.set_title(title)
    figure.savefig(arguments.picture, dpi=90)


if __name__ == "__main__":
    main()
