"""Projected grids, compared with PROJ."""

import json
import os
import subprocess
import sys
from pathlib import Path

import numpy as np
import pyproj
import pytest
import rasterio
import xarray as xr

import kelvin
from kelvin.ingest import find_command

POLAR_EXTENT = [-9e6, -9e6, 9e6, 9e6]
WORLD_EXTENT = [-2.1e7, -1.1e7, 2.1e7, 1.1e7]
EXTENTS = {
    "EPSG:6931": POLAR_EXTENT,
    "EPSG:6932": POLAR_EXTENT,
    "EPSG:6933": [-17367530.44, -7307375.92, 17367530.44, 7307375.92],
    "EPSG:3411": [-3850000, -5350000, 3750000, 5850000],
    "EPSG:3031": POLAR_EXTENT,
    "EPSG:32760": [-3e6, -2e6, 4e6, 2.2e7],
    "EPSG:3857": [-2.1e7, -2.1e7, 2.1e7, 2.1e7],
    "EPSG:3035": [-3e6, -3e6, 1e7, 1e7],
    "EPSG:2263": WORLD_EXTENT,
    "+proj=sinu +R=6371007.181": WORLD_EXTENT,
    "+proj=sinu +lon_0=150 +x_0=5000 +units=km": [-21000, -11000, 21000, 11000],
    "+proj=stere +lat_0=-90 +lat_ts=-70 +lon_0=100": POLAR_EXTENT,
    "+proj=stere +lat_0=90 +k=0.994 +x_0=2000000": POLAR_EXTENT,
    "+proj=laea +lat_0=-30 +lon_0=180 +ellps=clrk66": [-7e6, -7e6, 7e6, 7e6],
    "+proj=cea +lat_ts=30 +lon_0=180": WORLD_EXTENT,
    "+proj=merc +lat_ts=-41 +lon_0=100": WORLD_EXTENT,
    "+proj=merc +k=0.997": WORLD_EXTENT,
    "+proj=tmerc +lat_0=49 +lon_0=-2 +k=0.9996 +y_0=-100000": POLAR_EXTENT,
    "+proj=lcc +lat_1=-18 +lat_2=-36 +lat_0=-5 +lon_0=134 +x_0=7000": WORLD_EXTENT,
    "+proj=lcc +lat_1=45 +lat_0=45 +k=0.999": WORLD_EXTENT,
    "+proj=aea +lat_1=55 +lat_2=65 +lat_0=50 +lon_0=-154": WORLD_EXTENT,
    "+proj=aea +lat_1=-18 +lat_2=-36 +lon_0=132": WORLD_EXTENT,
}
WIDTH, HEIGHT = 90, 70
TOLERANCE_METERS = 1e-3


def create_transformer(crs):
    crs = pyproj.CRS(crs)
    return pyproj.Transformer.from_crs(crs.geodetic_crs, crs, always_xy=True)


def ingest_points(client, dataset, directory, lon, lat):
    """Ingest points whose value is their index."""
    xr.Dataset(
        {"value": ("point", np.arange(lon.size, dtype="int32"))},
        coords={
            "lat": ("point", lat, {"units": "degrees_north"}),
            "lon": ("point", lon, {"units": "degrees_east"}),
            "time": np.datetime64("2026-01-01", "ns"),
        },
    ).to_netcdf(directory / "points.nc")
    client.ingest(dataset, directory / "points.nc")


def get_edges(crs):
    x_min, y_min, x_max, y_max = EXTENTS[crs]
    return np.linspace(x_min, x_max, WIDTH + 1), np.linspace(y_min, y_max, HEIGHT + 1)


@pytest.fixture(scope="module")
def client(cluster_directory):
    return kelvin.connect(cluster_directory)


