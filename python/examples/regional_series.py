#!/usr/bin/env python3
"""A monthly series for several regions, from one pass over the data of climatology.py.

./kelvin cluster start --cluster /tmp/kelvin
python python/examples/regional_series.py /tmp/kelvin regions.png
"""

from climatology import ingest_years, parse_arguments
from matplotlib.figure import Figure

import kelvin

REGIONS = {
    "North Atlantic": [[-60, 35], [-15, 35], [-10, 58], [-50, 50]],
    "Niño 3.4": [[-170, -5], [-120, -5], [-120, 5], [-170, 5]],
    "South Pacific": [[160, -50], [240, -50], [230, -25], [170, -25]],
}


def main() -> None:
    arguments = parse_arguments(__doc__)
    client = kelvin.connect(arguments.cluster)
    ingest_years(client, "weekly-sst")
    features = [
        {"type": "Feature", "properties": {"name": name}, "geometry": {"type": "Polygon", "coordinates": [ring]}}
        for name, ring in REGIONS.items()
    ]
    zones = {"features": {"type": "FeatureCollection", "features": features}, "id": "name"}
    result = client.query(
        {
            "dataset": "weekly-sst",
            "time": ["2023", "2026"],
            "grid": {"zones": zones, "time_step": "P1M"},
            "aggregates": {"sst": {"op": "mean", "value": "sst", "weight": "cos(radians(lat))"}},
        }
    )
    years = result.sst.sel(zone="Niño 3.4").groupby("time.year").mean()
    print(f"Change of the tropical region from 2023 to 2025: {float(years[-1] - years[0]):.2f} K")

    figure = Figure(figsize=(8, 3.6), layout="constrained")
    result.sst.plot.line(ax=figure.add_subplot(), x="time")
    figure.savefig(arguments.picture, dpi=90)


if __name__ == "__main__":
    main()
