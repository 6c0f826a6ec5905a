"""Time bounds, repeated meridians, calendars and geographic datums, compared with cftime, PROJ and GDAL."""

from pathlib import Path
from typing import Any

import cftime
import numpy as np
import pyproj
import pytest
import rasterio
import xarray as xr

import kelvin

START = {"time_coverage_start": "2026-01-01T00:00:00Z"}


@pytest.fixture(scope="module")
def client(cluster_directory: Path) -> kelvin.Client:
    return kelvin.connect(cluster_directory)


def aggregate_file(
    client: kelvin.Client, path: Path, op: str, *values: str, calendar: Any = None, **query: Any
) -> list[float]:
    """Ingest `path` into a dataset of its own, and return the aggregate of each of `values` per time step."""
    dataset = f"{path.parent.name}_{path.suffix[1:]}"
    client.ingest(dataset, path, calendar=calendar)
    aggregates = {f"v{index}": {"op": op, "value": value} for index, value in enumerate(values)}
    defaults = {"dataset": dataset, "bbox": [-180, -90, 180, 90], "grid": {"width": 1, "height": 1}}
    result = client.query({**defaults, "aggregates": aggregates, **query})
    return [value for name in aggregates for value in result[name].values.ravel().tolist()]


def write_image(path: Path, values: Any, crs: str, transform: rasterio.Affine) -> Path:
    height, width = values.shape
    with rasterio.open(path, "w", "GTiff", width, height, 1, crs, transform, values.dtype) as image:
        image.update_tags(**START)
        image.write(values, 1)
    return path


def test_mean_at_end_of_its_month_counts_in_that_month(client: kelvin.Client, tmp_path: Path) -> None:
    xr.Dataset(
        {"rain": (("time", "lat", "lon"), [[[1.0]], [[2.0]]]), "edges": (("time", "vertex"), [[0, 31], [31, 59]])},
        {"time": ("time", [31, 59], {"units": "days since 2026-01-01", "bounds": "edges"}), "lat": [1], "lon": [2]},
    ).to_netcdf(tmp_path / "monthly.nc")
    months = {"time": ["2026-01-01", "2026-04-01"], "grid": {"width": 1, "height": 1, "time_step": "P1M"}}
    assert aggregate_file(client, tmp_path / "monthly.nc", "sum", "rain", **months) == [1, 2, 0]


@pytest.mark.parametrize(("first_lon", "step"), [(-180, 30), (0, 30), (180, -30)])
def test_repeated_meridian_counts_once(client: kelvin.Client, tmp_path: Path, first_lon: int, step: int) -> None:
    values = np.ones((2, 13), "int16")
    values[:, [0, -1]] = 13
    coordinates = {"lat": [15, -15], "lon": first_lon + step * np.arange(13)}
    xr.Dataset({"band_1": (("lat", "lon"), values)}, coordinates, START).to_netcdf(tmp_path / "grid.nc")
    write_image(tmp_path / "grid.tif", values, "EPSG:4326", rasterio.Affine(step, 0, first_lon - step / 2, 0, -30, 30))
    for name in ("grid.nc", "grid.tif"):
        assert aggregate_file(client, tmp_path / name, "sum", "band_1", "1") == [48, 24]


def test_meridian_with_other_values_keeps_both_columns(client: kelvin.Client, tmp_path: Path) -> None:
    transform = rasterio.Affine(90, 0, -225, 0, -30, 30)
    path = write_image(tmp_path / "grid.tif", np.arange(10.0).reshape(2, 5), "EPSG:4326", transform)
    with pytest.warns(Warning, match="one meridian, but differ in band_1"):
        assert aggregate_file(client, path, "sum", "band_1") == [45]


def test_warnings_outlive_a_failed_file(client: kelvin.Client, tmp_path: Path) -> None:
    transform = rasterio.Affine(90, 0, -225, 0, -30, 30)
    write_image(tmp_path / "grid.tif", np.arange(10.0).reshape(2, 5), "EPSG:4326", transform)
    (tmp_path / "empty.nc").touch()
    with pytest.warns(Warning, match="one meridian"), pytest.raises(kelvin.IngestError, match=r"empty\.nc"):
        client.ingest(tmp_path.name, tmp_path)


