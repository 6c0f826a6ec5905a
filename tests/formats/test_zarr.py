"""Zarr stores of both versions give the values of zarr-python and xarray, from any source."""

import json
import shutil
from pathlib import Path
from typing import Any

import numcodecs
import numpy as np
import pytest
import rasterio.shutil
import xarray as xr
import zarr
from clusters.local import LocalCluster
from parsers.columns import Array, RefusalError, read_tile
from sources.servers import ACCESS_KEY, SECRET_KEY, FileServer, run_s3_server
from zarr import codecs

import kelvin

pytestmark = pytest.mark.filterwarnings("ignore::UserWarning")

TYPES = ("i1", "u1", "i2", "u2", "i4", "u4", "i8", "u8", "f4", "f8", "?")
SHAPE = (3, 70, 90)
BLOSC_VARIANTS = [
    {"cname": name, "shuffle": shuffle, "blocksize": block_bytes}
    for name in ("blosclz", "lz4", "lz4hc", "zlib", "zstd")
    for shuffle in (0, 1, 2)
    for block_bytes in (0, 1000)
]
VERSION_2_ENCODINGS: list[dict[str, Any]] = [
    *({"compressors": numcodecs.Blosc(**variant)} for variant in BLOSC_VARIANTS),
    *({"compressors": codec} for codec in (None, numcodecs.Zlib(), numcodecs.GZip(), numcodecs.LZ4())),
    {"compressors": numcodecs.Blosc(clevel=0)},
    {"compressors": numcodecs.Zstd(), "filters": numcodecs.Shuffle(1), "order": "F"},
    {"filters": numcodecs.Shuffle(2), "chunk_key_encoding": {"name": "v2", "separator": "/"}},
]
VERSION_3_ENCODINGS: list[dict[str, Any]] = [
    {},
    {"compressors": None, "serializer": codecs.BytesCodec(endian="big")},
    {"compressors": [codecs.GzipCodec(), codecs.Crc32cCodec()], "filters": codecs.TransposeCodec(order=(1, 2, 0))},
    {"compressors": codecs.BloscCodec(shuffle="bitshuffle"), "chunk_key_encoding": {"name": "v2", "separator": "."}},
    {"chunks": (1, 16, 20), "shards": (2, 32, 80), "chunk_key_encoding": {"name": "default", "separator": "."}},
    {"chunks": (1, 16, 20), "shards": {"shape": (3, 48, 40), "index_location": "start"}},
]
WORLD = {"bbox": [-180, -90, 180, 90], "grid": {"width": 1, "height": 1}}


def create_dataset(shape: tuple[int, int, int] = SHAPE, first_day: int = 0) -> xr.Dataset:
    """Return a grid whose `value` is the number of its day plus 1."""
    days = first_day + np.arange(shape[0])
    return xr.Dataset(
        {"value": (("time", "lat", "lon"), np.broadcast_to(days[:, None, None] + 1, shape).astype("u1"))},
        {
            "time": (np.datetime64("2020-01-01") + days).astype("M8[ns]"),
            "lat": np.linspace(0, 40, shape[1]),
            "lon": np.linspace(0, 50, shape[2]),
        },
    )


