"""Duplicates by granule identity and coinciding readings, and the tiles that only resemble them."""

from collections.abc import Iterable
from pathlib import Path
from typing import Any

import numpy as np
import pytest
import xarray as xr
from clusters.local import LocalCluster

import kelvin

TIME = np.datetime64("2026-01-01", "ms")
MODIS = {"platform": "Aqua", "instrument": "MODIS"}


class Archive:
    """A dataset, and a directory for its files."""

    def __init__(self, client: kelvin.Client, directory: Path) -> None:
        self.client = client
        self.directory = directory
        self.dataset = directory.name

    def ingest_tiles(self, tiles: dict[str, xr.Dataset], **options: Any) -> list[kelvin.Acknowledgement]:
        for tile_id, readings in tiles.items():
            readings.to_netcdf(self.directory / tile_id)
        return self.client.ingest(self.dataset, [self.directory / tile_id for tile_id in tiles], **options)

    def assert_conflict(self, tiles: dict[str, xr.Dataset], pattern: str, **options: Any) -> None:
        with pytest.raises(kelvin.IngestError, match=pattern) as error:
            self.ingest_tiles(tiles, **options)
        assert (error.value.code, error.value.acknowledgements) == ("conflict", [])

    def count_values(self) -> int:
        query = {"dataset": self.dataset, "bbox": [-180, -90, 180, 90], "grid": {"width": 1, "height": 1}}
        return int(self.client.query(query | {"aggregates": {"n": {"op": "count", "value": "sst"}}})["n"].item())


@pytest.fixture
def archive(cluster: LocalCluster, tmp_path_factory: pytest.TempPathFactory) -> Archive:
    return Archive(cluster.create_client(), tmp_path_factory.mktemp("archive"))


def create_swath(first_row: int = 0, lon_shift: float = 0, **attributes: Any) -> xr.Dataset:
    """A diagonal swath of two chunks or more, which crosses the antimeridian."""
    rows, columns = np.mgrid[first_row : first_row + 300, :100]
    lat, lon = 0.01 * rows - 0.003 * columns, 179.5 + lon_shift + 0.01 * columns + 0.007 * rows
    coordinates = {"lat": (("y", "x"), lat), "lon": (("y", "x"), lon), "time": ("y", TIME + rows[:, 0].astype("m8[s]"))}
    return xr.Dataset({"sst": (("y", "x"), 280.0 + columns)}, coordinates, attributes)


def create_scene(spacing_degrees: float = 0.01, first_column: int = 0, **attributes: Any) -> xr.Dataset:
    indices = np.arange(200)
    coordinates = {"lat": 48 + spacing_degrees * indices, "lon": 15 + spacing_degrees * (first_column + indices)}
    values = np.random.default_rng(0).random((200, 200))
    return xr.Dataset({"sst": (("lat", "lon"), values)}, coordinates | {"time": TIME}, attributes)


def select_rows(scene: xr.Dataset, start: int, end: int) -> xr.Dataset:
    """Make the other rows missing."""
    return scene.where(scene.lat.isin(scene.lat[start:end]))


@pytest.mark.parametrize(
    ("attributes", "revised_attributes", "pattern"),
    [
        ({"orbit_number": 7293}, {"orbit": "07293"}, "same orbit or scene"),
        (MODIS | {"scene_id": "A"}, MODIS | {"scene_id": "a"}, "same orbit or scene"),
        (MODIS, MODIS | {"orbit": 7293}, "same platform and instrument"),
    ],
)
def test_granule_with_another_shape_and_geolocation_is_a_conflict(
    archive: Archive, attributes: dict[str, Any], revised_attributes: dict[str, Any], pattern: str
) -> None:
    archive.ingest_tiles({"v1": create_swath(**attributes)})
    revised = create_swath(7, 0.023, **revised_attributes).isel(x=slice(0, None, 2))
    archive.assert_conflict({"v2": revised}, f'"v1".*{pattern}.*--tile-id', replace=True)
    archive.ingest_tiles({"v1": revised}, replace=True)
    assert archive.count_values() == 300 * 50


def test_subset_or_superset_is_a_conflict(archive: Archive) -> None:
    swath = create_swath()
    archive.ingest_tiles({"part": swath.isel(y=slice(20, 200)).assign_attrs(platform="Aqua")})
    respelled = swath.isel(y=slice(30, 90)).assign_attrs(platform="EOS-Aqua")
    archive.assert_conflict({"other": respelled}, '"part".*over half of the smaller tile')
    for readings in (swath, swath.isel(y=slice(50, 60), x=slice(0, 3)), swath.isel(y=slice(100, 260))):
        archive.assert_conflict({"other": readings}, '"part".*over half of the smaller tile', replace=True)
    archive.assert_conflict({"next": swath.isel(y=slice(190, 300))}, '"part".*some of the same readings')
    archive.ingest_tiles({"next": swath.isel(y=slice(200, 300))})


def create_daily_grid(local_hour: int) -> xr.Dataset:
    """A polar orbiter's passes at one local time."""
    lon = np.arange(-179.0, 180, 2)
    seconds = np.broadcast_to((3600 * local_hour - 240 * lon) % 86400, (90, 180))
    times = (("lat", "lon"), seconds, {"units": "seconds since 2026-01-01"})
    coordinates = {"lat": np.arange(-89.0, 90, 2), "lon": lon, "time": times}
    return xr.Dataset({"sst": (("lat", "lon"), seconds)}, coordinates, MODIS)


def create_series(hours: range, first_column: int = 0, **attributes: Any) -> xr.Dataset:
    """A grid whose values depend only on the position and time."""
    steps, rows, columns = np.meshgrid(hours, range(30), range(first_column, first_column + 40), indexing="ij")
    coordinates = {"time": TIME + np.array(hours, "m8[h]"), "lat": 0.5 * rows[0, :, 0], "lon": 0.5 * columns[0, 0]}
    return xr.Dataset({"sst": (("time", "lat", "lon"), 280 + steps + rows / 7 + columns / 11)}, coordinates, attributes)


