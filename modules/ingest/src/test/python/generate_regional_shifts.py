"""Write the datum shifts that PROJ chooses by position, for each EPSG datum of a projected system.

The areas of use of a datum's transformations divide the Earth into rectangular cells. PROJ is asked for its choice in
each cell, and the areas are ordered so that the first one that contains a position has that choice. Requires pyproj
without datum grids.
"""

import itertools
import re
import warnings
from collections import defaultdict
from collections.abc import Iterator
from concurrent.futures import ProcessPoolExecutor
from pathlib import Path
from typing import NamedTuple

import numpy as np
from pyproj import CRS, Geod, Transformer
from pyproj.database import get_codes, get_database_metadata
from pyproj.transformer import TransformerGroup

OUTPUT_PATH = Path(__file__).resolve().parents[4] / "core/src/main/resources/io/kelvin/core/crs/regional-shifts"
TOLERANCE_METERS = 0.5
# Ingest resolves the name SAD69 to a deprecated code, which has none of the regional shifts.
SUCCESSOR_CODES = {4291: 4618}
CONVERSION_STEP = re.compile(r"(inv )?proj=(pipeline|noop|axisswap|unitconvert|longlat|push|pop|cart)\b")

Position = tuple[float, float]


class Region(NamedTuple):
    """An area of use within [-180, 180], and the parameters of `+towgs84` there."""

    west: float
    south: float
    east: float
    north: float
    shift: str

    def contains_position(self, position: Position) -> bool:
        return self.west <= position[0] <= self.east and self.south <= position[1] <= self.north


def create_transformer(crs: CRS, shift: str) -> Transformer:
    axes = f"+a={crs.ellipsoid.semi_major_metre} +b={crs.ellipsoid.semi_minor_metre}" if crs.ellipsoid else ""
    return Transformer.from_crs(f"+proj=longlat {axes} +towgs84={shift}", 4326, always_xy=True)


def convert_from_greenwich(crs: CRS, longitudes: np.ndarray, latitudes: np.ndarray) -> tuple[np.ndarray, np.ndarray]:
    """Convert degrees from Greenwich to the unit and prime meridian of `crs`."""
    assert crs.prime_meridian is not None
    meridian = crs.prime_meridian.longitude * crs.prime_meridian.unit_conversion_factor
    unit = crs.axis_info[0].unit_conversion_factor
    return (np.radians(longitudes) - meridian) / unit, np.radians(latitudes) / unit


def parse_shift(pipeline: str) -> str | None:
    """Return the parameters of a PROJ pipeline that is one Helmert transformation or none."""
    steps = [step for step in pipeline.split(" step ") if not CONVERSION_STEP.match(step)]
    if not steps:
        return "0,0,0"
    if len(steps) > 1 or not steps[0].startswith("proj=helmert"):
        return None
    values = dict(re.findall(r"(\w+)=(\S+)", steps[0]))
    numbers = [float(values[name]) for name in "xyz"]
    if "rx" in values:
        sign = -1 if values["convention"] == "coordinate_frame" else 1
        numbers += [*(sign * float(values[name]) for name in ("rx", "ry", "rz")), float(values["s"])]
    return format_numbers(numbers)


def fit_shift(crs: CRS, operation: Transformer, bounds: tuple[float, float, float, float]) -> str:
    """Return the Helmert parameters that are nearest to an operation of another form, such as a chain of two."""
    points = [axis.ravel() for axis in np.meshgrid(np.linspace(*bounds[0::2], 5), np.linspace(*bounds[1::2], 5))]

    def transform_points(parameters: np.ndarray) -> np.ndarray:
        return np.concatenate(create_transformer(crs, format_numbers(parameters)).transform(*points))

    expected = np.concatenate(operation.transform(*convert_from_greenwich(crs, *points)))
    parameters = np.zeros(7)
    for _ in range(2):
        actual = transform_points(parameters)
        jacobian = np.array([transform_points(parameters + step) - actual for step in np.eye(7)]).T
        parameters += np.linalg.lstsq(jacobian, expected - actual, rcond=1e-4)[0]
    return format_numbers(parameters)


def format_numbers(numbers: np.ndarray | list[float]) -> str:
    return ",".join(np.format_float_positional(number + 0.0, 6, trim="-") for number in numbers)


