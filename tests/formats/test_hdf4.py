"""HDF4 and HDF-EOS2 files give the values of pyhdf, at the positions of GDAL, PROJ or the swath's geometry."""

import subprocess
from pathlib import Path
from typing import Any

import numpy as np
import pyproj
import pytest
from clusters.local import LocalCluster
from parsers.columns import Array, RefusalError, Tile, read_tile
from parsers.comparison import Report, compare_tile
from pyhdf.SD import SD, SDC

import kelvin
from formats.hdf4_files import SINUSOIDAL, Field, Structure, format_block, write_eos_file

TYPES = ("i1", "u1", "i2", "u2", "i4", "u4", "f4", "f8")
SPHERE = pyproj.Geod(a=6_371_000, f=0)
TAI93_START = 851_990_410
START_MILLIS = 1_577_836_800_000
STORED = np.arange(12, dtype="i2").reshape(3, 4) * 100


def write_grid(path: Path, attributes: dict[str, Any], projection: str = SINUSOIDAL, **inventory: str) -> Path:
    grid = Structure("grid", {"value": Field("YDim XDim", STORED, attributes)}, projection)
    return write_eos_file(path, [grid], **inventory)


def assert_equal_to_libraries(path: Path, array_count: int) -> None:
    report = Report()
    compare_tile(path, read_tile(path), 0.01, report)
    assert (report.differences, report.notes, report.array_count) == ([], [], array_count)


def measure_distances(tile: Tile, lats: Array, lons: Array) -> Array:
    return np.asarray(SPHERE.inv(tile.lon.decoded[0], tile.lat.decoded[0], lons, lats)[2])


@pytest.mark.usefixtures("gdal")
@pytest.mark.parametrize(
    "options", ["", "-t *:RLE", "-t *:GZIP_6", "-c *:7x16", "-c *:7x16 -t *:GZIP_1", "-c *:5x50 -t *:RLE"]
)
def test_every_type_and_storage_equals_pyhdf_and_gdal(tmp_path: Path, options: str) -> None:
    random = np.random.default_rng(1)
    fields = {}
    for name in TYPES:
        values = np.frombuffer(random.bytes(30 * 50 * 8), name, 30 * 50).reshape(30, 50).copy()
        values[~np.isfinite(values)] = values[20:] = 7
        fields[name] = Field("YDim XDim", values, {"_FillValue": values[0, 0]})
    path = write_eos_file(tmp_path / "plain.hdf", [Structure("grid", fields, SINUSOIDAL)])
    words = [word.replace("_", " ") for word in options.split()]
    subprocess.run(["hrepack", "-i", path, "-o", tmp_path / "packed.hdf", "-m", "1", *words], check=True)
    assert_equal_to_libraries(tmp_path / "packed.hdf", len(TYPES) + 2)


def test_appended_records_and_unwritten_datasets(tmp_path: Path) -> None:
    path = tmp_path / "track.hdf"
    columns = {"lat": np.linspace(0, 50, 5000), "lon": np.linspace(0, 9, 5000), "count": np.arange(60_536, 65_536)}
    for start in range(0, 5000, 1000):  # Appending to a dataset that another follows makes linked blocks.
        file = SD(str(path), SDC.WRITE | SDC.CREATE)
        for name, values in columns.items():
            if start == 0:
                file.create(name, SDC.UINT16 if name == "count" else SDC.FLOAT64, (0,)).dim(0).setname("record")
            file.select(name)[start : start + 1000] = values[start : start + 1000].tolist()
        if start == 0:
            file.create("unwritten", SDC.INT8, (5000,))
        file.end()
    tile = read_tile(path, "2020-01-01")
    count, unwritten = tile.variables
    assert np.array_equal(tile.lat.decoded[0], columns["lat"])
    assert np.array_equal(count.decoded[0], columns["count"])
    assert np.isnan(unwritten.decoded).all()