def create_drifter(lat_shift: float, delay_hours: int = 0, step_count: int = 1000) -> xr.Dataset:
    steps = np.arange(step_count)
    coordinates = {
        "time": TIME + (steps + delay_hours).astype("m8[h]"),
        "lat": ("time", 10 + lat_shift + 0.2 * np.sin(steps / 100)),
        "lon": ("time", 0.005 * steps),
    }
    return xr.Dataset({"sst": ("time", 280 + steps / 100)}, coordinates, {"platform": "drifter", "instrument": "SVP"})


def create_daily_series(local_hour: int) -> xr.Dataset:
    days = [create_daily_grid(local_hour) for _ in range(3)]
    for index, day in enumerate(days):
        day["time"] = day.time.copy(data=day.time.values + 86400 * index)
    return xr.concat(days, "day", data_vars="all", coords=["time"], compat="equals", join="exact")


ORBIT = MODIS | {"orbit": 7293}
DISTINCT_TILES = {
    "consecutive_granules": [create_swath(300 * index, **ORBIT) for index in range(4)],
    "swath_halves": [create_swath(**ORBIT).isel(x=columns) for columns in (slice(0, 50), slice(50, 100))],
    "regions": [create_swath(**ORBIT).isel(y=rows) for rows in (slice(0, 100), slice(100, 300))],
    "overlapping_scenes": [create_scene(first_column=120 * index, **ORBIT) for index in range(3)],
    "named_scenes": [create_scene(scene_id="T0", **ORBIT), create_scene(0.011, scene_id="T1", **ORBIT)],
    "platforms": [create_swath(**MODIS), create_swath(0, 0.013, platform="Terra", instrument="MODIS")],
    "undeclared_sensors": [create_swath(), create_swath(0, 0.013)],
    "repeated_scene": [
        create_scene(scene_id="CONUS", orbit="geostationary", **MODIS).assign_coords(
            time=TIME + np.timedelta64(30 * index, "s")
        )
        for index in range(3)
    ],
    "day_and_night_grids": [create_daily_grid(1), create_daily_grid(13).isel(lon=slice(0, 179))],
    "day_and_night_series": [create_daily_series(1), create_daily_series(13).isel(lon=slice(0, 179))],
    "interleaved_series": [create_series(range(hour, 240, 24), **MODIS) for hour in (0, 12)],
    "step_within_series": [create_series(hours, **MODIS) for hours in (range(0, 240, 24), range(108, 109))],
    "parallel_drifters": [create_drifter(0.05 * index) for index in range(3)],
    "following_drifters": [create_drifter(0.001 * index, 24 * index) for index in range(3)],
    "levels_with_equal_values": [create_scene().assign_coords(pressure=pressure) for pressure in (500, 850)],
    "runs": [(create_scene() + run).assign_coords(run=run) for run in range(3)],
    "runs_with_equal_ranges": [create_scene().roll(lon=run).assign_coords(run=run) for run in range(3)],
}


@pytest.mark.parametrize("kind", DISTINCT_TILES)
def test_distinct_tiles_are_accepted(archive: Archive, kind: str) -> None:
    tiles = DISTINCT_TILES[kind]
    archive.ingest_tiles({f"tile_{index}": tile for index, tile in enumerate(tiles)})
    assert archive.count_values() == sum(tile.sst.size for tile in tiles)
    assert list(archive.client.list_duplicates(archive.dataset)) == []


@pytest.mark.parametrize(
    ("original", "revised"),
    [
        (create_drifter(0), create_drifter(0.003, step_count=900)),
        (create_series(range(0, 240, 24), **MODIS), create_series(range(0, 240, 24), **MODIS).coarsen(lon=2).mean()),
        (create_swath(**MODIS), create_swath(**MODIS).assign_coords(time=TIME)),
        (
            create_swath(**MODIS),
            create_swath(**MODIS).assign_coords(time=lambda swath: swath.time + np.timedelta64(37, "s")),
        ),
    ],
    ids=["track", "series", "instant", "clock"],
)
def test_revision_of_one_instrument_is_a_conflict(archive: Archive, original: xr.Dataset, revised: xr.Dataset) -> None:
    archive.ingest_tiles({"v1": original})
    archive.assert_conflict({"v2": revised}, '"v1".*same platform and instrument')


def create_meander(phase: float, delay_millis: int, step_count: int = 1000) -> xr.Dataset:
    """All have one box, and no time in common."""
    drifter = create_drifter(0, step_count=step_count)
    return drifter.assign_coords(
        time=drifter.time + np.timedelta64(delay_millis, "ms"),
        lat=("time", 10 + 0.5 * np.sin(np.arange(step_count) / 30 + phase)),
    )


def test_revision_of_the_least_similar_tile_of_one_instrument_is_a_conflict(archive: Archive) -> None:
    """K1201: over 32 tiles are more similar to the revision than its original is."""
    archive.ingest_tiles({"v1": create_meander(0, 0, step_count=700)})
    archive.ingest_tiles({f"other_{index}": create_meander(0.15 * index, index) for index in range(1, 41)})
    revised = create_meander(0.002, 500)
    archive.assert_conflict({"v2": revised}, '"v1".*same platform and instrument')
    archive.ingest_tiles({"v2": revised}, keep_both=True)
    assert len(list(archive.client.list_duplicates(archive.dataset))) == 1


