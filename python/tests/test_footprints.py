"""Queries with footprints, against overlaps that Shapely and PROJ compute."""

import subprocess
import sys
from collections.abc import Callable, Sequence
from pathlib import Path
from typing import Any

import numpy as np
import pyproj
import pytest
import shapely
import xarray as xr
from clusters.local import LocalCluster

import kelvin
from kelvin.command import find_command

QueryRunner = Callable[..., xr.Dataset]
FileIngester = Callable[..., QueryRunner]

REAL_FILES = Path(__file__).parents[3] / "shared/real-files"
GLOBE = [-180, -90, 180, 90]
SPHERE = "+proj=longlat +R=6371000"
AGGREGATES = {
    "coverage": {"op": "coverage", "value": "value"},
    "total": {"op": "sum", "value": "value"},
    "average": {"op": "mean", "value": "value"},
    "largest": {"op": "max", "value": "value"},
    "readings": {"op": "count", "value": "value"},
}
CENTRE_AGGREGATES = {name: aggregate for name, aggregate in AGGREGATES.items() if name != "coverage"}


@pytest.fixture(scope="module")
def client(cluster_directory: Path) -> kelvin.Client:
    return kelvin.connect(cluster_directory)


@pytest.fixture
def ingest_file(client: kelvin.Client, tmp_path: Path) -> FileIngester:
    """A function that adds a file to the test's dataset, and returns a function that queries the dataset."""

    def run_query(bbox: Any, grid: Any, **keys: Any) -> xr.Dataset:
        grid = grid if isinstance(grid, dict) else {"resolution": grid}
        query = {"dataset": tmp_path.name, "bbox": bbox, "grid": grid, "footprints": True, "aggregates": AGGREGATES}
        return client.query(query | keys)

    def ingest(file: xr.Dataset, name: str = "tile.nc", **options: Any) -> QueryRunner:
        file.assign_coords(time=np.datetime64("2026-01-01", "ns")).to_netcdf(tmp_path / name)
        client.ingest(tmp_path.name, tmp_path / name, **{"footprints": True} | options)
        return run_query

    return ingest


def create_swath(
    center: tuple[float, float], pixel_metres: float, shape: tuple[int, int], corner_order: Sequence[int] = (0, 1, 2, 3)
) -> xr.Dataset:
    """Return a rotated swath around the position `center`, with corners."""
    plane = pyproj.Proj(proj="gnom", lon_0=center[0], lat_0=center[1], R=6371000)

    def locate(row: Any, column: Any) -> Any:
        position = pixel_metres * ((column - shape[1] / 2.1) + 1.3j * (row - shape[0] / 2.1)) * np.exp(0.4j)
        return np.float32(plane(position.real, position.imag, inverse=True))

    row, column = np.indices(shape)
    lon, lat = locate(row, column)
    row_offsets, column_offsets = np.array([[-0.5, -0.5, 0.5, 0.5], [-0.5, 0.5, 0.5, -0.5]])[:, corner_order]
    corner_lon, corner_lat = locate(row[..., None] + row_offsets, column[..., None] + column_offsets)
    return xr.Dataset(
        {
            "lat": (("y", "x"), lat, {"bounds": "lat_corners"}),
            "lon": (("y", "x"), lon, {"bounds": "lon_corners"}),
            "lat_corners": (("y", "x", "corner"), corner_lat),
            "lon_corners": (("y", "x", "corner"), corner_lon),
            "value": (("y", "x"), np.random.default_rng(1).uniform(1, 2, shape)),
        }
    )


def create_grid(lat: Any, lon: Any) -> xr.Dataset:
    values = np.random.default_rng(2).uniform(1, 2, (len(lat), len(lon))).astype("float32")
    values[values > 1.9] = np.nan
    return xr.Dataset({"value": (("lat", "lon"), values)}, coords={"lat": np.float32(lat), "lon": np.float32(lon)})


def create_cells(x_edges: Any, y_edges: Any) -> Any:
    return shapely.box(x_edges[:-1], y_edges[:-1, None], x_edges[1:], y_edges[1:, None])