@pytest.mark.usefixtures("gdal")
@pytest.mark.parametrize(
    "projection",
    [
        "UpperLeftPointMtrs=(-10030000.0,50015030.5)\nLowerRightMtrs=(20000000.0,-5045000.0)\nProjection=GCTP_GEO",
        "UpperLeftPointMtrs=(300000,7000000)\nLowerRightMtrs=(400000,6900000)\nProjection=GCTP_UTM\nZoneCode=-33"
        "\nSphereCode=12",
    ],
    ids=["geographic", "utm"],
)
def test_grid_positions_equal_gdal(tmp_path: Path, projection: str) -> None:
    assert_equal_to_libraries(write_grid(tmp_path / "grid.hdf", {}, projection), 3)


@pytest.mark.parametrize(
    ("name", "parameters", "definition"),
    [
        (
            "PS",
            "6378273,-0.006694,0,0,-45000000,-70030000,0,0",
            "stere +lat_0=-90 +lat_ts=-70.5 +lon_0=-45 +a=6378273 +es=0.006694",
        ),
        ("LAMAZ", "6371228,0,0,0,0,90000000,0,0", "laea +lat_0=90 +R=6371228"),
        (
            "ALBERS",
            "6378137,6356752.3,29030000,45030000,-96000000,23000000,1000,2000",
            "aea +lat_1=29.5 +lat_2=45.5 +lon_0=-96 +lat_0=23 +x_0=1000 +y_0=2000 +a=6378137 +b=6356752.3",
        ),
    ],
    ids=["polar", "azimuthal", "conic"],
)
def test_grid_positions_equal_proj(tmp_path: Path, name: str, parameters: str, definition: str) -> None:
    corners = "UpperLeftPointMtrs=(-400000,900000)\nLowerRightMtrs=(800000,300000)"
    projection = f"{corners}\nProjection=GCTP_{name}\nProjParams=({parameters},0,0,0,0,0)\nSphereCode=-1"
    tile = read_tile(write_grid(tmp_path / "grid.hdf", {}, projection))
    xs, ys = np.meshgrid([-250e3, 50e3, 350e3, 650e3], [800e3, 600e3, 400e3])
    lons, lats = pyproj.Proj(f"+proj={definition}")(xs, ys, inverse=True)
    assert measure_distances(tile, lats, lons).max() < 0.01


@pytest.mark.parametrize(
    ("product", "scale", "offset", "expected"),
    [
        ("MOD07_L2", 0.01, -15000.0, 0.01 * (STORED + 15000.0)),
        ("MYD08_D3", 0.1, 0.5, 0.1 * (STORED - 0.5)),
        ("MOD11A1", 0.002, 0.49, STORED * 0.002 + 0.49),
        ("MYD21A1D", 1.0, -65.0, STORED - 65.0),
        ("MOD13Q1", 10000.0, 0.0, STORED / 10000),
        ("MOD09GA", 25.0, 0.0, STORED * 25.0),
        ("MOD16A2", 10000.0, 0.0, STORED * 10000.0),
        ("OTHER", 0.5, 0.0, STORED * 0.5),
    ],
    ids=lambda value: value if isinstance(value, str) else "",
)
def test_product_selects_equation(tmp_path: Path, product: str, scale: float, offset: float, expected: Array) -> None:
    path = write_grid(tmp_path / "renamed.hdf", {"scale_factor": scale, "add_offset": offset}, SHORTNAME=product)
    np.testing.assert_allclose(read_tile(path).variables[0].decoded[0], expected, rtol=1e-14)


@pytest.mark.parametrize(("scale", "offset"), [(0.002, 0.49), (0.01, -15000.0), (10000.0, 0.0)])
def test_unknown_product_with_ambiguous_equation_is_refused(tmp_path: Path, scale: float, offset: float) -> None:
    with pytest.raises(RefusalError, match=r"give --scale /grid/value=\S+ or --scale"):
        read_tile(write_grid(tmp_path / "other.hdf", {"scale_factor": scale, "add_offset": offset}))