@pytest.mark.parametrize("first_hour", [60, 98])
def test_repeated_time_steps_are_a_conflict(archive: Archive, cluster: LocalCluster, first_hour: int) -> None:
    archive.ingest_tiles({"first": create_series(range(100))})
    second = create_series(range(first_hour, 200))
    second["sst"] = second.sst.astype("f4")
    pattern = f'"first".*same time steps.*remove the {(100 - first_hour) * 1200} readings.*--keep-both'
    archive.assert_conflict({"second": second}, pattern, replace=True)
    archive.ingest_tiles({"second": second}, keep_both=True)
    assert [entry["match"] for entry in cluster.run_command("dataset", "check", archive.dataset)] == ["repeated_steps"]
    second["sst"][-1] += 1
    archive.ingest_tiles({"second": second}, replace=True)


def add_static_fields(series: xr.Dataset) -> xr.Dataset:
    """Add more variables than a comparison reads, which sort before `sst` and are equal at all steps."""
    return series.assign({f"field_{index}": 0 * series.sst + series.lat + index for index in range(9)})


def create_diagonal_scene(first_column: int) -> xr.Dataset:
    """A narrow image, whose box is nearly that of its neighbour."""
    rows, columns = np.mgrid[:200, first_column : first_column + 10]
    coordinates = {"lat": (("y", "x"), 0.01 * rows), "lon": (("y", "x"), 0.01 * (rows + columns)), "time": TIME}
    return xr.Dataset({"sst": (("y", "x"), 280.0 + rows + columns)}, coordinates)


OVERLAPPING_TILES = {
    "other_scan_lines": (create_swath(**MODIS), create_swath(280, **MODIS) + 0.5, 20 * 100),
    "raster_margin": (create_scene(), create_scene(first_column=182), 18 * 200),
    "undeclared_fill": (
        create_scene().where(lambda scene: scene.lon < 16.8, -9999),
        create_scene(first_column=182).where(lambda scene: scene.lon > 17.1, -9999),
        18 * 200,
    ),
    "forecasts": (create_series(range(10)), create_series(range(7, 17)) + 1, 3 * 1200),
    "forecasts_of_most_steps": (
        create_series(range(10)).assign_coords(run=1),
        (create_series(range(2, 12)) + 1).assign_coords(run=2),
        8 * 1200,
    ),
    "forecasts_with_static_fields": (
        add_static_fields(create_series(range(10))),
        add_static_fields(create_series(range(7, 17)) + 1),
        3 * 1200,
    ),
}


@pytest.mark.parametrize("has_scalar_coordinate", [False, True])
@pytest.mark.parametrize("kind", OVERLAPPING_TILES)
def test_overlap_of_a_product_is_reported(archive: Archive, kind: str, has_scalar_coordinate: bool) -> None:
    first, second, shared_count = OVERLAPPING_TILES[kind]
    if has_scalar_coordinate:
        first, second = first.assign_coords(cycle=1), second.assign_coords(cycle=2)
    assert archive.ingest_tiles({"first": first})[0].overlaps == {}
    with pytest.warns(UserWarning, match=f'second: the live tile "first" has about {shared_count} of its readings'):
        assert archive.ingest_tiles({"second": second})[0].overlaps == {"first": shared_count}
    assert archive.count_values() == first.sst.size + second.sst.size


def create_station(hours: range) -> xr.Dataset:
    return create_series(hours).isel(lat=[0], lon=[0])


def create_points(seed: int) -> xr.Dataset:
    """Points of one day and box, of which only the first is the same for every `seed`."""
    columns = np.random.default_rng(seed).random((4, 100_000))
    columns[:, 0] = 0.5
    lat, lon, days, values = (("point", column) for column in columns)
    time = "point", TIME + (86_400_000 * days[1]).astype("m8[ms]")
    return xr.Dataset({"sst": values}, {"lat": lat, "lon": lon, "time": time})


REPEATING_TILES = {
    "one_of_many_points": (create_points(1), create_points(2), 1),
    "corrected_step": (create_series(range(25)), create_series(range(24, 49)).clip(min=305), 1200),
    "scan_lines": (create_swath(**MODIS), create_swath(280, **MODIS), 20 * 100),
    "one_scan_line": (create_swath(), create_swath(299), 100),
    "series_margin": (create_series(range(10)), create_series(range(10), 37), 10 * 30 * 3),
    "diagonal_margin": (create_diagonal_scene(0), create_diagonal_scene(9), 200),
    "boundary_step": (create_series(range(25)), create_series(range(24, 49)), 1200),
    "dry_boundary_step": (0 * create_series(range(25)), 0 * create_series(range(24, 49)), 1200),
    "one_reading": (create_station(range(25)), create_station(range(24, 49)), 1),
}


@pytest.mark.parametrize("has_scalar_coordinate", [False, True])
@pytest.mark.parametrize("kind", REPEATING_TILES)
def test_repeated_readings_are_a_conflict(archive: Archive, kind: str, has_scalar_coordinate: bool) -> None:
    first, second, shared_count = REPEATING_TILES[kind]
    if has_scalar_coordinate:
        first, second = first.assign_coords(cycle=1), second.assign_coords(cycle=2)
    archive.ingest_tiles({"first": first})
    pattern = f'"first".*some of the same readings.*remove the {shared_count} readings? that.*--keep-both'
    archive.assert_conflict({"second": second}, pattern, replace=True)
    archive.ingest_tiles({"second": second}, keep_both=True)
    assert archive.count_values() == first.sst.size + second.sst.size
    assert [entry["match"] for entry in archive.client.list_duplicates(archive.dataset)] == ["repeated_readings"]


def pack_by_range(series: xr.Dataset, dtype: str = "int16") -> xr.Dataset:
    packed = series.copy()
    low, high = float(series.sst.min()), float(series.sst.max())
    step = (high - low) / (2 * np.iinfo(dtype).max - 2)
    packed.sst.encoding = {"dtype": dtype, "scale_factor": step, "add_offset": (low + high) / 2}
    packed.sst.encoding["_FillValue"] = np.iinfo(dtype).min
    return packed


