"""The `weight` and `where` of an aggregate, against rational arithmetic."""

from fractions import Fraction
from pathlib import Path

import numpy as np
import pytest
import xarray as xr

import kelvin


def test_weighted_aggregates_are_exact(cluster_directory: Path, tmp_path: Path) -> None:
    random = np.random.default_rng(1)
    value, weight, lat, lon = random.uniform(-1, 1, (4, 5000))
    value[::7] = weight[::11] = np.nan
    xr.Dataset(
        {"value": ("point", value, {"units": "K"}), "weight": ("point", weight)},
        coords={"lat": ("point", lat), "lon": ("point", lon), "time": np.datetime64("2026-01-01", "ns")},
    ).to_netcdf(tmp_path / "points.nc")
    client = kelvin.connect(cluster_directory)
    client.ingest("weights", tmp_path)
    weighted = {"value": "value", "weight": "weight", "where": "lat > 0"}
    query = {"dataset": "weights", "bbox": [-1, -1, 1, 1], "grid": {"resolution": 2}}
    aggregates = {
        "total": {"op": "sum", **weighted},
        "average": {"op": "mean", **weighted},
        "positive": {"op": "count", "where": "value > 0"},
        "largest": {"op": "max", "value": "value", "where": "value < 0"},
    }
    result = client.query(query | {"aggregates": aggregates})

    is_used = (lat > 0) & ~np.isnan(value * weight)
    expected_sum = float(sum(Fraction(v) * Fraction(w) for v, w in zip(value[is_used], weight[is_used], strict=True)))
    assert result.total.item() == expected_sum
    assert result.average.item() == expected_sum / float(sum(map(Fraction, weight[is_used])))
    assert result.positive.item() == (value > 0).sum()
    assert result.largest.item() == value[value < 0].max()
    assert result.average.units == result.largest.units == "K"
    assert "(weighted" in result.average.cell_methods
    with pytest.raises(kelvin.KelvinError, match=r'aggregates\.largest.*"weight"'):
        client.query(query | {"aggregates": {"largest": {"op": "max", **weighted}}})