def locate_pixels(rows: Array, columns: Array) -> tuple[Array, Array]:
    """Return latitudes and longitudes across the antimeridian, for scans of 10 km whose 10 rows span 20 km."""
    kilometers = 10 * ((rows + 0.5) // 10) + 2 * ((rows + 0.5) % 10)
    lats, lons = np.meshgrid(70 + kilometers / 111, (179.9 + columns / 38 + 180) % 360 - 180, indexing="ij")
    return lats, lons


def write_swath(path: Path, row_count: int = 30) -> Path:
    lats, lons = locate_pixels(np.arange(2, row_count, 5), np.arange(2, 15, 5))
    lats[-1, -1] = -999
    times = TAI93_START + 1.5 * (np.indices(lats.shape)[0] // 2)
    calibration = {"radiance_scales": np.float32([0.5, 2]), "radiance_offsets": np.float32([100, 10])}
    fields = {
        "Latitude": Field("along_5km across_5km", lats, {"_FillValue": -999.0}),
        "Longitude": Field("along_5km across_5km", lons),
        "Scan_Start_Time": Field(
            "along_5km across_5km", times, {"units": "seconds since 1993-1-1 00:00:00.0 0", "long_name": "TAI time"}
        ),
        "coarse": Field("along_5km across_5km", np.ones(lats.shape, "i2")),
        "EV": Field("band along_1km across_1km", np.full((2, row_count, 19), 300, "u2"), calibration),
    }
    maps = [("across_5km", "across_1km", 2, 5), ("along_5km", "along_1km", 2, 5)]
    return write_eos_file(path, [Structure("swath", fields, maps=maps)], SHORTNAME="MOD021KM")


def test_dimension_map_interpolates_within_each_scan(tmp_path: Path) -> None:
    tile = read_tile(write_swath(tmp_path / "swath.hdf"), lat_path="along_1km/Latitude")
    distances = measure_distances(tile, *locate_pixels(np.arange(30), np.arange(19)))
    is_beside_missing_sample = np.zeros((30, 19), bool)
    is_beside_missing_sample[20:, 8:] = True
    is_beside_missing_sample[22] = False
    assert np.array_equal(np.isnan(distances), is_beside_missing_sample)
    assert np.nanmax(distances) < 25
    assert np.array_equal(tile.time.decoded[0, :, 18], START_MILLIS + 1500 * (np.arange(30) // 10))
    (radiance,) = tile.variables
    assert (radiance.source, radiance.decoded[:, 0, 0].tolist()) == ("/swath/along_1km/EV_radiance", [100, 580])


def test_subset_that_cuts_a_scan_is_refused(tmp_path: Path) -> None:
    with pytest.raises(RefusalError, match="does not relate along_5km=5 to along_1km=25 in whole scans"):
        read_tile(write_swath(tmp_path / "swath.hdf", 25), lat_path="along_1km/Latitude")


def test_fractional_offset_shifts_the_map(tmp_path: Path) -> None:
    lats, lons = locate_pixels(np.arange(20), np.arange(4))
    fields = {
        "Latitude": Field("along across", lats),
        "Longitude": Field("along across", lons),
        "value": Field("along_500m across_500m", np.ones((40, 8), "i2")),
    }
    swath = Structure("swath", fields, maps=[("along", "along_500m", 0, 2), ("across", "across_500m", 0, 2)])
    attributes = {"HDFEOS_FractionalOffset_along_500m_swath": np.float32(0.5)}
    tile = read_tile(write_eos_file(tmp_path / "swath.hdf", [swath], attributes, SHORTNAME="MYD09"))
    assert measure_distances(tile, *locate_pixels((np.arange(40) - 0.5) / 2, np.arange(8) / 2)).max() < 1


def test_vdata_fields_with_a_negative_map(tmp_path: Path) -> None:
    fields = {
        "Latitude": Field("fine", np.arange(8.0)),
        "Longitude": Field("fine", np.zeros(8, "f4")),
        "Time": Field("fine", TAI93_START + np.arange(8.0)),
        "value": Field("coarse", np.int16([5, 6, 7, 8])),
    }
    path = write_eos_file(tmp_path / "track.hdf", [Structure("swath", fields, maps=[("fine", "coarse", -1, -2)])])
    tile = read_tile(path, lat_path="coarse/Latitude")
    np.testing.assert_allclose(tile.lat.decoded[0], [1, 3, 5, 7])
    assert (tile.time.decoded[0] - START_MILLIS).tolist() == [1000, 3000, 5000, 7000]
    assert tile.variables[0].decoded[0].tolist() == [5, 6, 7, 8]


def test_merged_fields_are_split(tmp_path: Path) -> None:
    fields = {name: Field("YDim XDim", STORED) for name in ("upper", "lower")}
    metadata = Structure("grid", fields, SINUSOIDAL).format_metadata(1)
    entry = format_block("OBJECT", "MergedFields_1", ['MergedFieldName="MRGFLD_upper"', 'FieldList=("upper","lower")'])
    metadata = metadata.replace("END_GROUP=MergedFields", f"{entry}\nEND_GROUP=MergedFields")
    planes = {"Field Dims": np.int32([1, 1]), "Field Offsets": np.int32([0, 1])}
    grid = Structure(
        "grid", {"MRGFLD_upper": Field("plane YDim XDim", np.stack([STORED, -STORED]), planes)}, SINUSOIDAL
    )
    attributes = {"StructMetadata.0": format_block("GROUP", "GridStructure", [metadata])}
    first, second = read_tile(write_eos_file(tmp_path / "merged.hdf", [grid], attributes)).variables
    assert np.array_equal([first.decoded[0], -second.decoded[0]], [STORED, STORED])


def test_unsupported_projection_and_compression_are_named(tmp_path: Path) -> None:
    with pytest.raises(RefusalError, match="'GCTP_ISINUS' is not supported"):
        read_tile(write_grid(tmp_path / "old.hdf", {}, SINUSOIDAL.replace("SNSOID", "ISINUS")))
    path, packed = write_grid(tmp_path / "grid.hdf", {}), tmp_path / "packed.hdf"
    subprocess.run(["hrepack", "-i", path, "-o", packed, "-m", "1", "-t", "*:HUFF 2"], check=True)
    with pytest.raises(RefusalError, match="skipping Huffman is not supported"):
        read_tile(packed)


def test_directory_of_daily_tiles(cluster: LocalCluster, client: kelvin.Client, tmp_path: Path) -> None:
    (directory := tmp_path / "tiles").mkdir()
    for day in (1, 2):
        fields = {
            "LST_Day_1km": Field("YDim XDim", STORED, {"scale_factor": 0.5, "_FillValue": np.int16(0), "units": "K"}),
            "Day_view_time": Field("YDim XDim", STORED, {"scale_factor": 0.01, "units": "hrs"}),
        }
        path = directory / f"MOD11A1.A202000{day}.h14v08.061.2020003000000.hdf"
        grids = [Structure("grid", fields, SINUSOIDAL)]
        write_eos_file(path, grids, SHORTNAME="MOD11A1", RANGEBEGINNINGDATE=f"2020-01-0{day}")
    (directory / "truncated.hdf").write_bytes(path.read_bytes()[:-100])
    lines = cluster.run_command("ingest", "temperature", directory, status=2)
    (failure,) = (line["error"]["message"] for line in lines if "error" in line)
    assert "truncated.hdf: file is truncated" in failure
    aggregates = {"total": {"op": "sum", "value": "LST_Day_1km"}, "count": {"op": "count", "value": "LST_Day_1km"}}
    result = client.query(
        {
            "dataset": "temperature",
            "bbox": [-41, 0, -30, 10],
            "grid": {"width": 1, "height": 1},
            "aggregates": aggregates,
        }
    )
    assert (result["total"].item(), result["count"].item()) == (STORED.sum(), 22)


def test_saved_layout_selects_a_resolution(cluster: LocalCluster, tmp_path: Path) -> None:
    path = write_swath(tmp_path / "swath.hdf")
    (refusal,) = cluster.run_command("inspect", path, status=2)
    assert "--lat /swath/along_1km/Latitude" in refusal["error"]["message"]
    (coarse,) = cluster.run_command("inspect", path, "--variables", "coarse")
    cluster.run_command("ingest", "radiances", path, "--lat", "/swath/along_1km/Latitude", "--save-layout")
    (fine,) = cluster.run_command("inspect", path, "--dataset", "radiances")
    assert (coarse["shape"], fine["shape"]) == ([6, 3], [30, 19])
