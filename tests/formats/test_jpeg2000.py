"""JPEG 2000 files give the values and positions of GDAL, and Sentinel-2's bands their reflectances."""

import shutil
from pathlib import Path

import numpy as np
import pytest
import rasterio
from clusters.local import LocalCluster
from parsers.columns import Array, RefusalError, read_tile
from parsers.comparison import Report, compare_tile
from parsers.libraries import run_gdal
from sources.servers import FileServer

import kelvin

pytestmark = pytest.mark.usefixtures("gdal")

UTM_TRANSFORM = rasterio.Affine(20, 0, 499_980, 0, -20, 5_900_040)
LOSSLESS = "REVERSIBLE=YES QUALITY=100"
PRODUCT = "S2A_MSIL2A_20221005T115411_N{}_R023_T29UNU_20221005T164454.SAFE"
BAND_NAME = "T29UNU_20221005T115411_B04_20m.jp2"
NUMBERS = np.uint16([[[0, 1000, 3000], [65535, 1500, 500]]])


def create_image(band_count: int, dtype: str, bits: int, shape: tuple[int, int] = (131, 150)) -> Array:
    """Return a smooth region, noise over the whole range, and a constant region."""
    values = np.random.default_rng(1).integers(0, 2**bits, (band_count, *shape))
    values[:, :50] = np.indices(shape).sum(axis=0)[:50] % 2**bits
    values[:, 90:, 40:] = 0
    return (values - (2 ** (bits - 1) if dtype.startswith("i") else 0)).astype(dtype)


def write_jp2(path: Path, values: Array, options: str = LOSSLESS, crs: str = "EPSG:32629") -> Path:
    transform = rasterio.Affine(0.01, 0, 20, 0, -0.02, 50) if crs == "EPSG:4326" else UTM_TRANSFORM
    source = path.with_name("source.tif")
    path.parent.mkdir(parents=True, exist_ok=True)
    with rasterio.open(source, "w", "GTiff", *values.shape[::-1], crs, transform, values.dtype) as raster:
        raster.write(values)
    flags = [word for option in options.split() for word in ("-co", option)]
    run_gdal("gdal_translate", "-q", "--config", "GDAL_PAM_ENABLED", "NO", "-of", "JP2OpenJPEG", *flags, source, path)
    source.unlink()
    return path


def assert_equal_to_gdal(path: Path, band_count: int) -> None:
    report = Report()
    compare_tile(path, read_tile(path, "2020-01-01"), 0.01, report)
    assert (report.differences, report.notes, report.array_count) == ([], [], band_count + 2)


@pytest.mark.parametrize(
    ("band_count", "dtype", "bits", "options", "crs"),
    [
        (1, "u2", 15, f"{LOSSLESS} NBITS=15 GeoJP2=NO BLOCKXSIZE=64 BLOCKYSIZE=64", "EPSG:32733"),
        (1, "i2", 16, f"{LOSSLESS} GMLJP2=NO TLM=YES PLT=YES SOP=YES EPH=YES", "EPSG:3035"),
        (3, "u1", 8, f"{LOSSLESS} GeoJP2=NO YCC=YES", "EPSG:4326"),
        (4, "u1", 8, f"{LOSSLESS} ALPHA=YES TILEPARTS=RESOLUTIONS", "EPSG:32629"),
        (2, "u2", 16, "REVERSIBLE=YES QUALITY=5,10,30", "EPSG:32629"),
    ],
    ids=["sentinel-2", "signed", "colour", "alpha", "truncated-passes"],
)
def test_gdal_file_equals_gdal(tmp_path: Path, band_count: int, dtype: str, bits: int, options: str, crs: str) -> None:
    path = write_jp2(tmp_path / "image.jp2", create_image(band_count, dtype, bits), options, crs)
    assert_equal_to_gdal(path, band_count)


@pytest.mark.parametrize("order", ["LRCP", "RLCP", "RPCL", "PCRL", "CPRL"])
def test_progression_with_offsets_and_precincts_is_lossless(tmp_path: Path, order: str) -> None:
    values = create_image(3, "u2", 12)
    (source := tmp_path / "image.ppm").write_bytes(
        b"P6\n150 131\n4095\n" + values.transpose(1, 2, 0).astype(">u2").tobytes()
    )
    options = f"-p {order} -r 9,3,1 -n 4 -b 8,16 -c [32,16],[16,16],[8,8] -d 7,5 -t 61,75 -T 0,1"
    run_gdal("opj_compress", "-i", source, "-o", path := tmp_path / "image.j2k", *options.split())
    sidecar = "<PAMDataset><SRS>EPSG:4326</SRS><GeoTransform>0,0.1,0,20,0,-0.1</GeoTransform></PAMDataset>"
    path.with_name("image.j2k.aux.xml").write_text(sidecar)
    assert np.array_equal([column.decoded[0] for column in read_tile(path, "2020-01-01").variables], values)


