"""Open bugs in files whose codes and zones have two interpretations. A refusal would pass."""

from pathlib import Path

import pytest
import xarray as xr

import kelvin


def query_maximum(cluster_directory: Path, path: Path, expression: str) -> float | None:
    """Returns None if the file is refused."""
    client = kelvin.connect(cluster_directory)
    try:
        client.ingest(path.stem, path)
    except kelvin.IngestError:
        return None
    aggregates = {"maximum": {"op": "max", "value": expression}}
    query = {"dataset": path.stem, "bbox": [-180, -90, 180, 90], "grid": {"width": 1, "height": 1}}
    return client.query({**query, "aggregates": aggregates})["maximum"].values.item()


@pytest.mark.xfail(raises=AssertionError, strict=True, reason="K817: a code near the track becomes a position")
def test_longitude_code_near_a_track_stays_missing(cluster_directory: Path, tmp_path: Path) -> None:
    lon = ("point", [177.0, 178.0, 181.0, 179.0], {"valid_range": [-180.0, 180.0]})
    variables = {"lat": ("point", [1.0, 2.0, 3.0, 4.0]), "lon": lon, "speed": ("point", [1.0, 1.0, 9.0, 1.0])}
    xr.Dataset(variables, attrs={"time_coverage_start": "2026-01-01"}).to_netcdf(tmp_path / "track.nc")
    assert query_maximum(cluster_directory, tmp_path / "track.nc", "speed") in (None, 1)


@pytest.mark.xfail(raises=AssertionError, strict=True, reason="K818: text times ignore the file's time_zone")
def test_text_times_have_the_zone_of_the_file(cluster_directory: Path, tmp_path: Path) -> None:
    times = ("point", ["1970-01-01 10:00:00", "1970-01-01 10:01:00"])
    variables = {"lat": ("point", [1.0, 2.0]), "lon": ("point", [1.0, 2.0]), "time": times}
    xr.Dataset(variables, attrs={"time_zone": "UTC+10"}).to_netcdf(tmp_path / "zoned.nc")
    assert query_maximum(cluster_directory, tmp_path / "zoned.nc", "time") in (None, 60)
