"""Files whose codes and zones have two interpretations are refused, and read once that is settled."""

from pathlib import Path
from typing import Any

import pytest
import xarray as xr

import kelvin


def query_maximum(cluster_directory: Path, path: Path, expression: str, **options: Any) -> float:
    client = kelvin.connect(cluster_directory)
    client.ingest(path.stem, path, **options)
    aggregates = {"maximum": {"op": "max", "value": expression}}
    query = {"dataset": path.stem, "bbox": [-180, -90, 180, 90], "grid": {"width": 1, "height": 1}}
    return client.query({**query, "aggregates": aggregates})["maximum"].values.item()


def test_longitude_code_near_a_track_is_no_position(cluster_directory: Path, tmp_path: Path) -> None:
    lon = ("point", [177.0, 178.0, 181.0, 179.0], {"valid_range": [-180.0, 180.0]})
    variables = {"lat": ("point", [1.0, 2.0, 3.0, 4.0]), "lon": lon, "speed": ("point", [1.0, 1.0, 9.0, 1.0])}
    xr.Dataset(variables, attrs={"time_coverage_start": "2026-01-01"}).to_netcdf(tmp_path / "track.nc")
    with pytest.raises(kelvin.IngestError, match="--valid-range"):
        query_maximum(cluster_directory, tmp_path / "track.nc", "speed")
    assert query_maximum(cluster_directory, tmp_path / "track.nc", "speed", valid_ranges={"lon": (-180, 180)}) == 1


@pytest.mark.parametrize(("zone", "expected_seconds"), [("UTC", 36_060), ("UTC+10", 60)])
def test_text_times_need_a_zone_beside_that_of_the_file(
    cluster_directory: Path, tmp_path: Path, zone: str, expected_seconds: int
) -> None:
    times = ("point", ["1970-01-01 10:00:00", "1970-01-01 10:01:00"])
    variables = {"lat": ("point", [1.0, 2.0]), "lon": ("point", [1.0, 2.0]), "time": times}
    file, path = xr.Dataset(variables, attrs={"time_zone": "UTC+10"}), tmp_path / f"zoned_{expected_seconds}.nc"
    file.to_netcdf(path)
    with pytest.raises(kelvin.IngestError, match="ncatted -a time_zone"):
        query_maximum(cluster_directory, path, "time")
    file.time.attrs["time_zone"] = zone
    file.to_netcdf(path)
    assert query_maximum(cluster_directory, path, "time") == expected_seconds


def test_removed_values_are_warnings(cluster_directory: Path, tmp_path: Path) -> None:
    anomaly = ("point", [-0.5, 0.25, 0.5, 1.5], {"valid_min": 0.0})
    variables = {"lat": ("point", [1.0, 2.0, 3.0, float("nan")]), "lon": ("point", [1.0, 2.0, 3.0, 4.0])}
    for day in (1, 2):
        file = xr.Dataset({**variables, "anomaly": anomaly}, attrs={"time_coverage_start": f"2026-01-0{day}"})
        file.to_netcdf(tmp_path / f"{day}.nc")
    with pytest.warns(UserWarning, match="valid") as records:
        kelvin.connect(cluster_directory).ingest("removed_values", tmp_path)
    assert [(str(record.message), record.filename) for record in records if record.category is UserWarning] == [
        ("2 reading(s) have no valid lat, lon or time", __file__),
        ("2 value(s) of anomaly are outside its valid range", __file__),
    ]