@pytest.mark.parametrize(
    ("code", "lon", "lat"), [(4301, 139.7, 35.7), (4267, -100.0, 40.0), (4230, 2.0, 48.0), (4269, -100.0, 40.0)]
)
def test_geographic_datum_is_shifted(client: kelvin.Client, tmp_path: Path, code: int, lon: float, lat: float) -> None:
    values = np.ones((2, 2))
    write_image(tmp_path / "a.tif", values, f"EPSG:{code}", rasterio.Affine(0.2, 0, lon - 0.1, 0, 0.2, lat - 0.1))
    xr.Dataset(
        {"height": (("lat", "lon"), values, {"grid_mapping": "crs"}), "crs": ((), 0, pyproj.CRS(code).to_cf())},
        {"lat": [lat, lat + 0.2], "lon": [lon, lon + 0.2]},
        START,
    ).to_netcdf(tmp_path / "a.nc")
    lons, lats = pyproj.Transformer.from_crs(code, 4326, always_xy=True).transform(
        *np.meshgrid([lon, lon + 0.2], [lat, lat + 0.2])
    )
    for name in ("a.tif", "a.nc"):
        actual = aggregate_file(client, tmp_path / name, "mean", "lon", "lat")
        assert actual == pytest.approx([lons.mean(), lats.mean()], abs=2e-5)


@pytest.mark.parametrize(
    ("calendar", "units"),
    [
        ("julian", "days since 2000-01-01"),
        ("julian", "days since 1900-02-29"),
        ("julian", "hours since 1-1-1 00:00:0.0"),
        ("standard", "hours since 1-1-1 00:00:0.0"),
        ("standard", "days since 1500-02-29"),
        ("gregorian", "days since 1582-10-04"),
        ("proleptic_gregorian", "days since 1500-03-01"),
    ],
)
def test_calendar_agrees_with_cftime(client: kelvin.Client, tmp_path: Path, calendar: str, units: str) -> None:
    instant = cftime.datetime(2000, 1, 24, calendar="standard").change_calendar(calendar)
    time = ((), float(cftime.date2num(instant, units, calendar)), {"units": units, "calendar": calendar})
    grid = xr.Dataset({"rain": (("lat", "lon"), [[1.0]])}, {"time": time, "lat": [1], "lon": [2]})
    grid.to_netcdf(tmp_path / "a.nc")
    assert aggregate_file(client, tmp_path / "a.nc", "max", "time", calendar="julian") == [
        np.datetime64("2000-01-24", "s").astype(int)
    ]


def test_band_time_of_imerg_is_gregorian(client: kelvin.Client, tmp_path: Path) -> None:
    items = {"time#units": "days since 2000-01-01", "time#calendar": "julian"}
    for name, header, expected in [("imerg", "AlgorithmID=3IMERGHH;", "2000-01-11"), ("model", "", "2000-01-24")]:
        (tmp_path / name).mkdir()
        path = write_image(tmp_path / name / "a.tif", np.ones((2, 2)), "EPSG:4326", rasterio.Affine(1, 0, 1, 0, -1, 5))
        with rasterio.open(path, "r+") as image:
            image.update_tags(**items, **{"NC_GLOBAL#FileHeader": header})
            image.update_tags(1, NETCDF_DIM_time=10)
        if name == "model":
            with pytest.raises(kelvin.IngestError, match="--calendar julian --save-layout"):
                client.ingest("model_tif", path)
            client.ingest("model_tif", path, calendar="julian", save_layout=True)
        assert aggregate_file(client, path, "max", "time") == [np.datetime64(expected, "s").astype(int)]


def test_saved_calendar_settles_later_files(client: kelvin.Client, tmp_path: Path) -> None:
    for day in (10, 11):
        time = ((), day, {"units": "days since 2000-01-01", "calendar": "julian"})
        grid = xr.Dataset({"rain": (("lat", "lon"), [[1.0]])}, {"time": time, "lat": [1], "lon": [2]})
        grid.to_netcdf(tmp_path / f"{day}.nc")
    dataset = f"{tmp_path.name}_nc"
    with pytest.raises(kelvin.IngestError, match="--calendar standard --save-layout"):
        client.ingest(dataset, tmp_path / "10.nc")
    [first] = client.ingest(dataset, tmp_path / "10.nc", calendar="standard", save_layout=True)
    assert client.ingest(dataset, tmp_path / "10.nc")[0].version == first.version
    assert aggregate_file(client, tmp_path / "11.nc", "max", "time") == [np.datetime64("2000-01-12", "s").astype(int)]