def transform_shapes(shapes: Any, source: Any, target: Any) -> Any:
    transformer = pyproj.Transformer.from_crs(source, target, always_xy=True)
    return shapely.transform(shapes, lambda points: np.transpose(transformer.transform(*points.T)))


def assert_matches_shapely(
    result: xr.Dataset, file: xr.Dataset, cells: Any, source: Any, plane: str, tolerance: float
) -> None:
    """Compare `result` with the overlaps of the file's footprints and `cells`, which are in the system `plane`."""
    is_present = file.value.notnull().values
    values = file.value.values[is_present]
    corners = np.stack([file.lon_corners.values[is_present], file.lat_corners.values[is_present]], axis=-1)
    footprints = transform_shapes(shapely.polygons(corners), source, plane)
    cells = cells.ravel()
    reading, cell = shapely.STRtree(cells).query(footprints, predicate="intersects")
    overlaps = shapely.area(shapely.intersection(footprints[reading], cells[cell]))

    def assert_sums(actual: Any, terms: Any) -> None:
        expected = np.bincount(cell, terms, cells.size)
        np.testing.assert_allclose(actual.values.ravel(), expected, rtol=0, atol=tolerance * expected.max())

    cell_fractions = overlaps / shapely.area(cells[cell])
    assert_sums(result.coverage, cell_fractions)
    assert_sums(result.average.fillna(0) * result.coverage, cell_fractions * values[reading])
    assert_sums(result.total, overlaps / shapely.area(footprints[reading]) * values[reading])
    # Whether a sliver within the tolerance exists is not defined.
    for is_overlap, compare in ((cell_fractions > tolerance, np.greater_equal), (cell_fractions > 0, np.equal)):
        largest = np.zeros(cells.size)
        np.maximum.at(largest, cell[is_overlap], values[reading][is_overlap])
        counts = np.bincount(cell[is_overlap], minlength=cells.size)
        matches = compare(result.largest.fillna(0).values.ravel(), largest)
        matches &= compare(result.readings.values.ravel(), counts)
        assert matches.mean() >= (1 - 10 * tolerance if compare is np.equal else 1)


def assert_matches_on_cylinder(result: xr.Dataset, file: xr.Dataset, bbox: Any) -> None:
    west, south, east, north = bbox
    height, width = result.coverage.shape
    x_edges = np.linspace(west, west + (east - west) % 360, width + 1)
    plane = f"+proj=cea +lon_0={west} +R=6371000"
    cells = transform_shapes(create_cells(x_edges, np.linspace(south, north, height + 1)), SPHERE, plane)
    assert_matches_shapely(result, file, cells, SPHERE, plane, 1e-6)


@pytest.mark.parametrize(
    ("center", "corner_order"), [((20, 45), (0, 1, 2, 3)), ((180, -60), (3, 2, 1, 0)), ((-70, 20), (0, 1, 3, 2))]
)
def test_corners_match_shapely(
    ingest_file: FileIngester, center: tuple[float, float], corner_order: Sequence[int]
) -> None:
    file = create_swath(center, 6000, (140, 30), corner_order)
    file.value[::5, ::3] = np.nan
    run_query = ingest_file(file)
    file = file.isel(corner=np.argsort(corner_order))
    for radius, resolution in ((0.01, 0.001), (0.75, 0.01), (6, 0.5)):
        west, east = ((center[0] + offset + 180) % 360 - 180 for offset in (-radius, radius))
        bbox = [west, center[1] - radius, east, center[1] + radius]
        assert_matches_on_cylinder(run_query(bbox, resolution), file, bbox)
    whole = run_query(GLOBE, {"width": 1, "height": 1})
    assert whole.readings.item() == file.value.count()
    assert whole.total.item() == pytest.approx(file.value.sum().item(), rel=1e-7)


