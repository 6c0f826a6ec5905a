"""Results that stay open while the catalog is restored."""

import pickle
from pathlib import Path

import pytest
import xarray as xr
from clusters.local import LocalCluster
from clusters.restores import run_repeatable_query

from kelvin.errors import ConflictError


def test_open_result_is_never_misread_after_its_chunk_shape_has_changed(distribution: Path, tmp_path: Path) -> None:
    cluster = LocalCluster(distribution / "bin/kelvin", tmp_path / "cluster")
    with run_repeatable_query(cluster) as (query, repeat_query):
        geotiff_path = f"/v1/queries/{query.id}/arrays/sst.tif"
        expected_geotiff = cluster.send_request("GET", geotiff_path, cluster.token).data
        expected = query.get_result(lazy=True).load()
        result = query.get_result(lazy=True)
        pickled_result = pickle.dumps(result)

        repeat_query()

        reopened = query.get_result(lazy=True)
        assert reopened["sst"].encoding["chunks"] != result["sst"].encoding["chunks"]
        xr.testing.assert_equal(reopened, expected)
        for stale_result in (result, pickle.loads(pickled_result)):
            with pytest.raises(ConflictError, match="open the result again"):
                stale_result["sst"].sel(lat=slice(-80, -55), lon=slice(-60, -5)).load()
        # GDAL keeps the offsets of an open file, so no byte may depend on the chunk shape.
        response = cluster.send_request("GET", geotiff_path, cluster.token)
        assert response.status == 200
        assert response.data == expected_geotiff
