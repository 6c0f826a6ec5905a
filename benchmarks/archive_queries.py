"""One day of queries over the datasets. Only the grids depend on the scale, and only below scale 1."""

import math
from datetime import timedelta
from typing import Any, NamedTuple

import numpy as np
from archive_datasets import DATASETS, EPOCH, FIRE_HOTSPOT, PERIOD_DAYS, SCENE_DEGREES, SITES, Box

QUERIES_PER_DATASET = 60
FULL_SCANS_PER_DATASET = 6
USER_COUNT = 12
MIN_OUTPUT_BYTES, MAX_OUTPUT_BYTES = 0.8e6, 1.25e9
OUTPUT_BYTES_BY_QUANTILE = {0: MIN_OUTPUT_BYTES, 0.5: 10e6, 0.9: 125e6, 1: MAX_OUTPUT_BYTES}  # log-uniform in between
ROUND_RESOLUTIONS = [
    mantissa / 10**exponent for exponent in range(2, 8) for mantissa in (1000, 500, 400, 250, 200, 125)
]
TIME_STEP_MINUTES = {"PT6H": 360, "P1D": 1440, "P2D": 2880, "P1W": 10080}

GLOBE, NON_POLAR, TROPICS, ARCTIC = (
    (-180, -90, 180, 90),
    (-180, -60, 180, 70),
    (-180, -28, 180, 28),
    (-180, 62, 180, 90),
)
PACIFIC, ATLANTIC, MEDITERRANEAN = (125, -50, 285, 55), (-80, -5, 5, 65), (-6, 28, 38, 47)
AFRICA, EURASIA, EUROPE, AUSTRALIA = (-20, -36, 55, 38), (-10, 5, 150, 72), (-14, 30, 40, 68), (110, -44, 156, -10)
NORTH_AMERICA, AMAZON, SOUTH_ASIA = (-140, 15, -55, 70), (-80, -20, -44, 8), (65, -10, 125, 32)
CALIFORNIA, IBERIA = (-125, 32, -113, 43), (-10, 35, 4, 45)
SITE_BOXES = [(west, south, west + SCENE_DEGREES, south + SCENE_DEGREES) for west, south in SITES]
REGIONS: dict[str, list[Box]] = {  # in descending order of popularity
    "swath": [PACIFIC, NON_POLAR, TROPICS, ATLANTIC, ARCTIC, MEDITERRANEAN, SOUTH_ASIA, AUSTRALIA],
    "tracks": [TROPICS, EURASIA, NON_POLAR, AMAZON, ARCTIC, AFRICA, NORTH_AMERICA, SOUTH_ASIA],
    "events": [FIRE_HOTSPOT, NON_POLAR, AFRICA, AMAZON, CALIFORNIA, AUSTRALIA, SOUTH_ASIA, IBERIA],
    "scenes": [SITE_BOXES[0], EUROPE, SITE_BOXES[1], EURASIA, *SITE_BOXES[2:8]],
}