@pytest.mark.parametrize("pole", [90, -90])
def test_footprints_cover_the_pole(ingest_file: FileIngester, pole: int) -> None:
    file = create_swath((0, pole), 20000, (24, 30))
    south = min(pole, 89)
    result = ingest_file(file)([-180, south, 180, south + 1], {"width": 36, "height": 20})
    np.testing.assert_allclose(result.coverage, 1, atol=1e-5)
    cells = shapely.segmentize(create_cells(np.linspace(-180, 180, 37), np.linspace(south, south + 1, 21)), 0.2)
    plane = f"+proj=laea +lat_0={pole} +R=6371000"
    assert_matches_shapely(result, file, transform_shapes(cells, SPHERE, plane), SPHERE, plane, 5e-3)


@pytest.mark.parametrize(
    ("crs", "center"),
    [
        ("EPSG:6931", (0, 90)),
        ("EPSG:3031", (180, -70)),
        ("EPSG:32660", (179.5, 50)),
        ("EPSG:6933", (30, 40)),
        ("+proj=sinu +R=6371007.181", (-100, 55)),
    ],
)
def test_projected_grids_match_shapely(ingest_file: FileIngester, crs: str, center: tuple[float, float]) -> None:
    file = create_swath(center, 7000, (40, 30))
    source = pyproj.CRS(crs).geodetic_crs
    x, y = np.round(pyproj.Proj(crs)(*center), -3).tolist()
    edges = np.arange(-80000, 80001, 2000)
    grid = {"crs": crs, "extent": [x - 80000, y - 80000, x + 80000, y + 80000], "resolution": 2000}
    assert_matches_shapely(ingest_file(file)(None, grid), file, create_cells(x + edges, y + edges), source, crs, 5e-5)


def test_global_grid_covers_projected_grids_once(ingest_file: FileIngester) -> None:
    run_query = ingest_file(create_grid(np.arange(-90, 91, 2), np.arange(0, 360, 2)).fillna(1))
    for crs, extent in {
        "EPSG:6931": [-9e6, -9e6, 9e6, 9e6],
        "EPSG:6933": [-17367530, -7314540, 17367530, 7314540],
        "EPSG:3413": [-3850e3, -5350e3, 3750e3, 5850e3],
        "EPSG:3035": [1e6, 1e6, 7e6, 8e6],
        "EPSG:32633": [0, -1e6, 1e6, 11e6],
    }.items():
        result = run_query(None, {"crs": crs, "extent": extent, "width": 301, "height": 200})
        # A side that is moved onto a cell edge parts from the footprints that share only one of its ends.
        np.testing.assert_allclose(result.coverage, 1, atol=1 / 256, err_msg=crs)
        assert np.isclose(result.coverage, 1, rtol=1e-6).mean() > 0.999, crs


@pytest.mark.parametrize("center", [(179.5, 40), (0, 89.5)])
def test_neighbors_give_the_corners(ingest_file: FileIngester, center: tuple[float, float]) -> None:
    file = create_swath(center, 10000, (150, 140))
    grid = {"width": 720, "height": 1000}
    bbox = [0, 30, 360, 90]
    expected = ingest_file(file)(bbox, grid)
    result = ingest_file(file.drop_vars(["lat_corners", "lon_corners"]), replace=True)(bbox, grid)
    np.testing.assert_allclose(result.coverage, expected.coverage, atol=0.01)
    np.testing.assert_allclose(result.total, expected.total, atol=0.01 * expected.total.max().item())


def test_neighbors_do_not_bridge_gaps(ingest_file: FileIngester) -> None:
    file = create_swath((20, 20), 5000, (40, 40)).drop_isel(y=[15, 16, 17], x=range(20, 30))
    file.lat[5, 5] = np.nan
    file.lat[25] = -999
    expected = ingest_file(file)([18, 18, 22, 22], 0.02)
    result = ingest_file(file.drop_vars(["lat_corners", "lon_corners"]), replace=True)([18, 18, 22, 22], 0.02)
    np.testing.assert_allclose(result.coverage, expected.coverage, atol=0.002)


def test_grid_is_reproduced_on_its_own_and_finer_cells(ingest_file: FileIngester) -> None:
    file = create_grid(61.995 - np.arange(200) / 100, 178.505 + np.arange(300) / 100)
    run_query = ingest_file(file)
    for factor in (1, 2):
        result = run_query([178.5, 60, -178.5, 62], 0.01 / factor)
        expected = np.kron(file.value.values[::-1], np.ones((factor, factor)))
        np.testing.assert_array_equal(result.average, expected)
        np.testing.assert_array_equal(result.readings, ~np.isnan(expected))