@pytest.fixture(scope="module")
def points(client, tmp_path_factory):
    """Longitudes and latitudes all over the globe, and a millimetre from cell corners of each grid."""
    random = np.random.default_rng(1)
    parts = [[random.uniform(-180, 360, 100_000), random.uniform(-90, 90, 100_000)]]
    for crs in EXTENTS:
        transformer = create_transformer(crs)
        tolerance = TOLERANCE_METERS / pyproj.CRS(crs).axis_info[0].unit_conversion_factor
        target = np.array([random.choice(edges, 3000) for edges in get_edges(crs)])
        target += random.choice([-tolerance, tolerance], target.shape)
        # Some of PROJ's inverses err by a millimetre, which one correction removes.
        first_position = transformer.transform(*transformer.transform(*target, direction="INVERSE"))
        degrees = np.array(transformer.transform(*(2 * target - first_position), direction="INVERSE"))
        is_on_map = np.hypot(*(transformer.transform(*degrees) - target)) < tolerance / 10
        assert is_on_map.sum() > 300
        parts.append(degrees[:, is_on_map])
    lon, lat = np.concatenate(parts, axis=1)
    # A point near a corner of one grid can be even nearer to an edge of another, such as the equator.
    for crs in EXTENTS:
        tolerance = TOLERANCE_METERS / pyproj.CRS(crs).axis_info[0].unit_conversion_factor
        is_clear = np.ones(lon.size, bool)
        for values, edges in zip(create_transformer(crs).transform(lon, lat), get_edges(crs), strict=True):
            is_clear &= edges.searchsorted(values - tolerance / 2) == edges.searchsorted(values + tolerance / 2)
        lon, lat = lon[is_clear], lat[is_clear]
    ingest_points(client, "projected", tmp_path_factory.mktemp("points"), lon, lat)
    return lon, lat


def create_query(crs):
    return {
        "dataset": "projected",
        "grid": {"crs": crs, "extent": EXTENTS[crs], "width": WIDTH, "height": HEIGHT},
        "aggregates": {"total": {"op": "sum", "value": "value"}},
    }


def compute_totals(crs, points, is_selected=True):
    x, y = create_transformer(crs).transform(*points)
    if crs.startswith("+proj=tmerc"):
        # PROJ's series diverges near the map's two singularities, and can give a position within the grid.
        lon, lat = points
        x[abs(np.cos(np.radians(lat)) * np.sin(np.radians(lon + 2))) > 0.99] = np.inf
    return np.histogram2d(y, x, get_edges(crs)[::-1], weights=np.arange(x.size) * is_selected)[0]


def assert_same_system(actual, expected):
    lon, lat = np.meshgrid([-160, -20, 30, 170], [-60, -35, 40, 70])
    positions = [create_transformer(crs).transform(lon, lat) for crs in (actual, expected)]
    np.testing.assert_allclose(*positions, rtol=1e-10, atol=1e-4)


@pytest.mark.parametrize("crs", EXTENTS)
def test_cells_and_metadata_agree_with_proj(client, points, crs):
    result = client.query(create_query(crs))
    assert result.total.dims == ("y", "x")
    assert result.total.cell_methods.startswith("time: y: x: sum")
    np.testing.assert_array_equal(result.total, compute_totals(crs, points))
    for centers, edges in zip((result.x, result.y), get_edges(crs), strict=True):
        np.testing.assert_allclose(centers, (edges[1:] + edges[:-1]) / 2, atol=1e-6)
    attributes = dict(result[result.total.grid_mapping].attrs)
    assert_same_system(attributes.pop("crs_wkt"), crs)
    # CF gives a cone no scale factor, and pyproj assumes metres.
    if result.x.units == "m" and crs != "+proj=lcc +lat_1=45 +lat_0=45 +k=0.999":
        assert_same_system(pyproj.CRS.from_cf(attributes), crs)


@pytest.mark.parametrize("crs", ["EPSG:6931", *(crs for crs in EXTENTS if crs.startswith("+"))])
def test_geotiff_is_georeferenced(cluster_directory, points, tmp_path, crs):
    flags = ["--crs", crs, "--extent", ",".join(map(str, EXTENTS[crs])), "--size", f"{WIDTH}x{HEIGHT}"]
    flags += ["--dataset", "projected", "--aggregate", "sum:value", "--output", tmp_path / "map.tif"]
    subprocess.run([find_command(), "query", "--cluster", cluster_directory, *flags], check=True)
    with rasterio.open(tmp_path / "map.tif") as image:
        assert_same_system(image.crs.to_wkt(version="WKT2_2019"), crs)
        np.testing.assert_allclose(image.bounds, EXTENTS[crs])
        np.testing.assert_array_equal(image.read(1)[::-1], compute_totals(crs, points))


