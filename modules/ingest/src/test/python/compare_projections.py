"""Compare the positions that ingest computes with PROJ's, for every projected or geographic EPSG system.

Each system is written as a 2 x 2 grid in every encoding of ENCODINGS, and read by the build in build/current. The exit
status is 1 if any position is wrong. Requires `./kelvin build`, and a JDK 25 in JAVA_HOME.
"""

import argparse
import json
import os
import re
import subprocess
import sys
import tempfile
import warnings
from collections import Counter
from collections.abc import Callable, Iterator
from concurrent.futures import ProcessPoolExecutor
from functools import cached_property
from pathlib import Path
from typing import Any, NamedTuple

import netCDF4
import numpy as np
import rasterio
from pyproj import CRS, Geod, Transformer
from pyproj.database import get_codes
from pyproj.exceptions import ProjError
from pyproj.transformer import TransformerGroup
from rasterio.transform import Affine

TEST_DIRECTORY = Path(__file__).resolve().parent.parent
LIBRARY_DIRECTORY = TEST_DIRECTORY.parents[3] / "build" / "current" / "lib"
START_TIME = "2026-01-01T00:00:00Z"
TOLERANCE_METERS = 2
OUTCOMES = ("equal", "other shift", "unshifted in PROJ", "refused", "not encodable", "wrong")

# Parameter combinations that EPSG lacks. Each is compared on every figure of ELLIPSOIDS.
CUSTOM_PROJECTIONS = (
    "stere +lat_0=90 +lon_0=-45 +k=0.933",
    "stere +lat_0=-90 +lon_0=10 +k=1",
    "stere +lat_0=-90 +lat_ts=-60 +lon_0=100 +x_0=3e5 +y_0=-2e5",
    "stere +lat_0=90 +lat_ts=90",
    "stere +lat_0=50 +lon_0=10 +k=0.99",
    "stere +lat_0=0 +lon_0=10",
    "sterea +lat_0=-50 +lon_0=10 +k=0.99",
    "sterea +lat_0=0 +lon_0=10",
    "sterea +lat_0=90 +lon_0=10",
    "lcc +lat_1=25 +lat_0=25 +lon_0=265",
    "lcc +lat_1=-25 +lat_0=-25 +lon_0=130 +k_0=0.99",
    "lcc +lat_1=25 +lat_2=25 +lat_0=0 +lon_0=-95",
    "lcc +lat_1=25 +lat_0=40 +lon_0=-95",
    "lcc +lat_1=30 +lat_2=0 +lat_0=0 +lon_0=100",
    "lcc +lat_1=0 +lat_2=-30 +lat_0=-10 +lon_0=100",
    "lcc +lat_1=30 +lat_2=60 +lat_0=40 +lon_0=-100 +x_0=2e5 +units=us-ft",
    "lcc +lat_1=30 +lat_2=60 +lat_0=40 +lon_0=-100 +y_0=2e5 +units=km",
    "aea +lat_1=30 +lat_2=0 +lat_0=0 +lon_0=20",
    "aea +lat_1=-30 +lat_2=-30 +lat_0=-20 +lon_0=20",
    "merc +lon_0=110 +k=0.997",
    "merc +lon_0=179 +lat_ts=-41",
    "cea +lat_ts=30 +lon_0=20",
    "cea +k_0=0.9",
    "tmerc +lat_0=-30 +lon_0=20 +k=0.99 +x_0=1e5 +y_0=2e5",
    "tmerc +lat_0=3 +lon_0=20 +k=0.99 +units=ft",
    "tmerc +lat_0=45 +lon_0=20 +pm=paris",
    "laea +lat_0=0 +lon_0=20",
    "laea +lat_0=-90 +lon_0=20",
    "laea +lat_0=90 +lon_0=20",
    "laea +lat_0=45 +lon_0=-100",
    "aeqd +lat_0=0 +lon_0=20",
    "aeqd +lat_0=90 +lon_0=20",
    "aeqd +lat_0=-90 +lon_0=20",
    "aeqd +lat_0=53 +lon_0=24 +x_0=5837287 +y_0=2121415",
    "sinu +lon_0=20",
    "eqc +lat_ts=30 +lon_0=20",
    "moll +lon_0=20",
    "geos +h=35786023 +lon_0=-75 +sweep=x",
    "geos +h=35785831 +lon_0=9.5 +x_0=1500 +y_0=-1500",
)
ELLIPSOIDS = ("+datum=WGS84", "+R=6371200", "+a=6378273 +rf=298.279411123064", "+ellps=intl +towgs84=-87,-98,-121")


class Result(NamedTuple):
    definition: str
    encoding: str
    outcome: str
    distance_meters: float = 0
    message: str = ""