def test_global_mean_is_weighted_by_area(ingest_file: FileIngester) -> None:
    file = create_grid(np.arange(-90, 91, 5), np.arange(0, 360, 5))
    file["value"] = file.value.fillna(1) + abs(file.lat)
    run_query = ingest_file(file)
    areas = np.diff(np.sin(np.radians(np.clip(np.arange(-92.5, 93, 5), -90, 90))))
    expected = np.average(file.value.astype("float64").mean("lon"), weights=areas)
    assert run_query(GLOBE, {"width": 1, "height": 1}).average.item() == pytest.approx(expected, rel=1e-7)
    np.testing.assert_allclose(run_query(GLOBE, {"width": 333, "height": 177}).coverage, 1, atol=1e-6)


def test_grid_uses_its_cell_bounds(ingest_file: FileIngester) -> None:
    file = create_grid([0.5, 1.5], [10.5, 11.5])
    file["lat_bnds"] = (("lat", "edge"), [[0, 0.75], [0.75, 2]])
    file["lon_bnds"] = (("lon", "edge"), [[10.25, 11], [11.25, 12]])
    result = ingest_file(file)([10, 0, 12, 2], 0.25)
    expected = file.value.values.repeat([3, 5], axis=0).repeat(4, axis=1)
    expected[:, [0, 4]] = np.nan
    np.testing.assert_array_equal(result.average, expected)


def test_reading_without_corners_is_a_point(ingest_file: FileIngester) -> None:
    file = create_swath((20, 20), 5000, (2, 2))
    file.lat_corners[0, 0, 1] = np.nan
    file.lon_corners[1, 1, 2] = 0
    result = ingest_file(file)([10, 10, 30, 30], 20)
    assert result.readings.item() == 4
    assert result.total.item() == pytest.approx(file.value.sum().item())
    assert result.average.item() == pytest.approx((file.value[0, 1] + file.value[1, 0]).item() / 2, rel=1e-4)


def test_strategies_give_the_same_bits(ingest_file: FileIngester) -> None:
    run_query = ingest_file(create_swath((180, 70), 7000, (200, 150)))
    weighted = {"weighted": {"op": "mean", "value": "value", "weight": "lat", "where": "value < 1.8"}}
    for aggregates, mode in ((AGGREGATES | weighted, True), ({"m": {"op": "median", "value": "value"}}, "centre")):
        first, *others = (
            run_query([165, 62, -165, 78], 0.04, aggregates=aggregates, footprints=mode, strategy=strategy).drop_attrs()
            for strategy in ("auto", "replicated", "partitioned", "hybrid")
        )
        assert all(first.equals(other) for other in others)


def test_time_steps_select_readings_and_masks_select_cells(client: kelvin.Client, tmp_path: Path) -> None:
    values = np.arange(3 * 8 * 8, dtype="float32").reshape(3, 8, 8)
    days = np.arange("2026-01-01", "2026-01-04", dtype="datetime64[D]").astype("datetime64[ns]")
    coordinates = {"time": days, "lat": np.arange(8) + 0.5, "lon": np.arange(8) + 0.5}
    xr.Dataset({"value": (("time", "lat", "lon"), values)}, coordinates).to_netcdf(tmp_path / "days.nc")
    client.ingest("footprint_days", tmp_path, footprints=True)
    query = {
        "dataset": "footprint_days",
        "bbox": [0, 0, 8, 8],
        "time": ["2026-01-02", "2026-01-04"],
        "grid": {"resolution": 0.5, "time_step": "P1D"},
        "mask": shapely.box(0, 0, 2.4, 8).__geo_interface__,
    }
    with pytest.raises(kelvin.InvalidQueryError, match="mask does not clip"):
        client.query(query | {"footprints": True, "aggregates": AGGREGATES})
    result = client.query(query | {"footprints": "centre", "aggregates": CENTRE_AGGREGATES})
    expected = np.kron(values[1:], np.ones((2, 2)))
    expected[..., 5:] = np.nan
    np.testing.assert_array_equal(result.average, expected)


