from pathlib import Path

import numpy as np
import pytest
import xarray as xr

import kelvin


@pytest.fixture(scope="module")
def client(cluster_directory: Path) -> kelvin.Client:
    return kelvin.connect(cluster_directory)


def write_granule(path: Path, value: float, units: str = "K", day: int = 1, data_type: str = "float32") -> Path:
    xr.Dataset(
        {"sst": (("lat", "lon"), np.full((2, 3), value, data_type), {"units": units})},
        coords={
            "lat": ("lat", [1.1, 2.2], {"units": "degrees_north"}),
            "lon": ("lon", [1.1, 2.2, 3.3], {"units": "degrees_east"}),
            "time": np.datetime64(f"2026-01-{day:02}", "ns"),
        },
    ).to_netcdf(path)
    return path


def query_count_and_mean(client: kelvin.Client, dataset: str, **options: int) -> tuple[int, float]:
    aggregates = {"n": {"op": "count"}, "sst": {"op": "mean", "value": "sst"}}
    query = {"dataset": dataset, "bbox": [0, 0, 10, 10], "grid": {"resolution": 10}, "aggregates": aggregates}
    result = client.query({**query, **options})
    return result["n"].values.item(), result["sst"].values.item()


def test_other_units_are_refused(client: kelvin.Client, tmp_path: Path) -> None:
    client.ingest("units", write_granule(tmp_path / "a.nc", 290))
    with pytest.raises(kelvin.IngestError, match=r'units "Celsius".*units "K"'):
        client.ingest("units", write_granule(tmp_path / "b.nc", 20, "Celsius", day=2))
    client.ingest("units", write_granule(tmp_path / "c.nc", 292, "kelvin", day=3))
    unlabelled = write_granule(tmp_path / "d.nc", 294, "", day=4)
    with pytest.raises(kelvin.IngestError, match=r"no units.*--units"):
        client.ingest("units", unlabelled)
    with pytest.raises(kelvin.IngestError, match=r"variables are \[sst\]"):
        client.ingest("units", unlabelled, units={"SST": "K"})
    client.ingest("units", unlabelled, units={"sst": "K"})
    assert query_count_and_mean(client, "units") == (18, 292)
    assert client.describe_dataset("units")["variables"][-1]["units"] == "K"


def test_reprocessed_granule_is_counted_once(client: kelvin.Client, tmp_path: Path) -> None:
    (first,) = client.ingest("reprocessed", write_granule(tmp_path / "v1.nc", 290))
    reprocessed = write_granule(tmp_path / "v2.nc", 292)
    with pytest.raises(kelvin.IngestError, match=r'live tile "v1\.nc".*--replace.*--keep-both'):
        client.ingest("reprocessed", reprocessed)
    (second,) = client.ingest("reprocessed", reprocessed, replace=True)
    assert second.superseded_tile_ids == ["v1.nc"]
    assert client.ingest("reprocessed", reprocessed) == [second]
    assert query_count_and_mean(client, "reprocessed") == (6, 292)
    assert query_count_and_mean(client, "reprocessed", snapshot_version=first.version) == (6, 290)
    client.ingest("reprocessed", tmp_path / "v1.nc", keep_both=True)
    assert query_count_and_mean(client, "reprocessed") == (12, 291)


def test_files_of_one_ingest_do_not_supersede_each_other(client: kelvin.Client, tmp_path: Path) -> None:
    write_granule(tmp_path / "scene_B4.nc", 4)
    write_granule(tmp_path / "scene_B5.nc", 5)
    with pytest.raises(kelvin.IngestError, match="same positions and times") as failure:
        client.ingest("bands", tmp_path, replace=True)
    (acknowledgement,) = failure.value.acknowledgements
    with pytest.raises(kelvin.IngestError, match="same positions and times") as failure:
        client.ingest("bands", tmp_path, replace=True)
    assert failure.value.acknowledgements == [acknowledgement]
    assert [tile["tile_id"] for tile in client.list_tiles("bands")] == [acknowledgement.tile_id]


def test_duplicate_is_found_in_another_order_and_longitude_convention(client: kelvin.Client, tmp_path: Path) -> None:
    granule = xr.load_dataset(write_granule(tmp_path / "source.nc", 290))
    granule.assign_coords(lon=granule.lon.copy(data=granule.lon - 20)).to_netcdf(tmp_path / "a.nc")
    flipped = granule.assign_coords(lon=granule.lon.copy(data=granule.lon + 340)).isel(lat=[1, 0])
    flipped.transpose().to_netcdf(tmp_path / "b.nc")
    granule.assign_coords(lon=granule.lon.copy(data=granule.lon - 20.001)).to_netcdf(tmp_path / "c.nc")
    client.ingest("layouts", tmp_path / "a.nc")
    with pytest.raises(kelvin.IngestError) as failure:
        client.ingest("layouts", tmp_path / "c.nc", replace=True)
    assert failure.value.code == "conflict"
    client.ingest("layouts", tmp_path / "c.nc", keep_both=True)
    (acknowledgement,) = client.ingest("layouts", tmp_path / "b.nc", replace=True)
    assert acknowledgement.superseded_tile_ids == ["a.nc"]


def test_deleted_tile_leaves_the_types_and_units_of_results(client: kelvin.Client, tmp_path: Path) -> None:
    aggregates = {"bare": {"op": "max", "value": "sst"}, "derived": {"op": "max", "value": "sst * 2 + 1"}}
    query = {"dataset": "types", "bbox": [0, 0, 10, 10], "grid": {"resolution": 10}, "aggregates": aggregates}

    def describe_arrays(**options: int) -> list[tuple[str, str | None]]:
        result = client.query({**query, **options})
        return [(str(result[name].dtype), result[name].attrs.get("units")) for name in aggregates]

    (first,) = client.ingest("types", write_granule(tmp_path / "a.nc", 290, "kelvin"))
    expected = [("float32", "kelvin"), ("float32", None)]
    assert describe_arrays() == expected
    client.ingest("types", write_granule(tmp_path / "b.nc", 290.1, "K", day=2, data_type="float64"))
    assert describe_arrays() == [("float64", "K"), ("float64", None)]
    client.delete_tile("types", "b.nc")
    assert describe_arrays() == describe_arrays(snapshot_version=first.version) == expected