@pytest.mark.parametrize(("first_hour", "is_first_packed"), [(20, True), (24, True), (20, False)])
def test_separately_packed_downloads_are_a_conflict(archive: Archive, first_hour: int, is_first_packed: bool) -> None:
    """K1211."""
    first, second = create_series(range(25)), create_series(range(first_hour, 70))
    archive.ingest_tiles({"first": pack_by_range(first) if is_first_packed else first})
    archive.assert_conflict({"second": pack_by_range(second)}, f"remove the {(25 - first_hour) * 1200} readings")
    with pytest.warns(UserWarning, match="readings too"):
        archive.ingest_tiles({"other_values": pack_by_range(second + 0.01)})


def create_two_variables(hours: range) -> xr.Dataset:
    series = create_series(hours)
    return series.assign(wind=series.sst / 3)


@pytest.mark.parametrize("first_hour", [24, 18])
def test_overlap_with_another_mask_of_one_variable_is_a_conflict(archive: Archive, first_hour: int) -> None:
    """K1282."""
    archive.ingest_tiles({"first": create_two_variables(range(25))})
    second = create_two_variables(range(first_hour, 70))
    second["wind"] = second.wind.where(second.lat > 10)
    archive.assert_conflict({"second": second}, f"remove the {(25 - first_hour) * 1200} readings")


@pytest.mark.filterwarnings("ignore:.*readings too")
@pytest.mark.parametrize("min_lat", [1, 7, 8], ids=["other_values", "common_constant", "disjoint_masks"])
def test_masked_measurements_with_a_common_variable_are_accepted(archive: Archive, min_lat: int) -> None:
    first, second = (create_two_variables(hours) for hours in (range(25), range(18, 70)))
    first["sst"] = first.sst.where(first.lat != 7, 0).where(first.lat <= 7)
    second["sst"] = 1.01 * second.sst.where(second.lat != 7, 0).where(second.lat >= min_lat)
    archive.ingest_tiles({"first": first})
    archive.ingest_tiles({"second": second})


def create_bands(hours: range, order: Iterable[int]) -> xr.Dataset:
    """Bands whose values depend only on the position, the time and their element of `order`."""
    sst = create_series(hours).sst
    return xr.Dataset({f"band_{index + 1}": np.sin((band + 1) * sst) for index, band in enumerate(order)})


def mask_band(bands: xr.Dataset, name: str, min_lat: float = 10) -> xr.Dataset:
    return bands.assign({name: bands[name].where(bands.lat > min_lat)})


def pack_bands(bands: xr.Dataset, step: float) -> xr.Dataset:
    for band in bands.data_vars.values():
        band.encoding = {"dtype": "int16", "scale_factor": step, "_FillValue": -32768}
    return bands


def add_rain(bands: xr.Dataset) -> xr.Dataset:
    """Add a variable that is 0 at hour 24."""
    return bands.assign(rain=abs(bands.band_1.fillna(1)) * (bands.time != TIME + np.timedelta64(24, "h")))


EARLY, LATE = range(25), range(24, 70)
OTHER_REPRESENTATIONS = {
    "exchanged": (create_bands(EARLY, [0, 1]), create_bands(LATE, [1, 0])),
    "reversed": (create_bands(EARLY, range(40)), create_bands(LATE, reversed(range(40)))),
    "exchanged_and_masked": (create_bands(EARLY, [0, 1, 2]), mask_band(create_bands(LATE, [1, 2, 0]), "band_1")),
    "exchanged_and_repacked": (
        pack_bands(create_bands(EARLY, [0, 1]), 1e-4),
        pack_bands(create_bands(LATE, [1, 0]), 1.3e-4),
    ),
    "many_variables": (create_bands(EARLY, range(12)), mask_band(create_bands(LATE, range(12)), "band_9")),
    "dry_variable": (add_rain(create_bands(EARLY, [0, 1])), mask_band(add_rain(create_bands(LATE, [0, 1])), "band_2")),
    "masked_dry_variable": (add_rain(create_bands(EARLY, [0])), mask_band(add_rain(create_bands(LATE, [0])), "rain")),
    "missing_in_second": (create_bands(EARLY, [0, 1]), mask_band(create_bands(LATE, [0, 1]), "band_2", 90)),
    "missing_in_first": (mask_band(create_bands(EARLY, [0, 1]), "band_2", 90), create_bands(LATE, [0, 1])),
}


@pytest.mark.filterwarnings("ignore:.*readings too")
@pytest.mark.parametrize("kind", OTHER_REPRESENTATIONS)
def test_overlap_with_other_band_order_or_masks_is_a_conflict(archive: Archive, kind: str) -> None:
    """K1285."""
    first, second = OTHER_REPRESENTATIONS[kind]
    archive.ingest_tiles({"first": first})
    archive.assert_conflict({"second": second}, "remove the 1200 readings")


def create_sparse_bands(hours: range, order: Iterable[int], missing_share: float) -> xr.Dataset:
    """Elements of `order` from 2 on are 0 at 99% of the readings. The masks depend on `hours`."""
    sst = create_series(hours).sst
    mask_generator = np.random.default_rng(hours.start)
    bands = xr.Dataset()
    for index, band in enumerate(order):
        values = np.random.default_rng([1, band]).random((hours.stop, *sst.shape[1:]))[hours.start :]
        sparse_values = np.where(band < 2 or values < 0.01, values, 0)
        is_valid = mask_generator.random(sst.shape) >= missing_share
        bands[f"band_{index + 1}"] = sst.copy(data=sparse_values).where(is_valid)
    return bands