def test_mask_within_one_footprint_selects_its_cells(ingest_file: FileIngester) -> None:
    file = create_grid([5, 15], [5, 15]).fillna(1)
    mask = shapely.box(1, 1, 2, 3).__geo_interface__
    result = ingest_file(file)([0, 0, 4, 4], 0.5, footprints="centre", aggregates=CENTRE_AGGREGATES, mask=mask)
    expected = np.full((8, 8), np.nan)
    expected[2:6, 2:4] = file.value[0, 0]
    np.testing.assert_array_equal(result.average, expected)


@pytest.mark.parametrize("crs", ["EPSG:32632", "EPSG:32633"])
def test_centres_match_shapely(ingest_file: FileIngester, crs: str) -> None:
    file = create_swath((12, 50), 3000, (30, 30))
    x, y = np.round(pyproj.Proj(crs)(12, 50), -3).tolist()
    grid = {"crs": crs, "extent": [x - 80000, y - 80000, x + 80000, y + 80000], "resolution": 1000}
    result = ingest_file(file)(None, grid, footprints="centre", aggregates=CENTRE_AGGREGATES)
    corners = np.stack([file.lon_corners.values, file.lat_corners.values], axis=-1).reshape(-1, 4, 2)
    footprints = transform_shapes(shapely.polygons(corners), "EPSG:4326", crs)
    centres = shapely.points(*np.meshgrid(result.x, result.y)).ravel()
    cell, reading = shapely.STRtree(footprints).query(centres, predicate="within")
    expected = np.full(centres.size, np.nan)
    expected[cell] = file.value.values.ravel()[reading]
    # Corners are stored to 1.3 cm.
    is_decided = shapely.distance(centres, shapely.union_all(shapely.boundary(footprints))) > 0.05
    assert is_decided.mean() > 0.999
    assert result.readings.max() == 1
    np.testing.assert_array_equal(result.average.values.ravel()[is_decided], expected[is_decided])


def test_each_centre_is_covered_once_by_a_global_grid(ingest_file: FileIngester) -> None:
    run_query = ingest_file(create_grid(np.arange(-89, 90, 2), np.arange(1, 360, 2)).fillna(1))
    polar = {"crs": "EPSG:6931", "extent": [-8e6, -8e6, 8e6, 8e6], "width": 300, "height": 200}
    # The centres of the first grid lie on the corners of the footprints.
    for bbox, grid in (([-180, -88, 180, 88], 4), (GLOBE, {"width": 333, "height": 177}), (None, polar)):
        result = run_query(bbox, grid, footprints="centre", aggregates=CENTRE_AGGREGATES)
        np.testing.assert_array_equal(result.readings, 1, err_msg=str(grid))


def test_compaction_keeps_footprints_and_their_absence(
    ingest_file: FileIngester, cluster: LocalCluster, tmp_path: Path
) -> None:
    ingest_file(create_swath((20, 20), 5000, (150, 140)), "swath.nc")
    ingest_file(create_grid([41, 42], [1, 2]), "points.nc", footprints=False)
    run_query = ingest_file(create_grid(np.arange(10, 15), np.arange(10, 15)), "grid.nc")
    expected = run_query([5, 5, 30, 30], 0.1, cache=False).drop_attrs()
    cluster.run_command("dataset", "compact", tmp_path.name)
    assert run_query([5, 5, 30, 30], 0.1, cache=False).drop_attrs().equals(expected)
    with pytest.raises(kelvin.InvalidQueryError, match=r"points\.nc.* has no footprints"):
        run_query(GLOBE, 1)


def test_files_of_other_variables_at_the_same_positions_are_no_duplicates(ingest_file: FileIngester) -> None:
    file = create_swath((20, 20), 5000, (20, 20))
    ingest_file(file, "first.nc")
    result = ingest_file(file.rename(value="other"), "second.nc")(GLOBE, 180, aggregates={"n": {"op": "count"}})
    assert result.n.sum() == 2 * 400