class Grid:
    """Four points of a coordinate system, and PROJ's positions for them."""

    def __init__(self, definition: str) -> None:
        self.crs = CRS(definition)
        self.meters_per_unit = self.crs.axis_info[0].unit_conversion_factor
        if self.crs.is_geographic:
            self.meters_per_unit *= self.crs.ellipsoid.semi_major_metre
        self.transformer = Transformer.from_crs(self.crs, 4326, always_xy=True)
        center, radius_meters = (1e5 / self.meters_per_unit, 0.0), 9e5
        if area := self.crs.area_of_use:
            longitude = area.west + (area.east - area.west) % 360.001 / 2
            center = self.transformer.transform(
                longitude, (area.south + area.north) / 2, direction="INVERSE", errcheck=True
            )
            radius_meters = min(5e5, (area.north - area.south) * 2e4, (area.east - area.west) % 360.001 * 1e4)
        offsets = np.array([-radius_meters, radius_meters]) / self.meters_per_unit
        self.xs, self.ys = center[0] + offsets, center[1] - offsets

    def transform_points(self, transformer: Transformer) -> Any:
        xs, ys = np.meshgrid(self.xs, self.ys)
        return np.array(transformer.transform(xs.ravel(), ys.ravel()))

    @cached_property
    def unshifted_positions(self) -> Any:
        return self.transform_points(Transformer.from_crs(self.crs, self.crs.geodetic_crs, always_xy=True))

    @cached_property
    def alternative_positions(self) -> list[Any]:
        """The positions by each published shift of the datum."""
        group = TransformerGroup(
            self.crs.geodetic_crs, 4326, always_xy=True, allow_ballpark=False, allow_superseded=True
        )
        return [transformer.transform(*self.unshifted_positions) for transformer in group.transformers]

    def classify_positions(self, actual: Any) -> tuple[str, float]:
        """Return the worst outcome of the points, and their largest distance in metres from PROJ's default result."""
        expected = self.transform_points(self.transformer)
        distances = compute_distances(actual, expected)
        is_equal = distances <= TOLERANCE_METERS
        if is_equal.all():
            return "equal", distances.max()
        has_published_shift = np.any(
            [compute_distances(actual, other) <= TOLERANCE_METERS for other in self.alternative_positions], axis=0
        )
        if not (is_equal | has_published_shift).all():
            return "wrong", distances.max()
        is_other_shift = ~is_equal & (compute_distances(expected, self.unshifted_positions) > 1e-3)
        if is_other_shift.any():
            return "other shift", distances[is_other_shift].max()
        return "unshifted in PROJ", distances.max()


def compute_distances(first: Any, second: Any) -> Any:
    """Return the distances in metres between corresponding points; infinity where one is missing."""
    return np.nan_to_num(Geod(ellps="WGS84").inv(first[0], first[1], second[0], second[1])[2], nan=np.inf)


def write_netcdf(path: Path, grid: Grid, mapping: dict[str, Any]) -> bool:
    with netCDF4.Dataset(path, "w", format="NETCDF3_CLASSIC") as target:
        target.time_coverage_start = START_TIME
        target.createVariable("crs", "i4").setncatts(mapping)
        for name, values in (("x", grid.xs), ("y", grid.ys)):
            target.createDimension(name, 2)
            axis = target.createVariable(name, "f8", (name,))
            axis.units = "m" if grid.meters_per_unit == 1 else f"{grid.meters_per_unit} metre"
            if grid.crs.is_geographic:
                axis.units = {"x": "degrees_east", "y": "degrees_north"}[name]
            axis[:] = values
        target.createVariable("value", "f4", ("y", "x")).grid_mapping = "crs"
    return True


def write_cf_attributes(path: Path, grid: Grid) -> bool:
    """Write the mapping without WKT, unless pyproj omits a scale factor that CF cannot express."""
    mapping = grid.crs.to_cf()
    del mapping["crs_wkt"]
    is_lambert = mapping.get("grid_mapping_name") == "lambert_conformal_conic"
    if "grid_mapping_name" not in mapping or (is_lambert and re.search(r"\+k_0=(?!1 )", grid.crs.to_proj4())):
        return False
    return write_netcdf(path, grid, mapping)


def write_geotiff(path: Path, grid: Grid, wkt: str, **options: str) -> bool:
    """Write a raster, and return whether GDAL could store a coordinate system in its keys."""
    width, height = np.diff(grid.xs).item(), np.diff(grid.ys).item()
    transform = Affine(width, 0, grid.xs[0] - width / 2, 0, height, grid.ys[0] - height / 2)
    with rasterio.Env(GDAL_PAM_ENABLED=False):
        with rasterio.open(path, "w", "GTiff", 2, 2, 1, wkt, transform, "uint8", **options) as target:
            target.update_tags(time_coverage_start=START_TIME)
        with rasterio.open(path) as source:
            return source.crs is not None


def format_anonymous_wkt(crs: CRS) -> str:
    """Return WKT with another name and no code, for which GDAL writes user-defined keys."""
    description = crs.to_json_dict()
    if description.pop("id", None):
        description["name"] = f"Copy of {crs.name}"
    return str(CRS.from_json_dict(description).to_wkt())