@pytest.mark.filterwarnings("ignore:.*readings too")
@pytest.mark.parametrize(
    ("band_count", "is_shuffled", "missing_share"), [(12, False, 0.2), (12, True, 0), (12, True, 0.2), (100, True, 0)]
)
def test_overlap_with_sparse_bands_is_a_conflict(
    archive: Archive, band_count: int, is_shuffled: bool, missing_share: float
) -> None:
    """K1350."""
    order = np.random.default_rng(1).permutation(band_count) if is_shuffled else range(band_count)
    archive.ingest_tiles({"first": create_sparse_bands(range(5), range(band_count), missing_share)})
    archive.assert_conflict({"second": create_sparse_bands(range(4, 9), order, missing_share)}, "the 1200 readings")


def pack_variables(series: xr.Dataset, **packings: tuple[float, float]) -> xr.Dataset:
    """Each of `packings` is a variable's scale and offset."""
    packed = series.copy()
    for name, (scale, offset) in packings.items():
        packed[name].encoding = {"dtype": "int16", "scale_factor": scale, "add_offset": offset, "_FillValue": -32768}
    return packed


def create_snowfall(hours: range) -> xr.Dataset:
    """The snowfall is 0 until hour 30."""
    bands = create_bands(hours, [0])
    return bands.assign(snowfall=1e-3 * abs(bands.band_1) * (bands.time > TIME + np.timedelta64(30, "h")))


OTHER_PACKINGS = {
    "constant_variable": (
        pack_variables(create_snowfall(EARLY), band_1=(1e-4, 0), snowfall=(1, 0)),
        pack_variables(create_snowfall(LATE), band_1=(1.3e-4, 0), snowfall=(1.7e-8, 5e-4)),
    ),
    "coarse_variable": (
        pack_variables(create_two_variables(EARLY), wind=(1, 0)),
        pack_variables(create_two_variables(LATE), wind=(0.7, 0)),
    ),
    "nearly_aligned_offsets": (
        pack_variables(create_series(EARLY), sst=(0.01, 280.1234)),
        pack_variables(create_series(LATE), sst=(0.01, 279.9837)),
    ),
}


@pytest.mark.filterwarnings("ignore:.*readings too")
@pytest.mark.parametrize("kind", OTHER_PACKINGS)
def test_overlap_with_other_packings_is_a_conflict(archive: Archive, kind: str) -> None:
    """K1311."""
    first, second = OTHER_PACKINGS[kind]
    archive.ingest_tiles({"first": first})
    archive.assert_conflict({"second": second}, "remove the 1200 readings")


def add_elevation(bands: xr.Dataset) -> xr.Dataset:
    """Add a static field that has the time dimension, so that it is compared."""
    return bands.assign(elevation=xr.zeros_like(bands.band_1) + bands.lat * bands.lon)


def create_classes(hours: range) -> xr.Dataset:
    """The fractions of two classes, of which the first covers everything at the first hour only."""
    sst = create_series(hours).sst
    fraction = xr.zeros_like(sst) + (sst.time == sst.time[0])
    return xr.Dataset({"band_1": fraction, "band_2": 1 - fraction})


OTHER_MEASUREMENTS = {
    "exchanged_constants": (add_elevation(create_classes(EARLY)), add_elevation(create_classes(LATE))),
    "one_other_band": (create_bands(EARLY, [0, 1, 2]), create_bands(LATE, [1, 0, 3])),
    "one_other_sparse_band": (
        create_sparse_bands(range(5), range(12), 0),
        create_sparse_bands(range(4, 9), [*range(6, 12), *range(5), 14], 0),
    ),
    "repeated_band": (create_bands(EARLY, [0, 1]), create_bands(LATE, [0, 0])),
    "last_of_many": (create_bands(EARLY, range(12)), mask_band(create_bands(LATE, [*range(11), 12]), "band_1")),
    "static_field": (
        add_elevation(create_bands(EARLY, [0])),
        mask_band(add_elevation(create_bands(LATE, [1])), "band_1"),
    ),
    "only_static_field": (
        add_elevation(create_bands(EARLY, [0])),
        mask_band(add_elevation(create_bands(LATE, [1])), "band_1", 90),
    ),
    "repacked_with_disjoint_masks": (
        pack_variables(add_elevation(create_bands(EARLY, [0]).where(lambda bands: bands.lat <= 10)), band_1=(1e-4, 0)),
        pack_variables(mask_band(add_elevation(create_bands(LATE, [1])), "band_1"), band_1=(1.3e-4, 0)),
    ),
    "coarse_beside_static_field": (
        pack_variables(add_elevation(create_bands(EARLY, [0])), band_1=(1, 0)),
        pack_variables(add_elevation(create_bands(LATE, [0]) + 0.01), band_1=(0.7, 0)),
    ),
    "one_step_apart_with_aligned_offsets": (
        pack_variables(create_series(EARLY), sst=(0.01, 280)),
        pack_variables(create_series(LATE) + 0.01, sst=(0.01, 300)),
    ),
    "complementary_classes": (
        (create_bands(EARLY, [0]) > 0).astype("f4").assign(band_2=lambda bands: 1 - bands.band_1),
        (create_bands(LATE, [6]) > 0).astype("f4").assign(band_2=lambda bands: 1 - bands.band_1),
    ),
}


@pytest.mark.parametrize("kind", OTHER_MEASUREMENTS)
def test_other_measurements_with_common_bands_are_accepted(archive: Archive, kind: str) -> None:
    first, second = OTHER_MEASUREMENTS[kind]
    archive.ingest_tiles({"first": first})
    with pytest.warns(UserWarning, match="readings too"):
        archive.ingest_tiles({"second": second})