SPLIT_WINDOW_SST = "1.02 * bt11 + (bt11 - bt12) * (2.1 + 0.8 / sqrt(1 - view_zenith * view_zenith / 8100)) - 7.3"
BIOMASS = "4.2 * canopy_height * sqrt(canopy_height * cover) / (1 + sqrt(abs(elevation)) / 60 + abs(lat) / 90)"
FIRE_CONTRAST = "sqrt(abs(bt4 * bt4 * bt4 * bt4 - bt11 * bt11 * bt11 * bt11)) / (bt11 * sqrt(max(power, 1)))"
NDVI = "(nir - red) / (nir + red)"
EVI = "2.5 * (nir - red) / max(nir + 6 * red - 7.5 * blue + 1, 0.1)"
MSAVI = "(2 * nir + 1 - sqrt((2 * nir + 1) * (2 * nir + 1) - 8 * (nir - red))) / 2"
# A product is [where, aggregate, ...]; build_aggregate defines the tuples.
PRODUCTS: dict[str, dict[str, list[Any]]] = {
    "swath": {
        "sst-mean": ["quality >= 3", ("mean", "sst"), ("count", "sst")],
        "sst-range": ["flags & 257 == 0", ("min", "sst"), ("max", "sst")],
        "coldest-cloud": [None, ("min", "bt11")],
        "chlorophyll-sum": [None, ("sum", "chlorophyll"), ("count", "chlorophyll")],
        "brightness-histogram": [None, ("histogram", "bt11", 200, 310, 22)],
        "nearest-nadir": ["quality >= 2", ("best", "-view_zenith", "time", "sst", "chlorophyll")],
        "split-window-bias": [None, ("mean", f"{SPLIT_WINDOW_SST} - sst")],
        "flagged-pixels": ["flags >> 8 & 1 == 1", ("count",), ("max", "bt11 - bt12")],
    },
    "tracks": {
        "elevation-mean": ["quality >= 1", ("mean", "elevation"), ("count", "elevation")],
        "relief": [None, ("min", "elevation"), ("max", "elevation")],
        "shot-density": [None, ("count",)],
        "signal-sum": [None, ("sum", "backscatter"), ("sum", "photon_count")],
        "canopy-histogram": ["quality >= 2", ("histogram", "canopy_height", 0, 48, 16)],
        "strongest-return": [None, ("best", "photon_count", "time", "elevation", "canopy_height", "cover")],
        "biomass": ["not isnan(cover)", ("mean", BIOMASS), ("max", BIOMASS)],
        "tall-forest": ["canopy_height > 30 and quality == 3", ("count",), ("mean", "cover")],
    },
    "events": {
        "fire-count": [None, ("count",)],
        "power-sum": ["flags & 4 == 0", ("sum", "power"), ("count", "power")],
        "night-fires": ["flags & 1 == 1 and confidence >= 50", ("mean", "power"), ("min", "bt11")],
        "peak-power": [None, ("max", "power"), ("mean", "bt4 - bt11")],
        "land-cover-histogram": [None, ("histogram", "land_cover", 0.5, 16.5, 16)],
        "strongest-fire": ["confidence >= 30", ("best", "power", "time", "power", "bt4", "confidence")],
        "contrast": [None, ("mean", FIRE_CONTRAST)],
        "extreme-fires": ["power > 200 and confidence >= 90", ("count",), ("sum", "power")],
    },
    "scenes": {
        "ndvi-mean": ["classification == 4 or classification == 5", ("mean", NDVI), ("count",)],
        "temperature-range": [None, ("min", "temperature"), ("max", "temperature")],
        "cloud-frequency": [None, ("sum", "classification >= 8"), ("count", "classification")],
        "latest-clear": ["classification < 8", ("best", "time", "red", "nir", "swir")],
        "ndvi-histogram": [None, ("histogram", NDVI, -0.2, 1, 12)],
        "greenest-pixel": [None, ("best", NDVI, "time", "blue", "red", "nir", "swir")],
        "vegetation-indices": ["classification != 9", ("mean", EVI), ("max", MSAVI)],
        "burn-scars": ["(nir - swir) / (nir + swir) < -0.05 and temperature > 300", ("count",), ("min", "nir")],
    },
}


class Submission(NamedTuple):
    name: str  # DATASET-PRODUCT
    user_index: int
    dense_output_bytes: int
    query: dict[str, Any]


def build_aggregate(op: str, *arguments: Any) -> dict[str, Any]:
    if op == "best":
        return {"op": op, "score": arguments[0], "values": list(arguments[1:])}
    if op == "histogram":
        return {"op": op, "value": arguments[0], "range": list(arguments[1:3]), "bins": arguments[3]}
    return {"op": op, "value": arguments[0]} if arguments else {"op": op}


def draw_zipf_index(random: np.random.Generator, count: int) -> int:
    weights = 1 / np.arange(1, count + 1)
    return int(random.choice(count, p=weights / weights.sum()))


def draw_box(random: np.random.Generator, regions: list[Box], is_round: bool) -> Box:
    """Return one of regions, with each edge that is not an edge of GLOBE moved by up to 15% of the side."""
    region = np.array(regions[draw_zipf_index(random, len(regions))], float)
    sides = np.tile(region[2:] - region[:2], 2)
    box = np.where(region == GLOBE, region, region + sides * random.uniform(-0.15, 0.15, 4))
    if not is_round:
        return tuple(box.round(4).tolist())
    unit = 5 if sides.min() >= 25 else 1
    return tuple(int(edge) * unit for edge in (*np.floor(box[:2] / unit), *np.ceil(box[2:] / unit)))


def draw_time_range(random: np.random.Generator, is_round: bool) -> tuple[int, int]:
    """Return (start, end) in minutes after EPOCH: whole days if is_round. Most ranges end on the last day."""
    day_count = int(random.choice([2, 3, 5, 7, 7, 10, 14, PERIOD_DAYS]))
    end_day = max(day_count, PERIOD_DAYS + 1 - int(random.zipf(1.7)))
    start_offset, end_offset = (0, 0) if is_round else random.integers(0, 240, 2).tolist()
    return (end_day - day_count) * 1440 + start_offset, end_day * 1440 - end_offset


