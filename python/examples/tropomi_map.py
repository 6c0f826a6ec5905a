#!/usr/bin/env python3
"""A gap-free map of TROPOMI methane on cells that are much finer than its pixels.

Ingests Sentinel-5P Level 2 files with their pixel corners, and maps them twice at 0.01 degrees: as points, and
spread over their footprints. Without files, it writes two overpasses of an invented plume in the product's layout.

    ./kelvin cluster start --cluster /tmp/kelvin
    python python/examples/tropomi_map.py /tmp/kelvin methane.png
    python python/examples/tropomi_map.py /tmp/kelvin methane.png S5P_*_L2__CH4_*.nc --dataset ch4 --bbox 0 25 10 35
"""

import argparse
import tempfile
from pathlib import Path

import numpy as np
import numpy.typing as npt
import xarray as xr
from matplotlib.figure import Figure

import kelvin

SCANLINE_COUNT = 90
PIXEL_COUNT = 80
VARIABLE = "methane_mixing_ratio"
GEOLOCATIONS = "/PRODUCT/SUPPORT_DATA/GEOLOCATIONS"

Array = npt.NDArray[np.float64]


def locate_pixels(scanline: Array, pixel: Array, orbit: int) -> tuple[Array, Array]:
    """Return the latitudes and longitudes of fractional pixels, which widen towards the edge of the swath."""
    along = 0.063 * (scanline - SCANLINE_COUNT / 2)
    across = 2.8 * np.sinh(2 * pixel / PIXEL_COUNT - 1)
    heading = np.radians(8 + 7 * orbit)
    lat = 31.5 + along * np.cos(heading) + across * np.sin(heading)
    return lat, 6 + (across * np.cos(heading) - along * np.sin(heading)) / np.cos(np.radians(lat))


def write_overpass(directory: Path, orbit: int) -> Path:
    scanline, pixel = np.indices((SCANLINE_COUNT, PIXEL_COUNT), dtype=np.float64)
    lat, lon = locate_pixels(scanline, pixel, orbit)
    corner_lat, corner_lon = locate_pixels(
        np.add.outer(scanline, [-0.5, -0.5, 0.5, 0.5]), np.add.outer(pixel, [-0.5, 0.5, 0.5, -0.5]), orbit
    )
    distance = np.maximum(lon - 5.2, 0.001)
    plume = np.exp(-(((lat - 31.2 - 0.3 * distance) / (0.25 * distance)) ** 2) - distance / 2)
    methane = 1850 + 90 * plume + np.random.default_rng(orbit).normal(0, 4, lat.shape)

    path = directory / f"S5P_L2__CH4_{orbit}.nc"
    dimensions = ("scanline", "ground_pixel")
    xr.Dataset(
        {
            "latitude": (dimensions, lat.astype("float32"), {"bounds": f"{GEOLOCATIONS}/latitude_bounds"}),
            "longitude": (dimensions, lon.astype("float32"), {"bounds": f"{GEOLOCATIONS}/longitude_bounds"}),
            "time": np.datetime64("2026-06-01T12:30", "ns") + np.timedelta64(orbit, "D"),
            "qa_value": (dimensions, np.ones(lat.shape, "float32")),
            VARIABLE: (dimensions, methane.astype("float32"), {"units": "1e-9"}),
        }
    ).to_netcdf(path, group="PRODUCT")
    xr.Dataset(
        {
            "latitude_bounds": ((*dimensions, "corner"), corner_lat.astype("float32")),
            "longitude_bounds": ((*dimensions, "corner"), corner_lon.astype("float32")),
        }
    ).to_netcdf(path, mode="a", group=GEOLOCATIONS)
    return path


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("cluster", help="the directory of a local cluster, or the URL of a coordinator")
    parser.add_argument("picture", type=Path, help="the PNG file to write")
    parser.add_argument("files", type=Path, nargs="*", help="Level 2 methane files")
    parser.add_argument("--dataset", default="tropomi", help="the dataset to ingest into")
    parser.add_argument("--bbox", type=float, nargs=4, default=[4.5, 30, 7.5, 33], help="west, south, east and north")
    arguments = parser.parse_args()

    client = kelvin.connect(arguments.cluster)
    with tempfile.TemporaryDirectory() as directory:
        files = arguments.files or [write_overpass(Path(directory), orbit) for orbit in range(2)]
        client.ingest(arguments.dataset, files, variables=[VARIABLE, "qa_value"], footprints=True)

    query = {
        "dataset": arguments.dataset,
        "bbox": arguments.bbox,
        "grid": {"resolution": 0.01},
        "where": "qa_value > 0.5",
        "aggregates": {"methane": {"op": "mean", "value": VARIABLE}},
    }
    points = client.query(query).methane
    footprints = client.query(query | {"footprints": True}).methane

    figure = Figure(figsize=(12, 5), layout="constrained")
    for index, (title, values) in enumerate({"Points": points, "Footprints": footprints}.items()):
        print(f"{title}: {values.count().item()} of {values.size} cells have a value")
        axes = figure.add_subplot(1, 2, index + 1)
        values.plot(ax=axes, vmin=footprints.min(), vmax=footprints.max(), cbar_kwargs={"label": "Methane (ppb)"})
        axes.set_title(title)
    figure.savefig(arguments.picture, dpi=90)


if __name__ == "__main__":
    main()
