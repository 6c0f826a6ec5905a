"""Random uses of the features that the reference lacks."""

import cmath
import json
import math
from random import Random
from typing import Any

_MAX_GRID_SIDE = 60
_GROUP_AXES: tuple[dict[str, Any], ...] = (
    {"value": "day(time)", "values": [3, 1, 2, 4, 5, 9, 12]},
    {"value": "dayofyear(time)", "values": [365, *range(1, 12)]},
    {"value": "month(time)", "values": [12, 1, 2]},
    {"value": "year(time)", "edges": [2000, 2026, 2027]},
    {"value": "hour(time)", "edges": [0, 6, 7, 18, 23]},
    {"value": "hour(time) // 6 + day(time) % 2", "values": [0, 1, 2, 4]},
    {"value": "hour(time + lon * 240)", "edges": [0, 12, 24]},
    {"value": "quality", "values": [5, 4, -1, 0, 2]},
    {"value": "flags & 3", "values": [0, 1, 2, 3]},
    {"value": "ice", "values": [0.95, 0.15, 0]},
    {"value": "ice", "edges": [0.15, 0.3, 0.95]},
    {"value": "sst", "edges": [280, 285.5, 290.1, 300]},
    {"value": "sst > 290.1", "values": [0, 1]},
    {"value": "lat", "edges": [-90, -23.4, 0, 45, 90]},
)
_AGGREGATES = (
    *({"op": "mode", "value": value} for value in ("quality", "sst", "ice", "wide", "flags & 6")),
    {"op": "regression", "x": "time", "y": "sst"},
    {"op": "regression", "x": "red", "y": "nir"},
    {"op": "regression", "x": "quality", "y": "wide"},
    {"op": "regression", "x": "radiance / 3", "y": "ice"},
)


def add_extensions(query: dict[str, Any]) -> dict[str, Any]:
    """Return query, or a variant of it. The query is the seed, so the burst's other draws do not depend on this."""
    random = Random(json.dumps(query))
    if random.random() < 0.3:
        axes = random.sample(_GROUP_AXES, random.choice((1, 1, 2, 3)))
        grid = {key: value for key, value in query["grid"].items() if key == "time_step"}
        max_side = _MAX_GRID_SIDE * (4 if len(axes) + len(grid) == 1 else 1) // len(axes)
        if random.random() < 0.5:
            grid |= {"width": random.randint(1, max_side), "height": random.randint(1, max_side)}
        else:
            query = query | {"bbox": [-180, -90, 180, 90]}
            grid["resolution"] = next(degrees for degrees in (1.5, 6, 12, 18) if 360 / degrees <= max_side)
        query = query | {"grid": grid, "group_by": [axis | {"name": f"g{index}"} for index, axis in enumerate(axes)]}
    if random.random() < 0.25:
        query = _add_zones(random, query)
    if random.random() < 0.25:
        query = query | {"aggregates": query["aggregates"] | {"extra": random.choice(_AGGREGATES)}}
    return query


def _add_zones(random: Random, query: dict[str, Any]) -> dict[str, Any]:
    """Replace the cells with zones, which can overlap, cross the antimeridian and reach a pole."""
    point_share, size_degrees = random.choice((0, 0, 0.3, 1)), random.choice((3, 20, 60))
    geometries = [
        _create_point(random) if random.random() < point_share else _create_polygons(random, size_degrees)
        for _ in range(random.choice((1, 4, 25)))
    ]
    features = [{"type": "Feature", "properties": {}, "geometry": geometry} for geometry in geometries]
    zones: dict[str, Any] = {"features": {"type": "FeatureCollection", "features": features}}
    query = {key: value for key, value in query.items() if key != "bbox"}
    if any(geometry["type"] == "Point" for geometry in geometries):
        zones["radius_m"] = size_degrees * 50_000
        # A distance has the last bits of StrictMath, so it is compared only with a threshold.
        condition = f"distance < {size_degrees * 30_000}"
        if random.random() < 0.3:
            query["where"] = f"({query.get('where', '1')}) and {condition}"
        elif random.random() < 0.5:
            query["aggregates"] = query["aggregates"] | {"near": {"op": "mean", "value": condition}}
    grid = {key: value for key, value in query["grid"].items() if key == "time_step"}
    return query | {"grid": grid | {"zones": zones}}


def _create_point(random: Random) -> dict[str, Any]:
    return {"type": "Point", "coordinates": [random.uniform(-180, 360), random.choice((90, random.uniform(-90, 90)))]}


def _create_polygons(random: Random, size_degrees: float) -> dict[str, Any]:
    """Return stars with a hole, or boxes whose edges have readings on them."""
    polygons = []
    for _ in range(random.choice((1, 1, 3))):
        lon, lat = random.randrange(-200, 290, 5), random.randrange(-90, 90, 5)
        if random.random() < 0.4:
            east, north = lon + size_degrees, min(90, lat + size_degrees)
            polygons.append([[[lon, lat], [east, lat], [east, north], [lon, north], [lon, lat]]])
        else:
            polygons.append([_create_star(random, lon, lat, size_degrees * scale) for scale in (1, 0.3)])
    return {"type": "MultiPolygon", "coordinates": polygons}


def _create_star(random: Random, lon: float, lat: float, radius_degrees: float) -> list[list[float]]:
    count = random.choice((5, 12, 40))
    # No vertex has the round longitude of the centre, where a reading could lie on it.
    angles = [0.1 + math.tau * index / count for index in range(count)]
    offsets = [cmath.rect(radius_degrees * random.uniform(0.6, 1), angle) for angle in angles]
    return [[lon + offset.real, min(90, max(-90, lat + offset.imag))] for offset in (*offsets, offsets[0])]