def create_values(dtype: np.dtype[Any], seed: int) -> Array:
    """Return runs, repeats at near and far distances, noise, and a region of whole chunks of 7."""
    random = np.random.default_rng(seed)
    words = random.integers(0, 120, (12, 35))[random.integers(0, 12, np.prod(SHAPE) // 35)]
    values = words.reshape(SHAPE).astype(dtype)
    values[0, :20] = (random.random((20, SHAPE[2])) * (1 if dtype.kind == "b" else 2**dtype.itemsize * 60)).astype(
        dtype
    )
    values[1, 30:] = values[2] = 7
    return values


def sum_values(client: kelvin.Client, dataset: str) -> float:
    query = {"dataset": dataset, **WORLD, "aggregates": {"total": {"op": "sum", "value": "value"}}}
    return float(client.query(query)["total"].item())


@pytest.mark.parametrize(("version", "encodings"), [(2, VERSION_2_ENCODINGS), (3, VERSION_3_ENCODINGS)], ids=["2", "3"])
def test_every_type_and_codec_equals_zarr(tmp_path: Path, version: Any, encodings: list[dict[str, Any]]) -> None:
    path = tmp_path / "codecs.zarr"
    create_dataset().drop_vars("value").to_zarr(path, zarr_format=version, consolidated=False)
    group, names = zarr.open_group(path), ["time", "lat", "lon"]
    declarations: dict[str, Any] = {"dimension_names": names, "fill_value": 7}
    if version == 2:
        declarations = {"attributes": {"_ARRAY_DIMENSIONS": names}, "fill_value": None}
    for index, encoding in enumerate(encodings):
        for name in TYPES:
            dtype = np.dtype(name).newbyteorder(">" if version == 2 and index % 2 else "=")
            options = {"chunks": (2, 40, 64)} | declarations | encoding
            array = group.create_array(f"{dtype.name}_{index}", shape=SHAPE, dtype=dtype, **options)
            array[:] = create_values(dtype, index)
    tile = read_tile(path)
    assert len(tile.variables) == len(encodings) * len(TYPES)
    for column in tile.variables:
        assert np.array_equal(column.decoded[0], group[column.source][:]), column.source


@pytest.mark.parametrize("version", [2, 3])
def test_packing_fill_values_and_absent_chunks_equal_xarray(tmp_path: Path, version: Any) -> None:
    dataset = create_dataset()
    values = create_values(np.dtype("f8"), 0)
    values[1, :40] = np.nan
    values[2] = 0
    encodings: dict[str, dict[str, Any]] = {
        "packed": {"dtype": "i2", "scale_factor": 0.5, "add_offset": 10, "_FillValue": -999},
        "float": {"dtype": "f4", "_FillValue": -9999.9},
        "zero": {"dtype": "u2", "_FillValue": 0},
        "missing": {"dtype": "f4", "missing_value": 1e20, "_FillValue": None},
        "plain": {},
    }
    for name, encoding in encodings.items():
        dataset[name] = xr.Variable(dataset["value"].dims, values, {"note": np.nan}, encoding | {"chunks": (1, 40, 90)})
    dataset["count"] = dataset["value"].astype("u2") * 0 + np.uint16([0, 65535, 3])[:, None, None]
    dataset["label"] = ("time", ["a", "b", "c"])
    dataset.to_zarr(path := tmp_path / "packed.zarr", zarr_format=version)
    tile, expected = read_tile(path), xr.open_zarr(path)
    assert {column.source[1:] for column in tile.variables} == {*encodings, "value", "count"}
    for column in tile.variables:
        np.testing.assert_array_equal(column.decoded[0], expected[column.source[1:]], column.source)
    assert np.array_equal(tile.time.decoded[0, :, 0, 0], expected["time"].values.astype("M8[ms]").astype("i8"))


def test_numpy_times_and_default_fill_value_of_axes(tmp_path: Path) -> None:
    group = zarr.open_group(path := tmp_path / "plain.zarr", zarr_format=2).create_group("grid")
    arrays = {"time": np.array(["2020-01-01"], "M8[s]"), "lat": np.array([0.0, 1]), "lon": np.array([-1.0, 0])}
    for name, values in (arrays | {"value": np.int16([[[1, 2], [0, 4]]])}).items():
        group.create_array(name, data=values, attributes={"_ARRAY_DIMENSIONS": [name] if name in arrays else [*arrays]})
    tile = read_tile(path)
    assert (tile.lat.decoded.ravel().tolist(), tile.time.decoded.max()) == ([0, 0, 1, 1], 1_577_836_800_000)
    np.testing.assert_array_equal(tile.variables[0].decoded.ravel(), [1, 2, np.nan, 4])


@pytest.mark.parametrize(
    ("version", "key", "length", "message"),
    [
        (2, "value/0.0.0", -1, "chunk value/0.0.0: file is corrupt"),
        (2, "value/0.0.0", 0, "chunk value/0.0.0 cannot be decoded"),
        (3, "value/c/0/0/0", -1, "chunk value/c/0/0/0: file is corrupt"),
        (3, "value/zarr.json", -9, "value: value/zarr.json: "),
        (2, "value/.zarray", None, "value has no metadata"),
    ],
)
def test_damaged_object_is_named(tmp_path: Path, version: Any, key: str, length: int | None, message: str) -> None:
    encoding = {"chunks": SHAPE} | ({"shards": SHAPE} if version == 3 else {})
    create_dataset().to_zarr(path := tmp_path / "damaged.zarr", zarr_format=version, encoding={"value": encoding})
    content = (path / key).read_bytes()
    (path / key).unlink()
    if length is not None:
        (path / key).write_bytes(content[:length])
    with pytest.raises(RefusalError, match=message):
        read_tile(path)


@pytest.mark.parametrize("crs", ["EPSG:32629", "EPSG:4326"])
def test_gdal_store_equals_its_geotiff(tmp_path: Path, crs: str) -> None:
    source, values = tmp_path / "image.tif", np.arange(12, dtype="u2").reshape(1, 3, 4)
    with rasterio.open(source, "w", "GTiff", 4, 3, 1, crs, rasterio.Affine(2, 0, 10, 0, -3, 60), "uint16", 5) as raster:
        raster.write(values)
    rasterio.shutil.copy(source, path := tmp_path / "image.zarr", driver="Zarr")
    tile, expected = read_tile(path, "2020-01-01"), read_tile(source, "2020-01-01")
    (band,) = (column for column in tile.variables if column.source == "/image")
    for own, other in zip([tile.lat, tile.lon, band], [expected.lat, expected.lon, *expected.variables], strict=True):
        np.testing.assert_allclose(own.decoded, other.decoded, rtol=0, atol=1e-9)


def test_unsupported_codec_is_named(tmp_path: Path) -> None:
    encoding = {"value": {"filters": [numcodecs.Delta("u1")]}}
    create_dataset().to_zarr(path := tmp_path / "delta.zarr", zarr_format=2, encoding=encoding)
    with pytest.raises(RefusalError, match=r"variable /value .*the codec 'delta' is not supported"):
        read_tile(path)


def test_appended_store_is_read_by_slices(cluster: LocalCluster, client: kelvin.Client, tmp_path: Path) -> None:
    path, step_length = tmp_path / "stores" / "daily.zarr", 1024 * 1024
    encoding = {"value": {"chunks": (2, 512, 1024)}, "time": {"chunks": (1000,)}}
    create_dataset((6, 1024, 1024)).to_zarr(path, encoding=encoding)
    lines = cluster.run_command("ingest", "daily", path.parent)
    assert sorted(line["tile_id"] for line in lines) == ["daily.zarr", "daily.zarr/time=4"]
    create_dataset((3, 1024, 1024), 6).to_zarr(path, append_dim="time")
    lines = cluster.run_command("ingest", "daily", path, "--skip-unchanged", "--replace")
    skipped = {line["tile_id"]: line.get("skipped", False) for line in lines}
    assert skipped == {"daily.zarr": True, "daily.zarr/time=4": False, "daily.zarr/time=8": False}
    assert sum_values(client, "daily") == 45 * step_length

    zarr.open_array(path / "value")[0] = 2
    client.ingest("daily", path, skip_unchanged=True, replace=True)
    assert sum_values(client, "daily") == 46 * step_length
    (path / "lat" / "zarr.json").write_text("{")
    for shard in ("0/2", "1/2"):
        cluster.run_command("ingest", "daily", path, "--shard", shard, status=2)


@pytest.mark.parametrize("version", [2, 3])
def test_http_store(cluster: LocalCluster, client: kelvin.Client, server: FileServer, version: Any) -> None:
    dataset, name = create_dataset(), f"http{version}"
    dataset["value"][1] = 0
    dataset.to_zarr(server.directory / "a b.zarr", zarr_format=version, encoding={"value": {"chunks": (1, 70, 90)}})
    chunk = "/a b.zarr/value/" + ("0.0.0" if version == 2 else "c/0/0/0")
    server.faults[chunk] = [403, 403]
    (line,) = cluster.run_command("ingest", name, f"{server.url}/a b.zarr/?token=s3cret", status=2)
    assert "403" in line["error"]["message"]
    assert "s3cret" not in json.dumps(line)
    server.faults[chunk] = [503, "truncate", "truncate"]
    (line,) = cluster.run_command("ingest", name, f"{server.url}/a b.zarr")
    assert (line["tile_id"], sum_values(client, name)) == ("a b.zarr", dataset["value"].sum())

    dataset.to_zarr(server.directory / "unlisted", zarr_format=version, consolidated=False)
    (line,) = cluster.run_command("ingest", name, f"{server.url}/unlisted/zarr.json", status=2)
    assert "zarr.consolidate_metadata" in line["error"]["message"]


def test_s3_prefix_of_stores(client: kelvin.Client, tmp_path: Path, monkeypatch: pytest.MonkeyPatch) -> None:
    root = tmp_path / "objects"
    for version in (2, 3):
        dataset = create_dataset(first_day=3 * (version - 2))
        dataset.to_zarr(root / f"archive/stores/v{version}.zarr", zarr_format=version, consolidated=False)
    files = {str(path.relative_to(root)): path.read_bytes() for path in root.rglob("*") if path.is_file()}
    with run_s3_server(tmp_path / "s3", files) as url:
        for name, value in {"ENDPOINT_URL": url, "ACCESS_KEY_ID": ACCESS_KEY, "SECRET_ACCESS_KEY": SECRET_KEY}.items():
            monkeypatch.setenv(f"AWS_{name}", value)
        assert len(client.ingest("s3", "s3://archive/stores")) == 2
        assert len(client.ingest("s3", "s3://archive/stores/v2.zarr/", skip_unchanged=True)) == 1
    assert sum_values(client, "s3") == 21 * SHAPE[1] * SHAPE[2]


def test_stores_in_archives(cluster: LocalCluster, client: kelvin.Client, tmp_path: Path) -> None:
    (directory := tmp_path / "archives").mkdir()
    with zarr.storage.ZipStore(directory / "first.zarr.zip", mode="w") as store:
        create_dataset().to_zarr(store)
    create_dataset(first_day=3).to_zarr(tmp_path / "second.zarr", zarr_format=2)
    shutil.make_archive(str(directory / "download"), "gztar", tmp_path, "second.zarr")
    lines = cluster.run_command("ingest", "archives", directory)
    assert sorted(line["tile_id"] for line in lines) == ["first.zarr", "second.zarr"]
    assert sum_values(client, "archives") == 21 * SHAPE[1] * SHAPE[2]


def test_query_result_can_be_ingested(cluster: LocalCluster, client: kelvin.Client, tmp_path: Path) -> None:
    create_dataset().to_zarr(path := tmp_path / "input.zarr")
    client.ingest("input", path)
    flags = ["--bbox", "-10,-10,60,50", "--resolution", "0.25", "--aggregate", "value=sum:value"]
    cluster.run_command("query", "--dataset", "input", *flags, "--output", output := tmp_path / "output.zarr")
    client.ingest("output", output, time="2020-01-01")
    assert sum_values(client, "output") == 6 * SHAPE[1] * SHAPE[2]
