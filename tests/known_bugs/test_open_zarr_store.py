"""K1341: a generic Zarr reader keeps its chunk shape when a restore makes the query run again with another."""

import pytest
import xarray as xr
from clusters.local import LocalCluster
from clusters.restores import run_repeatable_query


@pytest.mark.xfail(raises=pytest.fail.Exception, reason="K1341: a chunk's key does not name the chunk shape")
def test_open_zarr_store_has_its_values_after_a_restore(cluster: LocalCluster) -> None:
    with run_repeatable_query(cluster) as (query, repeat_query):

        def open_region() -> xr.DataArray:
            url = f"{cluster.get_endpoints()[0]}/v1/queries/{query.id}/result.zarr"
            options = {"headers": {"Authorization": f"Bearer {cluster.token}"}}
            dataset = xr.open_zarr(url, chunks=None, storage_options=options)
            return dataset["sst"].sel(lat=slice(-80, -55), lon=slice(-60, -5))

        expected, region = open_region().load(), open_region()
        assert expected.count() > 0
        repeat_query()
        assert open_region().equals(expected)
        if region.count() == 0:
            pytest.fail(f"expected {int(expected.count())} cells with a value, and read only NaN")
        assert region.equals(expected)