@pytest.mark.parametrize(
    ("crs", "extension"),
    [("EPSG:3411", "nc"), ("EPSG:3857", "nc"), ("EPSG:2263", "nc"), ("+proj=sinu +R=6371007.181", "tif")],
)
def test_exported_file_can_be_ingested(cluster_directory, client, points, tmp_path, crs, extension):
    path = tmp_path / f"map.{extension}"
    run_query_command(cluster_directory, create_query(crs), path).check_returncode()
    client.ingest("exported", path, time="2026-01-01T00:00:00Z", replace=True)
    aggregates = {"total": {"op": "max", "value": "total" if extension == "nc" else "band_1"}}
    actual = client.query(create_query(crs) | {"dataset": "exported", "aggregates": aggregates}).total.values
    is_on_map = ~np.isnan(actual)
    assert is_on_map.mean() > 0.5
    # Mercator's outermost columns lie beyond 180 degrees, and wrap around.
    is_on_map[:, :4] = is_on_map[:, -4:] = False
    np.testing.assert_array_equal(actual[is_on_map], compute_totals(crs, points)[is_on_map])


@pytest.mark.parametrize("strategy", ["replicated", "partitioned", "hybrid"])
def test_grid_of_many_slices(client, points, strategy):
    grid = {"crs": 6931, "extent": POLAR_EXTENT, "resolution": 9000}
    result = client.query(create_query("EPSG:6931") | {"grid": grid, "strategy": strategy, "where": "value < 1e5"})
    x, y = create_transformer(6931).transform(*np.array(points)[:, :100_000])
    expected = np.histogram2d(y, x, np.linspace(-9e6, 9e6, 2001), weights=np.arange(x.size))[0]
    np.testing.assert_array_equal(result.total, expected)


@pytest.mark.parametrize(("west", "east"), [(-30, 100), (170, -100), (100, 300), (190, 360), (0, 360), (-180, 180)])
def test_bbox_selects_readings(client, points, west, east):
    lon, lat = points
    result = client.query(create_query("EPSG:6931") | {"bbox": [west, 40, east, 80], "where": "value >= 500"})
    is_selected = ((lon - west) % 360 < ((east - west) % 360 or 360)) & (lat >= 40) & (lat < 80)
    is_selected[:500] = False
    np.testing.assert_array_equal(result.total, compute_totals("EPSG:6931", points, is_selected))


def run_query_command(cluster_directory, query, path):
    command = [find_command(), "query", "--cluster", cluster_directory, "-", "--output", path]
    return subprocess.run(command, input=json.dumps(query), text=True, capture_output=True, timeout=60)


