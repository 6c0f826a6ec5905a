"""Write the EPSG systems that Proj4J's table lacks, or places more than 2 m from PROJ's result.

Each entry is a PROJ string with the datum shift that PROJ chooses at the centre of the system's area of use. It
replaces Proj4J's only if it is right throughout that area. Requires `./kelvin build`, and pyproj without datum grids.
"""

import re
import warnings
import zipfile
from concurrent.futures import ProcessPoolExecutor
from pathlib import Path

import numpy as np
from numpy.typing import NDArray
from pyproj import CRS, Geod, Transformer
from pyproj.aoi import AreaOfInterest
from pyproj.crs import CoordinateOperation
from pyproj.database import get_codes, get_database_metadata
from pyproj.exceptions import ProjError
from pyproj.transformer import TransformerGroup

MODULE_DIRECTORY = Path(__file__).resolve().parents[3]
OUTPUT_PATH = MODULE_DIRECTORY.parent / "core/src/main/resources/io/kelvin/core/crs/epsg-supplement"
SUPPORTED_METHOD = re.compile(r"\+proj=(utm|tmerc|merc|somerc|lcc|aea|laea|aeqd|cea|sterea?) ")
NAD27_MEAN_SHIFT = "+ellps=clrk66 +towgs84=-8,160,176"
TOLERANCE_METERS = 2


def read_base_table() -> dict[str, str]:
    (archive_path,) = (MODULE_DIRECTORY.parents[1] / "build/current/lib").glob("*proj4j-epsg*.jar")
    with zipfile.ZipFile(archive_path) as archive:
        return dict(re.findall(r"(?m)^<(\d+)> (.*?) *<>", archive.read("proj4/nad/epsg").decode()))


def find_definition(code: str, base_definition: str | None) -> str | None:
    """Return the definition of `code`, or None if `base_definition` is right or no PROJ string is."""
    warnings.simplefilter("ignore")
    crs = CRS(int(code))
    area = crs.area_of_use
    assert area is not None
    has_base_shift = re.search("towgs84|datum=", base_definition or "")
    fractions = np.array([0.5, 0.05, 0.25, 0.75, 0.95] if has_base_shift else [0.5])
    longitudes, latitudes = np.meshgrid(
        (area.west + (area.east - area.west) % 360.001 * fractions + 180) % 360 - 180,
        area.south + (area.north - area.south) * fractions,
    )
    center = [longitudes[0, 0], latitudes[0, 0]]
    try:
        plain = re.sub(r" \+(no_defs|type=crs|towgs84=\S+)", "", crs.to_proj4())
        transformer = Transformer.from_crs(crs, 4326, always_xy=True)
        position = transformer.transform(longitudes, latitudes, direction="INVERSE", errcheck=True)
        expected = transformer.transform(*position, errcheck=True)
    except ProjError:
        return None

    # Proj4J lacks these names.
    axes = f"+a={crs.ellipsoid.semi_major_metre} +b={crs.ellipsoid.semi_minor_metre}" if crs.ellipsoid else ""
    plain = re.sub(r"\+ellps=(GSK2011|clrk80ign|PZ90|danish)", axes, plain)

    def compute_errors(definition: str) -> NDArray[np.float64]:
        source = definition.replace("+datum=NAD27", NAD27_MEAN_SHIFT)
        actual = Transformer.from_crs(source, 4326, always_xy=True).transform(*position)
        return np.asarray(Geod(ellps="WGS84").inv(*actual, *expected)[2])

    if not SUPPORTED_METHOD.match(plain) or (
        base_definition and compute_errors(base_definition).min() <= TOLERANCE_METERS
    ):
        return None
    group = TransformerGroup(crs.geodetic_crs, 4326, area_of_interest=AreaOfInterest(*center * 2), allow_ballpark=False)
    if group.unavailable_operations and not group.transformers:
        return None  # Only a grid shifts this datum.
    candidates = [plain]
    for operation in group.transformers:
        if shift := CoordinateOperation.from_json(operation.to_json()).towgs84:
            numbers = ",".join(f"{value:.10g}" for value in shift)
            candidates.append(plain.replace("+datum=NAD27", "+ellps=clrk66") + f" +towgs84={numbers}")
    return next((text for text in candidates if compute_errors(text).max() <= TOLERANCE_METERS), None)


def main() -> None:
    base_table = read_base_table()
    codes = sorted(get_codes("EPSG", "PROJECTED_CRS"), key=int)
    with ProcessPoolExecutor(8) as executor:
        definitions = list(executor.map(find_definition, codes, map(base_table.get, codes), chunksize=50))
    header = (
        f"# Written by {Path(__file__).name} from the EPSG Dataset {get_database_metadata('EPSG.VERSION')},\n"
        "# which IOGP owns (https://epsg.org/terms-of-use.html). These PROJ strings are derived from it.\n"
    )
    lines = [f"{code} {definition}\n" for code, definition in zip(codes, definitions, strict=True) if definition]
    OUTPUT_PATH.parent.mkdir(parents=True, exist_ok=True)
    OUTPUT_PATH.write_text(header + "".join(lines))


if __name__ == "__main__":
    main()