def build_grid(box: Box, cell_bytes: int, target_bytes: float, is_round: bool, scale: float) -> tuple[dict, int]:
    """Return a grid over box whose dense output is near target_bytes * min(scale, 1), and that output's size."""
    lon_span, lat_span = box[2] - box[0], box[3] - box[1]
    one_degree_bytes = lon_span * lat_span * cell_bytes

    def divides_box(resolution: float) -> bool:
        return all(math.isclose(span / resolution, round(span / resolution)) for span in (lon_span, lat_span))

    resolution = ideal_resolution = math.sqrt(one_degree_bytes / target_bytes)
    if is_round:
        divisors = filter(divides_box, ROUND_RESOLUTIONS)
        allowed = [size for size in divisors if MIN_OUTPUT_BYTES <= one_degree_bytes / size**2 <= MAX_OUTPUT_BYTES]
        resolution = min(allowed, key=lambda size: abs(math.log(size / ideal_resolution)))
    resolution = round(resolution / math.sqrt(min(scale, 1)), 12)
    round_count = math.ceil if target_bytes < 2 * MIN_OUTPUT_BYTES else math.floor  # stays within the size limits
    width, height = (max(1, round_count(round(span / resolution, 6))) for span in (lon_span, lat_span))
    grid = {"resolution": resolution} if is_round and divides_box(resolution) else {"width": width, "height": height}
    return grid, width * height * cell_bytes


def build_box_queries() -> dict[str, dict[str, Any]]:
    """Return, by name, each dataset's first product for 2-degree boxes over all times, at a busy and a quiet site."""
    queries = {}
    for dataset in DATASETS:
        where, *definitions = next(iter(PRODUCTS[dataset].values()))
        for site_name, (west, south) in {"busy": SITES[0], "quiet": SITES[3]}.items():
            queries[f"{dataset}-{site_name}"] = {
                "dataset": dataset,
                "bbox": [round(west), round(south), round(west) + 2, round(south) + 2],
                "grid": {"resolution": 0.05},
                **({"where": where} if where else {}),
                "aggregates": {definition[0]: build_aggregate(*definition) for definition in definitions},
            }
    return queries


def build_schedule(seed: int, scale: float) -> list[Submission]:
    """Return all queries in submission order. No two have the same product, box and time range."""
    random = np.random.default_rng([seed, 0, 1])
    query_count = len(DATASETS) * QUERIES_PER_DATASET
    quantiles, sizes = zip(*OUTPUT_BYTES_BY_QUANTILE.items(), strict=True)
    target_sizes = np.exp(np.interp(np.linspace(0, 1, query_count), quantiles, np.log(sizes)))
    product_orders = {dataset: random.permutation(list(PRODUCTS[dataset])).tolist() for dataset in DATASETS}
    submissions: dict[tuple, Submission] = {}
    for index, size_rank in enumerate(random.permutation(query_count).tolist()):
        dataset, query_index = list(DATASETS)[index // QUERIES_PER_DATASET], index % QUERIES_PER_DATASET
        product = product_orders[dataset][query_index % len(PRODUCTS[dataset])]
        is_round = size_rank % 4 in (1, 2)  # excludes the first and last ranks, which must reach the size limits
        is_full_scan = query_index < FULL_SCANS_PER_DATASET
        box, minutes = GLOBE, (0, PERIOD_DAYS * 1440)
        while not is_full_scan and (box == GLOBE or (dataset, product, box, minutes) in submissions):
            box, minutes = draw_box(random, REGIONS[dataset], is_round), draw_time_range(random, is_round)
        time_step = str(random.choice(list(TIME_STEP_MINUTES), p=[0.1, 0.5, 0.2, 0.2]))
        step_count = (
            math.ceil((minutes[1] - minutes[0]) / TIME_STEP_MINUTES[time_step]) if random.random() < 0.25 else 1
        )

        where, *definitions = PRODUCTS[dataset][product]
        aggregates = {definition[0]: build_aggregate(*definition) for definition in definitions}
        value_count = sum(
            len(item["values"]) if "values" in item else item.get("bins", 1) for item in aggregates.values()
        )
        grid, output_bytes = build_grid(box, 8 * value_count * step_count, target_sizes[size_rank], is_round, scale)
        west, south, east, north = box
        query = {
            "dataset": dataset,
            "bbox": [west, south, round(east - 360, 4) if east > 180 else east, north],
            "time": [f"{EPOCH + timedelta(minutes=minute):%Y-%m-%dT%H:%M:%SZ}" for minute in minutes],
            "grid": grid | ({"time_step": time_step} if step_count > 1 else {}),
            **({"where": where} if where else {}),
            "aggregates": aggregates,
        }
        user_index = draw_zipf_index(random, USER_COUNT)
        submissions[dataset, product, box, minutes] = Submission(
            f"{dataset}-{product}", user_index, output_bytes, query
        )
    schedule = list(submissions.values())
    return [schedule[index] for index in random.permutation(query_count)]