def test_command_line_options(ingest_file: FileIngester, cluster_directory: Path, tmp_path: Path) -> None:
    file = create_grid([0.5, 1.5], [0.5, 1.5])
    ingest_file(file)
    command = [find_command(), "query", "--cluster", cluster_directory, "--dataset", tmp_path.name, "--footprints=true"]
    command += ["--bbox=0,0,2,2", "--resolution=0.5", "--aggregate=sum:value"]
    subprocess.run([*command, "--aggregate=coverage", "--output", tmp_path / "result.nc"], check=True)
    with xr.open_dataset(tmp_path / "result.nc") as result:
        row_areas = np.diff(np.sin(np.radians(np.arange(5) / 2))).reshape(2, 2)
        fractions = (row_areas / row_areas.sum(axis=1, keepdims=True)).reshape(4, 1) / 2
        expected = np.kron(file.value.values, np.ones((2, 2))) * fractions
        np.testing.assert_allclose(result.value_sum, expected, rtol=1e-6)
        np.testing.assert_array_equal(result.coverage, 1)


def test_tiles_without_footprints_are_refused(ingest_file: FileIngester) -> None:
    first, second = create_grid([1, 2], [1, 2]), create_grid([51, 52], [1, 2])
    run_query = ingest_file(first, "first.nc", footprints=False)
    with pytest.raises(kelvin.KelvinError, match=r"dataset .* has no footprints.*--footprints --replace"):
        run_query(GLOBE, 1)
    ingest_file(second, "second.nc")
    with pytest.raises(kelvin.KelvinError, match=r'tile "first\.nc" has no footprints.*--footprints --replace'):
        run_query(GLOBE, 1)
    assert run_query([0, 50, 10, 60], 10).readings.item() == 4
    ingest_file(first, "first.nc", replace=True)
    assert run_query(GLOBE, 180).readings.sum() == 8


def test_unusable_files_are_refused(ingest_file: FileIngester) -> None:
    swath = create_swath((20, 20), 5000, (3, 3))
    with pytest.raises(kelvin.IngestError, match="points without bounds"):
        ingest_file(swath.isel(y=0).drop_vars(["lat_corners", "lon_corners"]))
    with pytest.raises(kelvin.IngestError, match="4 corners or 2 edges"):
        ingest_file(swath.isel(corner=[0, 1, 2]))
    with pytest.raises(kelvin.IngestError, match="no reading whose corners"):
        ingest_file(swath.assign(lat_corners=swath.lat_corners * 0))


@pytest.mark.skipif(not REAL_FILES.is_dir(), reason=f"{REAL_FILES} does not exist")
def test_tropomi_matches_shapely(client: kelvin.Client) -> None:
    path = next(REAL_FILES.glob("S5P*SUB.nc4"))
    client.ingest("tropomi_corners", path, variables=["solar_zenith_angle"], footprints=True)
    with xr.open_dataset(path, group="PRODUCT/SUPPORT_DATA/GEOLOCATIONS") as group:
        file = group.rename(latitude_bounds="lat_corners", longitude_bounds="lon_corners", solar_zenith_angle="value")
        west, south = (int(corners.median()) - 1 for corners in (file.lon_corners, file.lat_corners))
        bbox = [west, south, west + 3, south + 2]
        aggregates = {name: aggregate | {"value": "solar_zenith_angle"} for name, aggregate in AGGREGATES.items()}
        query = {"dataset": "tropomi_corners", "bbox": bbox, "grid": {"resolution": 0.01}, "aggregates": aggregates}
        assert_matches_on_cylinder(client.query(query | {"footprints": True}), file, bbox)


def test_example_map_has_no_gaps(cluster_directory: Path, tmp_path: Path) -> None:
    script = Path(__file__).parents[1] / "examples/tropomi_map.py"
    output = subprocess.check_output([sys.executable, script, cluster_directory, tmp_path / "map.png"], text=True)
    assert "Footprints: 90000 of 90000 cells" in output
    assert (tmp_path / "map.png").read_bytes().startswith(b"\x89PNG")
