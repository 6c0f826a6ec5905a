"""Files that declare different quantities do not share a variable."""

import json
from pathlib import Path

import numpy as np
import pytest
import rasterio
import xarray as xr
from clusters.local import LocalCluster

import kelvin


@pytest.fixture(scope="module")
def client(cluster_directory: Path) -> kelvin.Client:
    return kelvin.connect(cluster_directory)


def write_raster(directory: Path, day: int, description: str = "", file_units: str = "", **band_items: str) -> Path:
    path = directory / f"day{day}.tif"
    transform = rasterio.Affine(1, 0, 20, 0, -1, 11)
    with rasterio.open(path, "w", "GTiff", 1, 1, 1, "EPSG:4326", transform, "float32") as raster:
        raster.write(np.full((1, 1, 1), day, "float32"))
        raster.update_tags(time_coverage_start=f"2026-01-0{day}", units=file_units)
        raster.update_tags(1, **band_items)
        raster.set_band_description(1, description)
    return path


def write_grid(directory: Path, day: int, dimensions: tuple[str, ...] = (), **attributes: object) -> Path:
    path = directory / f"day{day}.nc"
    values = np.full((2,) * len(dimensions) + (2, 3), day, "int8")
    coordinates = {"lat": [1.0, 2.0], "lon": [1.0, 2.0, 3.0], "time": np.datetime64(f"2026-01-0{day}", "ns")}
    xr.Dataset({"t": ((*dimensions, "lat", "lon"), values, attributes)}, coordinates).to_netcdf(path)
    return path


def assert_conflict(client: kelvin.Client, dataset: str, path: Path, pattern: str) -> None:
    with pytest.raises(kelvin.IngestError, match=pattern) as failure:
        client.ingest(dataset, path)
    assert failure.value.code == "conflict"


def test_band_descriptions_must_agree_but_for_dates(client: kelvin.Client, tmp_path: Path) -> None:
    client.ingest("descriptions", write_raster(tmp_path, 1, "S1A_20260101T0530_VV"))
    client.ingest("descriptions", write_raster(tmp_path, 2, "S1B_20260102T0612_VV"))
    client.ingest("descriptions", write_raster(tmp_path, 3))
    other = write_raster(tmp_path, 4, "S1A_20260104T0530_VH")
    assert_conflict(client, "descriptions", other, "vh.*vv.*--match-by-index")
    client.ingest("descriptions", other, match_by_index=True)
    client.ingest("levels", write_raster(tmp_path, 5, "T 850 hPa 31-Jan-2026"))
    client.ingest("levels", write_raster(tmp_path, 6, "T 850 hPa 2026-02-01T06:00"))
    assert_conflict(client, "levels", write_raster(tmp_path, 7, "T 500 hPa 2026-02-02"), "t 500 hpa.*t 850 hpa")


def test_units_outside_the_band_must_agree(client: kelvin.Client, tmp_path: Path) -> None:
    client.ingest("units", write_raster(tmp_path, 1, GRIB_UNIT="[K]"))
    client.ingest("units", write_raster(tmp_path, 2, file_units="kelvin"))
    assert_conflict(client, "units", write_raster(tmp_path, 3, GRIB_UNIT="[C]"), 'units "C"')
    assert_conflict(client, "units", write_raster(tmp_path, 4), "no units")


def test_stac_units_and_names_must_agree(cluster: LocalCluster, tmp_path: Path) -> None:
    def ingest_item(day: int, unit: str, name: str, status: int) -> str:
        asset = {
            "href": write_raster(tmp_path, day).name,
            "raster:bands": [{"unit": unit}],
            "eo:bands": [{"name": name}],
        }
        item = {"type": "Feature", "stac_version": "1.0.0", "id": str(day), "properties": {}, "assets": {"data": asset}}
        path = tmp_path / f"{day}.json"
        path.write_text(json.dumps(item))
        return str(cluster.run_command("ingest", "stac", "--stac", path, status=status))

    ingest_item(1, "K", "B10", 0)
    ingest_item(2, "kelvin", "B10", 0)
    assert 'has the units "degC", but in live tiles' in ingest_item(3, "degC", "B10", 2)
    assert 'has the STAC band name "b11", but in live tiles' in ingest_item(4, "K", "B11", 2)


def test_attributes_must_agree(client: kelvin.Client, tmp_path: Path) -> None:
    flags = {"flag_values": np.int8([0, 1]), "flag_meanings": "clear cloudy"}
    client.ingest("attributes", write_grid(tmp_path, 1, (), standard_name="upward_flux", positive="up", **flags))
    client.ingest("attributes", write_grid(tmp_path, 2))
    assert_conflict(client, "attributes", write_grid(tmp_path, 3, standard_name="downward_flux"), "standard_name")
    swapped = write_grid(tmp_path, 4, flag_values=np.int8([0, 1]), flag_meanings="cloudy clear")
    assert_conflict(client, "attributes", swapped, "code of the flag")
    other = write_grid(tmp_path, 5, positive="down")
    assert_conflict(client, "attributes", other, "positive.*--assume-same-groups")
    client.ingest("attributes", other, assume_same_groups=True)


def test_further_dimensions_must_agree(client: kelvin.Client, tmp_path: Path) -> None:
    client.ingest("dimensions", write_grid(tmp_path, 1, ("band", "view")))
    assert_conflict(client, "dimensions", write_grid(tmp_path, 2), "no further dimensions.*band,view")
    assert_conflict(client, "dimensions", write_grid(tmp_path, 3, ("view", "band")), "view,band.*band,view")


def test_one_command_commits_only_one_quantity(client: kelvin.Client, tmp_path: Path) -> None:
    for day in range(1, 9):
        write_grid(tmp_path, day, positive="up" if day % 2 else "down")
    with pytest.raises(kelvin.IngestError) as failure:
        client.ingest("concurrent", tmp_path)
    days = [int(acknowledgement.tile_id[3]) for acknowledgement in failure.value.acknowledgements]
    assert sorted(days) in ([1, 3, 5, 7], [2, 4, 6, 8])


@pytest.mark.xfail(raises=pytest.fail.Exception, reason="K952: bands without labels are matched by index")
def test_bands_without_labels_in_another_order_are_not_mixed(client: kelvin.Client, tmp_path: Path) -> None:
    def write_bands(name: str, day: int, **values_by_polarization: float) -> Path:
        transform = rasterio.Affine(1, 0, 20, 0, -1, 11)
        with rasterio.open(tmp_path / name, "w", "GTiff", 1, 1, 2, "EPSG:4326", transform, "float32") as raster:
            raster.write(np.float32(list(values_by_polarization.values())).reshape(2, 1, 1))
            raster.update_tags(time_coverage_start=f"2026-01-0{day}")
        return tmp_path / name

    swapped, ordinary = write_bands("swapped.tif", 2, vh=3, vv=4), write_bands("ordinary.tif", 2, vv=3, vh=4)
    assert swapped.read_bytes() == ordinary.read_bytes()
    client.ingest("unlabelled", write_bands("first.tif", 1, vv=1, vh=2))
    with pytest.raises(kelvin.IngestError):
        client.ingest("unlabelled", swapped)