@pytest.mark.xfail(raises=pytest.fail.Exception, reason="K1285: two sensors with a common field have these values")
@pytest.mark.filterwarnings("ignore:.*readings too")
@pytest.mark.parametrize("kind", ["disjoint_masks", "single_time", "band_count"])
def test_overlap_without_common_values_of_one_variable_is_a_conflict(archive: Archive, kind: str) -> None:
    if kind == "disjoint_masks":
        first, second = create_bands(EARLY, [0, 1]), mask_band(create_bands(LATE, [0, 1]), "band_2")
        first["band_2"] = first.band_2.where(first.lat <= 10)
    elif kind == "band_count":
        first, second = create_bands(EARLY, [0, 1]), create_bands(LATE, [2, 0, 1])
    else:
        scene = create_bands(range(1), [0, 1])
        first, second = scene.isel(lon=slice(0, 22)), scene.isel(lon=slice(20, 40))
        second["band_2"] = second.band_2.where(second.lon > 11)
    archive.ingest_tiles({"first": first})
    archive.assert_conflict({"second": second}, "same readings")


def test_one_of_two_concurrent_days_with_a_common_midnight_commits(archive: Archive) -> None:
    days = {f"day_{day}": create_series(range(24 * day, 24 * day + 25)).assign_coords(cycle=day) for day in range(2)}
    with pytest.raises(kelvin.IngestError, match="1200 readings that both have at 2026-01-02T00:00:00Z") as error:
        archive.ingest_tiles(days)
    [acknowledgement] = error.value.acknowledgements
    assert archive.count_values() == 25 * 1200
    archive.ingest_tiles(days, keep_both=True)
    versions = {tile.tile_id: tile.version for tile in archive.ingest_tiles(days)}
    assert (len(versions), versions[acknowledgement.tile_id]) == (2, acknowledgement.version)


def test_kept_days_are_replaced_with_cropped_files(archive: Archive) -> None:
    days = {f"day_{day}": create_series(range(24 * day, 24 * day + 25)) for day in range(4)}
    archive.ingest_tiles(days, keep_both=True)
    cropped_days = {tile_id: day.isel(time=slice(0, -1)) for tile_id, day in days.items()}
    with pytest.warns(UserWarning, match='"day_1" has about 1200'):
        archive.ingest_tiles({"day_2": cropped_days["day_2"]}, replace=True)
    archive.ingest_tiles(cropped_days, replace=True)
    archive.assert_conflict({"day_2": days["day_2"]}, '"day_3".*some of the same readings', replace=True)
    assert archive.count_values() == 96 * 1200


def test_check_prefers_a_copy_to_a_neighbour(archive: Archive) -> None:
    for tile_id, first_hour in {"first": 0, "second": 24, "copy": 24}.items():
        archive.ingest_tiles({tile_id: create_series(range(first_hour, first_hour + 25))}, keep_both=True)
    entries = archive.client.list_duplicates(archive.dataset)
    assert [(entry["earlier_tile_id"], entry["match"]) for entry in entries] == [
        ("first", "repeated_readings"),
        ("second", "same_positions"),
    ]


def test_float32_copy_of_a_small_cube_is_a_conflict(archive: Archive) -> None:
    offsets, values = 1e-4 * np.arange(3), np.random.default_rng(0).random((365, 3, 3))
    values[5, 0, 0] = np.nan
    coordinates = {"time": TIME + np.arange(365).astype("m8[h]"), "lat": 40.123456 + offsets}
    cube = xr.Dataset({"sst": (("time", "lat", "lon"), values)}, coordinates | {"lon": -105.654321 + offsets})
    archive.ingest_tiles({"original": cube})
    copy = cube.assign_coords(lat=cube.lat.astype("f4"), lon=cube.lon.astype("f4"))
    archive.assert_conflict({"copy": copy}, '"original"')
    assert archive.count_values() == values.size - 1


def test_rounded_copy_of_a_cube_with_one_step_per_chunk_is_a_conflict(archive: Archive) -> None:
    """K1216."""
    offsets, values = 3e-4 * np.arange(50), np.random.default_rng(0).random((20, 50, 50))
    coordinates = {"time": TIME + np.arange(20).astype("m8[D]"), "lat": 40.123456 + offsets, "lon": 10.654321 + offsets}
    cube = xr.Dataset({"sst": (("time", "lat", "lon"), np.where(values < 0.05, np.nan, values))}, coordinates)
    archive.ingest_tiles({"original": cube})
    archive.assert_conflict({"copy": cube.assign_coords(lat=cube.lat.round(4), lon=cube.lon.round(4))}, '"original"')