# Each function returns False if the encoding cannot express the system. ESRI's WKT has no datum shift.
ENCODINGS: dict[str, Callable[[Path, Grid], bool]] = {
    "CF attributes": write_cf_attributes,
    "CF attributes and WKT 2": lambda path, grid: write_netcdf(path, grid, grid.crs.to_cf()),
    "WKT 2": lambda path, grid: write_netcdf(path, grid, {"crs_wkt": grid.crs.to_wkt("WKT2_2015_SIMPLIFIED")}),
    "WKT 1": lambda path, grid: write_netcdf(path, grid, {"spatial_ref": grid.crs.to_wkt("WKT1_GDAL")}),
    "ESRI WKT": lambda path, grid: (
        not grid.crs.is_bound and write_netcdf(path, grid, {"esri_pe_string": grid.crs.to_wkt("WKT1_ESRI")})
    ),
    "GeoTIFF code": lambda path, grid: write_geotiff(path, grid, grid.crs.to_wkt()),
    "GeoTIFF keys": lambda path, grid: write_geotiff(path, grid, format_anonymous_wkt(grid.crs)),
    "GeoTIFF ESRI keys": lambda path, grid: (
        not grid.crs.is_bound and write_geotiff(path, grid, grid.crs.to_wkt(), geotiff_keys_flavor="ESRI_PE")
    ),
}


def compare_system(definition: str, path: Path, reader: subprocess.Popen[str]) -> Iterator[Result]:
    assert reader.stdin is not None
    assert reader.stdout is not None
    try:
        grid = Grid(definition)
    except ProjError:
        return  # PROJ does not implement the method, so there is no expected value.
    for encoding, write_file in ENCODINGS.items():
        path.unlink(missing_ok=True)
        try:
            is_encoded = write_file(path, grid)
        except (ProjError, KeyError):
            is_encoded = False
        if not is_encoded:
            yield Result(definition, encoding, "not encodable")
            continue
        print(path, file=reader.stdin, flush=True)
        line = reader.stdout.readline().strip()
        if not line:
            raise RuntimeError(f"PositionPrinter exited on {definition} as {encoding}")
        if line.startswith("[["):
            yield Result(definition, encoding, *grid.classify_positions(json.loads(line)))
        else:
            yield Result(definition, encoding, "refused", message=line)


def compare_systems(definitions: list[str], library_directory: Path) -> list[Result]:
    warnings.simplefilter("ignore")
    command = [
        str(Path(os.environ["JAVA_HOME"], "bin", "java")),
        "--enable-native-access=ALL-UNNAMED",
        "--add-modules=jdk.incubator.vector",
        "--class-path",
        f"{library_directory}/*",
        str(TEST_DIRECTORY / "java/io/kelvin/ingest/PositionPrinter.java"),
    ]
    with (
        tempfile.TemporaryDirectory() as directory,
        subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True) as reader,
    ):
        path = Path(directory, "input")
        return [result for definition in definitions for result in compare_system(definition, path, reader)]


def print_summary(results: list[Result]) -> None:
    counts = Counter((result.encoding, result.outcome) for result in results)
    print("| Encoding |", " | ".join(OUTCOMES), "|")
    for encoding in ENCODINGS:
        print(f"| {encoding} |", " | ".join(f"{counts[encoding, outcome]:,}" for outcome in OUTCOMES), "|")
    for outcome in ("other shift", "unshifted in PROJ", "wrong"):
        if distances := [result.distance_meters for result in results if result.outcome == outcome]:
            print(f"{outcome}: median {np.median(distances):.0f} m, maximum {max(distances):.0f} m")


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("definitions", nargs="*", help="EPSG:CODE or PROJ strings; default: all systems")
    parser.add_argument("--stride", type=int, default=1, help="compare only every Nth EPSG system")
    parser.add_argument("--geographic", action="store_true", help="compare the geographic systems instead")
    parser.add_argument("--processes", type=int, default=3)
    parser.add_argument("--library-directory", type=Path, default=LIBRARY_DIRECTORY, help="the JAR files to test")
    parser.add_argument("--output", type=Path, help="write every result to this file as JSON lines")
    arguments = parser.parse_args()
    kind = "GEOGRAPHIC_2D_CRS" if arguments.geographic else "PROJECTED_CRS"
    codes = sorted(get_codes("EPSG", kind), key=int)[:: arguments.stride]
    projections = () if arguments.geographic else CUSTOM_PROJECTIONS
    definitions = arguments.definitions or [
        *(f"EPSG:{code}" for code in codes),
        *(f"+proj={projection} {ellipsoid}" for projection in projections for ellipsoid in ELLIPSOIDS),
    ]
    batches = [definitions[index :: arguments.processes] for index in range(arguments.processes)]
    with ProcessPoolExecutor(arguments.processes) as executor:
        futures = [executor.submit(compare_systems, batch, arguments.library_directory.resolve()) for batch in batches]
        results = [result for future in futures for result in future.result()]
    if arguments.output:
        arguments.output.write_text("".join(json.dumps(result._asdict()) + "\n" for result in results))
    print_summary(results)
    return int(any(result.outcome == "wrong" for result in results))


if __name__ == "__main__":
    sys.exit(main())