@pytest.mark.parametrize(
    ("options", "crs", "message"),
    [
        ("QUALITY=50", "EPSG:32629", "irreversible wavelet"),
        (f"{LOSSLESS} CODEBLOCK_STYLE=BYPASS", "EPSG:32629", "code-block style 0x1"),
        (f"{LOSSLESS} GeoJP2=NO", "EPSG:3035", "axis order is unknown"),
        (f"{LOSSLESS} GeoJP2=NO GMLJP2=NO", "EPSG:32629", "no georeferencing"),
    ],
    ids=["lossy", "bypass", "axis-order", "unlocated"],
)
def test_unsupported_feature_is_named(tmp_path: Path, options: str, crs: str, message: str) -> None:
    with pytest.raises(RefusalError, match=message):
        read_tile(write_jp2(tmp_path / "image.jp2", NUMBERS, options, crs), "2020-01-01")


@pytest.mark.parametrize(("baseline", "offset"), [("0301", 0), ("0400", -0.1), ("0511", -0.1)])
def test_baseline_in_path_gives_offset(tmp_path: Path, baseline: str, offset: float) -> None:
    tile = read_tile(write_jp2(tmp_path / PRODUCT.format(baseline) / "IMG_DATA" / BAND_NAME, NUMBERS))
    np.testing.assert_allclose(tile.variables[0].decoded[0] - offset, [[np.nan, 0.1, 0.3], [np.nan, 0.15, 0.05]])
    assert tile.time.decoded.max() == np.datetime64("2022-10-05T11:54:11", "ms").astype("i8")


def test_band_from_each_source(cluster: LocalCluster, client: kelvin.Client, server: FileServer) -> None:
    product = PRODUCT.format("0400")
    path = write_jp2(server.directory / product / BAND_NAME, NUMBERS, f"{LOSSLESS} GeoJP2=NO")
    archive = shutil.make_archive(str(server.directory / "download"), "zip", server.directory, product)
    moved = shutil.copy(path, server.directory)
    (line,) = cluster.run_command("ingest", "moved", moved, status=2)
    assert "--scale 0.0001:-0.1" in line["error"]["message"]
    sources = {"url": [f"{server.url}/{product}/{BAND_NAME}"], "zip": [archive], "moved": [moved, "--scale=1e-4:-0.1"]}
    for dataset, arguments in sources.items():
        cluster.run_command("ingest", dataset, *arguments)
        query = {"dataset": dataset, "bbox": [-10, 53, -8, 54], "grid": {"width": 1, "height": 1}}
        result = client.query(query | {"aggregates": {"mean": {"op": "mean", "value": "band_1"}}})
        assert result["mean"].item() == pytest.approx(0.05)


def test_zipped_product_is_one_scene(cluster: LocalCluster, client: kelvin.Client, tmp_path: Path) -> None:
    product = tmp_path / PRODUCT.format("0400")
    files = {
        "B04_20m": NUMBERS,
        "B8A_20m": NUMBERS // 2,
        "B04_10m": NUMBERS,
        "SCL_20m": np.uint8([[[0, 4, 4], [4, 9, 4]]]),
    }
    for suffix, values in files.items():
        write_jp2(product / "IMG_DATA" / BAND_NAME.replace("B04_20m", suffix), values)
    write_jp2(product / "QI_DATA" / "MSK_CLDPRB_20m.jp2", NUMBERS)
    archive = shutil.make_archive(str(tmp_path / "product"), "zip", tmp_path, product.name)
    (line,) = cluster.run_command("ingest", "scenes", archive, "--scenes", "red,nir,scl")
    query = {"dataset": "scenes", "bbox": [-10, 53, -8, 54], "grid": {"width": 1, "height": 1}, "where": "scl == 4"}
    result = client.query(query | {"aggregates": {"total": {"op": "sum", "value": "red - nir"}}})
    assert (line["tile_id"], result["total"].item()) == ("T29UNU_20221005T115411", pytest.approx(0.225))