def test_narrow_tile_beside_a_fine_raster_reports_no_overlap(archive: Archive) -> None:
    rows, columns = np.mgrid[:200, :210]
    coordinates = {"time": TIME, "lat": 47 + 3e-5 * rows[:, 0], "lon": 8 + 3e-5 * columns[0]}
    raster = xr.Dataset({"sst": (("lat", "lon"), 280.0 + rows // 10)}, coordinates)
    tiles = {"square": raster.isel(lon=slice(0, 200)), "remainder": raster.isel(lon=slice(200, None))}
    assert [tile.overlaps for tile in archive.ingest_tiles(tiles)] == [{}] * 2


def test_masked_copy_with_another_scalar_coordinate_is_a_conflict(archive: Archive) -> None:
    scene = create_scene()
    archive.ingest_tiles({"original": scene.assign_coords(expver=1)})
    copy = scene.where(scene.sst < 0.99).assign_coords(expver=5)
    archive.assert_conflict({"copy": copy}, '"original".*same positions, times and values')


def test_adjacent_tiles_report_no_overlap(archive: Archive) -> None:
    tiles = {"west": create_scene(), "east": create_scene(first_column=200), "other_grid": create_scene(0.0101, 180)}
    tiles["other_grid"]["lat"] = tiles["other_grid"].lat + 0.00333
    tiles["other_grid"] = tiles["other_grid"].isel(lat=slice(0, 30), lon=slice(0, 19))
    assert [tile.overlaps for tile in archive.ingest_tiles(tiles)] == [{}] * 3


@pytest.mark.parametrize("rows", [slice(None), slice(None, None, -1), slice(20, 90)])
def test_copy_with_another_scalar_coordinate_is_a_conflict(archive: Archive, rows: slice) -> None:
    scene = select_rows(create_scene(), 0, 60)
    archive.ingest_tiles({"original": scene.assign_coords(expver=1)})
    copy = scene.isel(lat=rows).assign_coords(expver=5)
    archive.assert_conflict({"copy": copy}, '"original".*same positions, times and values.*--keep-both', replace=True)
    archive.ingest_tiles({"copy": copy}, keep_both=True)
    assert [entry["match"] for entry in archive.client.list_duplicates(archive.dataset)] == ["same_values"]


@pytest.mark.parametrize(
    ("hours", "match"),
    [(range(1, 11), "same_values"), (range(8, 18), "repeated_steps"), (range(8, 30), "repeated_steps")],
)
def test_later_window_with_another_scalar_coordinate_is_a_conflict(archive: Archive, hours: range, match: str) -> None:
    archive.ingest_tiles({"original": create_series(range(10)).assign_coords(expver=1)})
    window = create_series(hours).assign_coords(expver=5)
    archive.assert_conflict({"window": window}, '"original".*values.*--keep-both')
    archive.ingest_tiles({"window": window}, keep_both=True)
    assert [entry["match"] for entry in archive.client.list_duplicates(archive.dataset)] == [match]


def create_forecast(reference_hour: int) -> xr.Dataset:
    """A run of 10 steps with cfgrib's coordinates, of which `time` is the reference time."""
    series = create_series(range(reference_hour, reference_hour + 10)) + reference_hour
    return series.rename(time="step").assign_coords(
        step=("step", np.arange(10), {"standard_name": "forecast_period", "units": "hours"}),
        valid_time=("step", series.time.values, {"standard_name": "time"}),
        time=((), series.time.values[0], {"standard_name": "forecast_reference_time"}),
    )


def test_later_forecast_run_is_reported_unlike_a_subset(archive: Archive) -> None:
    archive.ingest_tiles({"first": create_forecast(0)})
    archive.assert_conflict({"subset": create_forecast(0).isel(step=slice(2, 10))}, '"first".*over half')
    with pytest.warns(UserWarning, match="readings too"):
        assert archive.ingest_tiles({"second": create_forecast(2)})[0].overlaps == {"first": 8 * 1200}
    assert archive.count_values() == 20 * 1200


def test_one_of_many_concurrent_copies_commits(archive: Archive) -> None:
    copies = {f"copy_{index}": create_swath().isel(y=slice(index, 280 + index)) for index in range(12)}
    with pytest.raises(kelvin.IngestError, match="over half of the smaller tile") as error:
        archive.ingest_tiles(copies)
    assert len(error.value.acknowledgements) == 1
    assert archive.count_values() == 280 * 100


def test_concurrent_overlapping_tiles_all_commit(archive: Archive) -> None:
    tiles = {f"tile_{index}": create_swath(0, 0.0017 * index).isel(y=slice(0, 20 + index)) for index in range(40)}
    assert len(archive.ingest_tiles(tiles)) == 40


@pytest.mark.parametrize("spacing_degrees", [0.01, 0.00001])
def test_complements_are_no_duplicates(archive: Archive, spacing_degrees: float) -> None:
    scene = create_scene(spacing_degrees, **ORBIT)
    north, south = (select_rows(scene, *rows).assign(orbit_height=786.0) for rows in ((150, 200), (0, 150)))
    archive.ingest_tiles({"north": north})
    assert archive.ingest_tiles({"south": south}, replace=True)[0].superseded_tile_ids == []
    assert archive.ingest_tiles({"north_v2": north * 2}, replace=True)[0].superseded_tile_ids == ["north"]
    whole = scene.assign(orbit_height=786.0)
    archive.assert_conflict({"whole": whole}, "2 live tiles would end", replace=True)
    archive.assert_conflict({"south": whole}, '"north_v2".*same positions', replace=True)
    assert archive.count_values() == 200 * 200
    assert list(archive.client.list_duplicates(archive.dataset)) == []


def test_replace_ends_no_tile_whose_readings_it_lacks(archive: Archive) -> None:
    scene = create_scene()
    archive.ingest_tiles({"south": select_rows(scene, 0, 150).assign(angle=scene.sst)})
    for rows in ((140, 200), (150, 200), (0, 0)):
        other = select_rows(scene, *rows).assign(angle=scene.sst)
        archive.assert_conflict({"north": other}, "valid readings are missing in this file", replace=True)
    archive.assert_conflict({"revised": scene}, 'only that tile has the variable "angle"', replace=True)
    revised = select_rows(scene, 5, 155).assign(angle=scene.sst)
    assert archive.ingest_tiles({"revised": revised}, replace=True)[0].superseded_tile_ids == ["south"]


def test_tile_without_values_is_superseded(archive: Archive) -> None:
    archive.ingest_tiles({"cloudy": select_rows(create_scene(), 0, 0)})
    assert archive.ingest_tiles({"revised": create_scene()}, replace=True)[0].superseded_tile_ids == ["cloudy"]


def test_replacement_is_exempt_only_within_its_group(archive: Archive) -> None:
    archive.ingest_tiles({"first": create_swath(), "second": create_swath()}, keep_both=True)
    archive.ingest_tiles({"neighbour": create_swath(0, 0.001)}, keep_both=True)
    for tile_id in ("first", "second"):
        archive.ingest_tiles({tile_id: create_swath(0, 0.002)}, replace=True)
    archive.assert_conflict({"neighbour": create_swath(0, 0.002)}, "same positions", replace=True)
    archive.assert_conflict({"first": create_swath(0, 0.001)}, '"neighbour".*same positions', replace=True)
    archive.client.delete_tile(archive.dataset, "second")
    archive.ingest_tiles({"second": create_swath(1000)})
    archive.assert_conflict({"second": create_swath(0, 0.002)}, '"first".*same positions', replace=True)


def test_replacement_may_not_grow_onto_another_tile(archive: Archive) -> None:
    swath = create_swath(**ORBIT)
    archive.ingest_tiles({"start": swath.isel(y=slice(0, 150)), "end": swath.isel(y=slice(150, 300))})
    archive.assert_conflict({"start": swath}, '"end".*over half', replace=True)
    archive.assert_conflict({"start": create_swath(0, 0.013, **ORBIT)}, '"end".*same orbit', replace=True)


def test_check_lists_duplicates_and_deletes_nothing(archive: Archive, cluster: LocalCluster) -> None:
    swath = create_swath(**ORBIT)
    tiles = {
        "original": swath,
        "copy": swath,
        "subset": swath.isel(y=slice(0, 50)),
        "moved": create_swath(0, 0.013, **ORBIT),
        "next": create_swath(300, **ORBIT),
    }
    for tile_id, readings in tiles.items():
        archive.ingest_tiles({tile_id: readings}, keep_both=True)
    entries = cluster.run_command("dataset", "check", archive.dataset)
    assert [(entry["tile_id"], entry["earlier_tile_id"], entry["match"]) for entry in entries] == [
        ("copy", "original", "same_positions"),
        ("subset", "original", "shared_readings"),
        ("moved", "original", "same_granule"),
    ]
    assert [tile["tile_id"] for tile in archive.client.list_tiles(archive.dataset)] == list(tiles)


def test_beams_in_different_groups_are_accepted(archive: Archive) -> None:
    def ingest_beam(tile_id: str, group: str, lon_shift: float) -> None:
        path = archive.directory / tile_id
        xr.Dataset(attrs=ORBIT).to_netcdf(path)
        create_swath(0, lon_shift).to_netcdf(path, "a", group=group)
        archive.client.ingest(archive.dataset, path)

    ingest_beam("left", "gt1l", 0)
    ingest_beam("right", "gt1r", 0.013)
    with pytest.raises(kelvin.IngestError, match=r'"left".*same orbit'):
        ingest_beam("revised_left", "gt1l", 0.026)


def create_dry_margin(hours: range, first_column: int) -> xr.Dataset:
    series = create_series(hours, first_column)
    return series.where(series.lon != 19.5, 0)


FALSE_CONFLICTS = {
    "K1203_regions": (create_dry_margin(range(10), 0), create_dry_margin(range(12), 39), "some of the same readings"),
    "K1203_layers": (create_scene().assign_coords(soil=1), create_scene().assign_coords(soil=2), "times and values"),
    "K1203_sensor_with_a_gap": (
        create_bands(EARLY, [0, 1]),
        create_bands(LATE, [0, 2]).assign(band_2=lambda bands: bands.band_2.where(bands.time > bands.time[0])),
        "the 1200 readings",
    ),
    "K1204_forecasts": (create_series(range(10)), create_series(range(2, 12)) + 1, "over half"),
    "K1205_tiny_images": (create_scene(2e-7), create_scene(2e-7, first_column=200) + 1, "over half"),
}


@pytest.mark.xfail(raises=pytest.fail.Exception, reason="K1203 to K1205: distinct files resemble duplicates")
@pytest.mark.parametrize("kind", FALSE_CONFLICTS)
def test_tiles_that_resemble_duplicates_are_accepted(archive: Archive, kind: str) -> None:
    first, second, cause = FALSE_CONFLICTS[kind]
    archive.ingest_tiles({"first": first})
    try:
        archive.ingest_tiles({"second": second})
    except kelvin.IngestError as error:
        if error.code != "conflict" or cause not in str(error):
            raise
        pytest.fail("the second file is a conflict")


def encode_float32_days(series: xr.Dataset, epoch_day: int) -> xr.Dataset:
    """Store the times as float32 days since `epoch_day` days after TIME."""
    epoch = TIME + np.timedelta64(epoch_day, "D")
    days = ((series.time.values - epoch) / np.timedelta64(1, "D")).astype("f4")
    return series.assign_coords(time=("time", days, {"units": f"days since {epoch}"}))


@pytest.mark.parametrize("kind", ["widened", "irregular"])
def test_overlap_with_equal_float32_times_is_a_conflict(archive: Archive, kind: str) -> None:
    """K1310."""
    first, second = (encode_float32_days(create_series(hours), -20) for hours in (range(26), range(25, 70)))
    days = second.time.values.astype("f8" if kind == "widened" else "f4")
    if kind == "irregular":
        days[-1] += 17 / 86400
    archive.ingest_tiles({"first": first})
    archive.assert_conflict({"second": second.assign_coords(time=second.time.copy(data=days))}, "the 1200 readings")


@pytest.mark.xfail(raises=pytest.fail.Exception, reason="K1214: partners need equal milliseconds")
def test_overlap_with_float32_times_since_other_epochs_is_a_conflict(archive: Archive) -> None:
    archive.ingest_tiles({"first": encode_float32_days(create_series(range(26)), 0)})
    archive.assert_conflict({"second": encode_float32_days(create_series(range(25, 70)), 1)}, "the 1200 readings")


@pytest.mark.filterwarnings("error:.*readings too")
def test_consecutive_files_with_steps_of_milliseconds_are_accepted(archive: Archive) -> None:
    """A tolerance for the times of partners must not pair adjacent steps."""
    for name, millis in (("first", np.arange(-100, 0, 2)), ("second", np.arange(0, 100, 2))):
        coordinates = {"time": TIME + millis.astype("m8[ms]"), "lat": [10.0, 11.0], "lon": [20.0, 21.0]}
        values = np.arange(4.0).reshape(2, 2) + (abs(millis) // 40).reshape(-1, 1, 1)
        archive.ingest_tiles({name: xr.Dataset({"sst": (("time", "lat", "lon"), values)}, coordinates)})
