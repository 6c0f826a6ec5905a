"""The datasets and queries of the strategy study."""

import math
import random
from collections.abc import Callable
from dataclasses import dataclass

from harness import JsonObject

MB = 1e6
F1_ACCUMULATOR_BYTES = 190 * MB
LARGEST_RESULT_BYTES = 1250 * MB

REGION = (0.0, -40.0, 80.0, 40.0)
GLOBE = (-180.0, -90.0, 180.0, 90.0)

COSTLY_EXPRESSION = "exp(-sqrt(radiance) / 9) * log(1 + nir / red) + sin(lat / 57) * sst"
AGGREGATES: dict[str, JsonObject] = {
    "cheap": {"value": {"op": "mean", "value": "sst"}},
    "costly": {"value": {"op": "mean", "value": COSTLY_EXPRESSION}},
}


@dataclass(frozen=True)
class Dataset:
    """Options of `kelvin generate`, and the number of tiles (without a hot spot's) per 512 x 512 tile."""

    box: tuple[float, float, float, float]
    tile_ratio: float
    options: str

    def get_arguments(self, tile_count: int) -> list[str]:
        box = [] if self.box == GLOBE else ["--bbox", ",".join(map(str, self.box))]
        return ["--tiles", str(max(2, round(self.tile_ratio * tile_count))), *box, *self.options.split()]


DATASETS = {
    "uniform": Dataset(REGION, 1, "--layout uniform"),
    # As many readings as "uniform", with 30 times the density in one sixteenth of the box.
    "hot": Dataset(REGION, 16 / 45, "--layout uniform --hot-spot 27,-14,47,6"),
    # As many again, nine tenths of them within 0.01 degrees.
    "one_cell": Dataset(REGION, 0.1, "--layout uniform --hot-spot 33.02,3.02,33.03,3.03 --hot-spot-density 576000001"),
    # Every chunk covers the whole box, so no task is local. A quarter of the readings.
    "scattered": Dataset((0, 0, 20, 20), 4, "--layout points --size 128"),
    # As many readings as "uniform", in tiles of a real granule's size, which tasks read whole.
    "large_tiles": Dataset(REGION, 1 / 9, "--layout uniform --size 1536"),
    # Two large tiles, which are on at most four storage nodes.
    "concentrated": Dataset(REGION, 0, "--layout uniform --size 4096"),
}

HELD_OUT_AGGREGATES: list[JsonObject] = [
    {"op": "max", "value": "radiance"},
    {"op": "sum", "value": "radiance * red"},
    {"op": "count"},
    {"op": "min", "value": "sst"},
    {"op": "std", "value": "sst"},
    {"op": "histogram", "value": "sst", "range": [268, 308], "bins": 24},
    {"op": "best", "score": "(nir - red) / (nir + red)", "values": ["red", "nir"]},
    {"op": "mean", "value": "sqrt(nir * red) / (1 + abs(lat) / 90)"},
    {"op": "max", "value": "log(1 + radiance) * cos(lat / 57)"},
]

# Returns a query's accumulator_bytes or result_bytes, as `kelvin explain` gives it.
SizeFunction = Callable[[JsonObject], float]


def resize_grid(query: JsonObject, byte_count: float, get_size: SizeFunction) -> JsonObject:
    """Return the query with a grid of square cells for which get_size is at most byte_count."""
    west, south, east, north = query["bbox"]
    grid = query.get("grid", {})
    cell_bytes = get_size(query | {"grid": grid | {"width": 1, "height": 1}})
    aspect_ratio = (east - west) / (north - south)
    height = max(1, math.floor(math.sqrt(byte_count / cell_bytes / aspect_ratio)))
    return query | {"grid": grid | {"width": max(1, math.floor(height * aspect_ratio)), "height": height}}


def create_query(dataset: str, cost: str = "cheap") -> JsonObject:
    """Return a query of the dataset's whole box, without a grid."""
    return {"dataset": dataset, "bbox": list(DATASETS[dataset].box), "aggregates": AGGREGATES[cost]}


def draw_held_out_datasets(seed: int) -> dict[str, Dataset]:
    """Return swaths with a hot spot, points and grids, whose boxes, tile sizes and values follow from seed."""
    generator = random.Random(f"datasets {seed}")

    def draw_box() -> tuple[float, float, float, float]:
        west, south = generator.randrange(-170, 80), generator.randrange(-60, 0)
        return west, south, west + generator.randrange(40, 90), south + generator.randrange(30, 70)

    def draw_options(min_size: int) -> str:
        return f"--size {generator.randrange(min_size, min_size + 80)} --seed {generator.randrange(1 << 30)}"

    hot_spot = f"--hot-spot {','.join(map(str, draw_box()))} --hot-spot-density 10"
    return {
        f"swath_{seed}": Dataset(GLOBE, 1, f"{draw_options(440)} {hot_spot}"),
        f"points_{seed}": Dataset(draw_box(), 1.2, f"--layout points {draw_options(230)}"),
        f"grid_{seed}": Dataset(draw_box(), 0.5, f"--layout grid {draw_options(560)}"),
    }


def draw_held_out_query(generator: random.Random, datasets: dict[str, Dataset]) -> tuple[JsonObject, float]:
    """Return a query without a grid's size, and its accumulator size, which is log-uniform."""
    dataset = generator.choices(list(datasets), weights=(2, 1, 1))[0]
    west, south, east, north = datasets[dataset].box
    fraction = 0.15 ** generator.random()
    width, height = fraction * (east - west), fraction * (north - south)
    west, south = generator.uniform(west, east - width), generator.uniform(south, north - height)
    aggregates = generator.sample(HELD_OUT_AGGREGATES, generator.choice([1, 1, 2]))
    query: JsonObject = {
        "dataset": dataset,
        "bbox": [round(value, 1) for value in (west, south, west + width, south + height)],
        "aggregates": {f"array_{index}": aggregate for index, aggregate in enumerate(aggregates)},
        "where": generator.choice([None, None, "quality >= 3", "flags & 4 == 0 and sst > 285"]),
    }
    if generator.random() < 0.25:
        query |= {"time": ["2026-01-01T00:00:00Z", "2026-01-05T00:00:00Z"], "grid": {"time_step": "PT12H"}}
    return query, 0.8 * MB * 150 ** generator.random()
