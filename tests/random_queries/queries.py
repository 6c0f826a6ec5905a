"""Random valid queries over the variables of tiles.py."""

import math
from datetime import datetime, timedelta
from random import Random
from typing import Any

from random_queries.tiles import DAY_COUNT

Query = dict[str, Any]

DATASET = "varied"

_VARIABLES = ("sst", "sst", "ice", "red", "nir", "radiance", "wide", "quality", "flags", "lat", "lon", "time")
_EXPRESSIONS = (
    "(nir - red) / (nir + red)",
    "sst - 273.15",
    "sqrt(radiance) * quality",
    "max(red, nir, radiance)",
    "floor(sst / 3) + (flags >> 2 & 3)",
    "-abs(wide) / 7",
    "isnan(sst)",
    "radiance * 0",
    "ice >= 0.95",
    "~(ice == 0.15) + ~quality",
    "abs(lon) + lon",
)
_CONDITIONS = (
    "quality >= 3",
    "quality != 1",
    "flags & 4 == 0",
    "sst > 290.1",
    "285 < sst <= 295",
    "red < nir",
    "radiance",
    "isnan(sst)",
    "lat > lon / 4",
    "time >= 1767600000",
    "wide < 1e-3",
    "ice >= 0.95",
    "ice == 0.95",
    "0.15 < ice <= 3 / 10",
    "ice + 0 >= 0.95",
    "red != 0.0003",
    "radiance < 1e39",
    "quality >= 3.00000001",
    "lat >= 44.9",
    "-60 <= lon < 20",
    "lon < -170",
    "lon >= 180",
    "~(quality < 4)",
    "~isnan(sst)",
    "(quality >= 4) & (flags & 2 == 0)",
    "~((ice > 0.15) | (sst < 290.1))",
)
_OPERATIONS = ("count", "sum", "sum", "mean", "min", "max", "histogram", "best", "percentile", "median", "variance")
_HISTOGRAM_RANGES = {"sst": [280, 300.5], "red": [0, 1], "radiance": [-0.3, 0.7], "quality": [0, 5]}
_RESOLUTIONS = (1 / 24, 0.05, 0.1, 0.125, 0.25, 0.5, 1, 2.5, 5)
_STEP_HOURS = {"PT6H": 6, "P1D": 24, "P5D": 120, "P1M": 744}


def create_burst(random: Random) -> list[Query]:
    """Return queries to submit together. In half of the bursts they overlap and are large enough to share scans."""
    if random.random() < 0.5:
        return [_create_query(random) for _ in range(random.randint(1, 6))]
    boxes = [[-180.0, -90, 180, 90], *(_create_box(random, min_span=100) for _ in range(random.choice((0, 2, 6))))]
    return [_create_large_query(random, random.choice(boxes)) for _ in range(random.randint(3, 7))]


def _create_query(random: Random) -> Query:
    box = [-180.0, -90, 180, 90] if random.random() < 0.2 else _create_box(random, min_span=5)
    min_exponent = random.choice((0, 0, 6))  # on small nodes, a million cells need passes
    query = _create_selection(random, box, 10 ** random.uniform(min_exponent, 6.5), min_hours=6)
    query["strategy"] = random.choice(("auto", "auto", "auto", "replicated", "partitioned", "hybrid"))
    return query


def _create_large_query(random: Random, box: list[float]) -> Query:
    query = _create_selection(random, box, 10 ** random.uniform(3, 5), min_hours=DAY_COUNT * 15)
    return query | {"strategy": random.choice(("auto", "replicated"))}


def _create_box(random: Random, min_span: int) -> list[float]:
    """Return a box that can wrap around. Most have edges on multiples of 5 degrees."""
    span, height = random.randrange(min_span, 360, 5), random.randrange(min_span, 181, 5)
    west, south = random.randrange(-180, 360, 5), random.randrange(-90, 91 - height, 5)
    east = west + span if west + span <= 360 else west + span - 360
    inset = random.choice((0, 0, 0, random.random()))
    return [west + inset, south + inset, east - inset, south + height - inset]


def create_rerun(random: Random, query: Query) -> Query:
    """Return a query that can start from the kept state of query: the same, or with another time range."""
    if "time" not in query:
        return query
    hour_shifts = (random.choice((0, 0, -24, -1, 6)), random.choice((0, 1, 7, 24)))
    start, end = (
        datetime.fromisoformat(time) + timedelta(hours=hours)
        for time, hours in zip(query["time"], hour_shifts, strict=True)
    )
    return query | {"time": [start.isoformat(), end.isoformat()]} if start < end else query


def _create_selection(random: Random, box: list[float], max_cell_count: float, min_hours: int) -> Query:
    grid: Query = {}
    aggregates = {f"a{index}": _create_aggregate(random) for index in range(random.choice((1, 1, 2, 3)))}
    query: Query = {"dataset": DATASET, "bbox": box, "grid": grid, "aggregates": aggregates}
    if random.random() < 0.6:
        hour_count = random.randrange(min_hours, DAY_COUNT * 24 + 1, 6)
        start = datetime(2026, 1, 1) + timedelta(hours=random.randrange(0, DAY_COUNT * 24 - hour_count + 1, 6))
        query["time"] = [f"{time.isoformat()}Z" for time in (start, start + timedelta(hours=hour_count))]
        if random.random() < 0.4:
            grid["time_step"] = random.choice(list(_STEP_HOURS))
            max_cell_count /= math.ceil(hour_count / _STEP_HOURS[grid["time_step"]])
    area = ((box[2] - box[0]) % 360 or 360) * (box[3] - box[1])
    resolutions = [resolution for resolution in _RESOLUTIONS if area / resolution**2 <= max_cell_count]
    if resolutions and box[0] % 5 == 0 and random.random() < 0.8:
        grid["resolution"] = resolutions[0]
    else:
        grid["width"] = math.ceil(max_cell_count ** random.uniform(0.3, 0.7))
        grid["height"] = math.ceil(max_cell_count / grid["width"])
    if conditions := random.sample(_CONDITIONS, random.choice((0, 0, 1, 1, 2))):
        query["where"] = random.choice((" and ", " or ", " and not ")).join(conditions)
    return query


def _create_aggregate(random: Random) -> Query:
    operation, value = random.choice(_OPERATIONS), random.choice(_VARIABLES + _EXPRESSIONS)
    if operation == "best":
        values = random.sample(sorted({*_VARIABLES, *_EXPRESSIONS}), random.randint(1, 3))
        return {"op": operation, "score": value, "values": values}
    if operation == "histogram":
        value = random.choice(list(_HISTOGRAM_RANGES))
        return {"op": operation, "value": value, "range": _HISTOGRAM_RANGES[value], "bins": random.choice((1, 5, 12))}
    if operation in ("percentile", "median"):
        aggregate: Query = {"op": operation, "value": value}
        if method := random.choice((None, None, "linear", "inverted_cdf")):
            aggregate["method"] = method
        if operation == "percentile":
            aggregate["q"] = random.choice((0, 7, 25, 50, 75, 99.9, 100))
        return aggregate
    return {"op": operation} if operation == "count" and random.random() < 0.5 else {"op": operation, "value": value}