@pytest.mark.parametrize(
    ("crs", "width", "height"),
    [
        ("EPSG:3411", WIDTH, HEIGHT),
        ("EPSG:32760", WIDTH, HEIGHT),
        ("EPSG:6933", WIDTH, HEIGHT),
        ("+proj=sinu +lon_0=150 +x_0=5000 +units=km", WIDTH, HEIGHT),
        ("EPSG:2263", WIDTH, HEIGHT),
        ("EPSG:6931", 1, HEIGHT),
        ("EPSG:6931", WIDTH, 1),
        ("EPSG:6931", 1, 1),
    ],
)
def test_gdal_and_xarray_read_every_output(cluster_directory, client, points, tmp_path, crs, width, height):
    query = create_query(crs)
    query["grid"] |= {"width": width, "height": height}
    expected = compute_totals(crs, points).reshape(height, HEIGHT // height, width, -1).sum(axis=(1, 3))
    for extension in ("zarr", "nc", "tif", "png"):
        run_query_command(cluster_directory, query, tmp_path / f"map.{extension}").check_returncode()
    assert (tmp_path / "map.png").read_bytes().startswith(b"\x89PNG")
    for extension, engine in (("zarr", "zarr"), ("nc", "netcdf4")):
        with xr.open_dataset(tmp_path / f"map.{extension}", engine=engine) as result:
            np.testing.assert_array_equal(result.total.transpose("y", "x"), expected)
            assert_same_system(result.crs.crs_wkt, crs)
    remote_query = client.submit(query)
    remote_query.wait()
    # ExternalToolsTest opens the NetCDF file with GDAL, whose driver rasterio lacks here.
    sources = [
        f'ZARR:"{tmp_path}/map.zarr":/total',
        tmp_path / "map.tif",
        f"{client.get_cluster_status()['endpoints'][0]}/v1/queries/{remote_query.id}/arrays/total.tif",
    ]
    header = f"Authorization: Bearer {(cluster_directory / 'token').read_text()}"
    for source in sources:
        with rasterio.Env(GDAL_HTTP_HEADERS=header), rasterio.open(source) as image:
            assert_same_system(image.crs.to_wkt(version="WKT2_2019"), crs)
            left, bottom, right, top = image.bounds
            bounds = [left, min(bottom, top), right, max(bottom, top)]
            np.testing.assert_allclose(bounds, EXTENTS[crs], err_msg=str(source))
            np.testing.assert_array_equal(image.read(1)[:: -1 if top > bottom else 1], expected, str(source))


@pytest.mark.parametrize("first_lon", [-180, 0])
def test_global_grid_has_every_meridian_in_its_column(client, tmp_path, first_lon):
    """Each reading is on a column's edge, and the first and last meridians are the same."""
    lon = first_lon + np.arange(1441) / 4
    ingest_points(client, f"meridians{first_lon}", tmp_path, lon, np.full(lon.size, 10.0))
    x_max, y_max = 17367530.4451615, 7314540.8306386
    grid = {"crs": 6933, "extent": [-x_max, -y_max, x_max, y_max], "width": 1440, "height": 1}
    result = client.query({"dataset": f"meridians{first_lon}", "grid": grid, "aggregates": {"n": {"op": "count"}}})
    np.testing.assert_array_equal(result.n[0], np.bincount(((lon + 180) % 360 * 4).astype(int)))


def test_mask_time_steps_and_histogram(cluster_directory, client, points, tmp_path):
    lon, lat = points
    query = create_query("EPSG:6931") | {
        "time": ["2025-12-31T00:00:00Z", "2026-01-02T00:00:00Z"],
        "mask": {"type": "Polygon", "coordinates": [[[10, 40], [100, 40], [100, 80], [10, 80], [10, 40]]]},
    }
    query["grid"]["time_step"] = "P1D"
    query["aggregates"]["spread"] = {"op": "histogram", "value": "lat", "range": [40, 80], "bins": 2}
    result = client.query(query)
    assert result.spread.dims == ("time", "y", "x", "spread_bin")
    is_selected = (lon > 10) & (lon < 100) & (lat > 40) & (lat < 80)
    np.testing.assert_array_equal(
        result.total, [np.zeros((HEIGHT, WIDTH)), compute_totals("EPSG:6931", points, is_selected)]
    )
    assert (
        result.spread.sum(["time", "y", "x"]).values.tolist()
        == np.histogram(lat[is_selected], [40, 60, 80])[0].tolist()
    )
    run_query_command(cluster_directory, query, tmp_path / "map.nc").check_returncode()
    with xr.open_dataset(tmp_path / "map.nc") as exported:
        np.testing.assert_array_equal(exported.spread, result.spread)


@pytest.mark.parametrize(
    ("members", "exit_status", "expected_text"),
    [
        ({"crs": "EPSG:4326"}, 2, "is not projected"),
        ({"crs": "EPSG:27700"}, 2, "shifted from WGS 84"),
        ({"crs": "+proj=robin"}, 2, "robin"),
        ({"crs": "ESRI:54009"}, 2, "expected an EPSG code"),
        ({"resolution": 7000}, 2, "the nearest extent"),
        ({"resolution": 0.25}, 3, "width at grid.resolution 0.25"),
        ({"resolution": 10}, 3, "the limit"),
    ],
)
def test_invalid_grid_is_refused(cluster_directory, points, tmp_path, members, exit_status, expected_text):
    grid = {"crs": "EPSG:6931", "extent": POLAR_EXTENT, "resolution": 25_000} | members
    process = run_query_command(cluster_directory, create_query("EPSG:6931") | {"grid": grid}, tmp_path / "map.zarr")
    assert (process.returncode, list(tmp_path.iterdir())) == (exit_status, []), process.stderr
    assert expected_text in process.stderr


def test_sea_ice_example(cluster_directory, tmp_path):
    project = Path(__file__).parents[1]
    command = [sys.executable, project / "examples" / "sea_ice.py", cluster_directory, tmp_path / "ice.png"]
    output = subprocess.check_output(command, env=os.environ | {"PYTHONPATH": str(project / "src")}, text=True)
    # The area north of the latitude at which the example's concentration is 15%.
    lon = np.radians(np.arange(360))
    edge_lat = 73 + 5 * np.cos(lon - np.radians(20)) + 2 * np.sin(3 * lon) + np.sin(7 * lon) + 2 * np.arctanh(-33 / 48)
    area, _ = pyproj.Geod(ellps="WGS84").polygon_area_perimeter(np.degrees(lon), edge_lat)
    assert float(output.split("extent: ")[1].split()[0]) == pytest.approx(area / 1e12, abs=0.15)
    assert (tmp_path / "ice.png").read_bytes().startswith(b"\x89PNG")