def list_regions(crs: CRS) -> Iterator[Region]:
    group = TransformerGroup(crs, 4326, always_xy=True, allow_ballpark=False, allow_superseded=True)
    for operation in group.transformers:
        if operation.area_of_use is None:
            continue
        west, south, east, north = operation.area_of_use.bounds
        for start, end in [(west, east)] if west <= east else [(west, 180), (-180, east)]:
            bounds = (start, south, end, north)
            yield Region(*bounds, parse_shift(operation.definition) or fit_shift(crs, operation, bounds))


def order_regions(code: int) -> list[Region]:
    """Return the regions of the geographic system `code` in order of priority, or none if none has a shift."""
    warnings.simplefilter("ignore")
    crs = CRS(code)
    regions = list(dict.fromkeys(list_regions(crs)))
    if all(region.shift == "0,0,0" for region in regions):
        return []
    longitudes = sorted({edge for region in regions for edge in (region.west, region.east)})
    latitudes = sorted({edge for region in regions for edge in (region.south, region.north)})
    bounds_by_center = {
        ((west + east) / 2, (south + north) / 2): (west, south, east, north)
        for west, east in itertools.pairwise(longitudes)
        for south, north in itertools.pairwise(latitudes)
    }
    points = np.array(list(bounds_by_center)).T
    expected = Transformer.from_crs(crs, 4326, always_xy=True).transform(*convert_from_greenwich(crs, *points))
    cells = {region: set(filter(region.contains_position, bounds_by_center)) for region in regions}
    right_cells = {}
    for region in regions:
        errors = Geod(ellps="WGS84").inv(*create_transformer(crs, region.shift).transform(*points), *expected)[2]
        right_cells[region] = cells[region] & set(itertools.compress(bounds_by_center, errors <= TOLERANCE_METERS))
    remaining = set().union(*right_cells.values())
    if unmatched := set().union(*cells.values()) - remaining:
        print(f"EPSG:{code} ({crs.name}): no shift is PROJ's in {len(unmatched)} cells, such as at {min(unmatched)}")
    ordered = []
    while remaining:
        best = min(
            (region for region in regions if right_cells[region] & remaining),
            key=lambda region: (len(cells[region] & remaining - right_cells[region]), -len(cells[region] & remaining)),
        )
        # PROJ's preferences are not transitive, so single cells may have to precede the region.
        for center in sorted(cells[best] & remaining - right_cells[best]):
            shift = next(region.shift for region in regions if center in right_cells[region])
            ordered.append(Region(*bounds_by_center[center], shift))
        ordered.append(best)
        remaining -= cells[best]
    return ordered


def find_geographic_code(projected_code: str) -> int | None:
    crs = CRS(int(projected_code)).geodetic_crs
    return crs.to_epsg() if crs is not None and len(crs.axis_info) == 2 else None


def main() -> None:
    codes_by_geographic_code = defaultdict(list)
    projected_codes = sorted(get_codes("EPSG", "PROJECTED_CRS", allow_deprecated=True), key=int)
    with ProcessPoolExecutor(6) as executor:
        for code, base in zip(projected_codes, executor.map(find_geographic_code, projected_codes), strict=True):
            if base is not None:
                codes_by_geographic_code[base].append(code)
        bases = sorted(codes_by_geographic_code)
        region_lists = list(executor.map(order_regions, bases))
    lines = [
        f"# Written by {Path(__file__).name} from the EPSG Dataset {get_database_metadata('EPSG.VERSION')},",
        "# which IOGP owns (https://epsg.org/terms-of-use.html). These shifts are derived from it.",
        '# Each "codes" line is followed by its regions in order of priority: WEST SOUTH EAST NORTH TOWGS84.',
    ]
    for base, regions in zip(bases, region_lists, strict=True):
        if regions:
            own_codes = [code for code in (base, *SUCCESSOR_CODES) if SUCCESSOR_CODES.get(code, code) == base]
            lines.append(" ".join(map(str, ["codes", *own_codes, *codes_by_geographic_code[base]])))
            lines.extend(" ".join(map(str, region)) for region in regions)
    OUTPUT_PATH.write_text("\n".join(lines) + "\n")


if __name__ == "__main__":
    main()
