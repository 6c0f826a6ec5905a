"""What files state beside their readings: levels, masks, groups, and revised positions or times."""

from pathlib import Path
from typing import Any

import h5py  # type: ignore[import-untyped]
import netCDF4
import numpy as np
import pytest
import xarray as xr

import kelvin


@pytest.fixture(scope="module")
def client(cluster_directory: Path) -> kelvin.Client:
    return kelvin.connect(cluster_directory)


def create_grid(day: int = 1, **values: float) -> xr.Dataset:
    return xr.Dataset(
        {name: (("lat", "lon"), np.full((2, 3), value, "float32")) for name, value in values.items()},
        coords={"lat": [1.1, 2.2], "lon": [1.1, 2.2, 3.3], "time": np.datetime64(f"2026-01-{day:02}", "ns")},
    )


def create_swath(lon_shift: float = 0, shift_milliseconds: int = 0, **attributes: str) -> xr.Dataset:
    rows, columns = np.mgrid[:40, :30]
    times = np.datetime64("2026-01-01", "ms") + (np.arange(40) * 1500 + shift_milliseconds).astype("m8[ms]")
    return xr.Dataset(
        {"sst": (("y", "x"), np.ones(rows.shape))},
        coords={
            "lat": (("y", "x"), 1 + 0.01 * rows + 0.001 * columns),
            "lon": (("y", "x"), 1 + 0.01 * columns + lon_shift),
            "time": ("y", times),
        },
        attrs=attributes,
    )


def write_file(dataset: xr.Dataset, path: Path) -> Path:
    dataset.to_netcdf(path)
    return path


def write_groups(path: Path, day_number: int, **values: float) -> Path:
    write_file(create_grid(day_number), path)
    with netCDF4.Dataset(path, "a") as file:
        for group, value in values.items():
            file.createGroup(group).createVariable("sst", "f4", ("lat", "lon"))[:] = value
    return path


def query_sum(client: kelvin.Client, dataset: str, value: str, **options: Any) -> xr.DataArray:
    query = {"dataset": dataset, "bbox": [0, 0, 10, 10], "grid": {"resolution": 10}}
    return client.query({**query, "aggregates": {"sum": {"op": "sum", "value": value}}, **options})["sum"]


def test_replace_supersedes_only_the_same_level(client: kelvin.Client, tmp_path: Path) -> None:
    low = write_file(create_grid(ua=1).assign_coords(height=10.0), tmp_path / "low.nc")
    high = write_file(create_grid(ua=2).expand_dims(height=[100]), tmp_path / "high.nc")
    revised = write_file(create_grid(ua=3).assign(height=np.float32(100)), tmp_path / "revised.nc")
    first = client.ingest("levels", low)
    assert client.ingest("levels", high, replace=True)[0].superseded_tile_ids == []
    assert client.ingest("levels", revised, replace=True)[0].superseded_tile_ids == ["high.nc"]
    assert client.ingest("levels", low) == first
    assert query_sum(client, "levels", "ua * height").item() == 6 * (10 + 300)


@pytest.mark.parametrize(("first", "second"), [([1000, 850], [500, 250]), (["r1"], ["r2"])])
def test_coordinate_that_is_no_variable_is_never_superseded(
    client: kelvin.Client, tmp_path: Path, first: list[Any], second: list[Any]
) -> None:
    dataset = f"layers_{first[0]}"
    client.ingest(dataset, write_file(create_grid(ua=1).expand_dims(layer=first), tmp_path / "a.nc"))
    other = write_file(create_grid(ua=2).expand_dims(layer=second), tmp_path / "b.nc")
    with pytest.raises(kelvin.IngestError, match=r'"layer" differs|would be named ua_0'):
        client.ingest(dataset, other, replace=True)
    revised = write_file(create_grid(ua=3).expand_dims(layer=first), tmp_path / "c.nc")
    assert client.ingest(dataset, revised, replace=True)[0].superseded_tile_ids == ["a.nc"]


@pytest.mark.filterwarnings("ignore:.*is named")
def test_component_denotes_one_level_in_all_tiles(client: kelvin.Client, tmp_path: Path) -> None:
    def write_levels(day: int, levels: list[int]) -> Path:
        factors = xr.DataArray(levels, coords={"level": levels})
        return write_file(create_grid(day, t=1) * factors, tmp_path / f"{day}.nc")

    client.ingest("components", write_levels(1, [500, 850]))
    with pytest.warns(UserWarning, match=r"t\[850\] is named t_1"):
        first = client.ingest("components", write_levels(2, [850, 500, 1000]))
    assert client.ingest("components", tmp_path / "2.nc") == first
    with pytest.raises(kelvin.IngestError, match=r"t\[250\] would be named t_0, which is t\[500\]"):
        client.ingest("components", write_levels(3, [250, 850]))
    sums = [query_sum(client, "components", f"t_{index}").item() for index in range(3)]
    assert sums == [12 * 500, 12 * 850, 6 * 1000]


@pytest.mark.filterwarnings("ignore:.*is named")
def test_auxiliary_coordinate_identifies_a_level(client: kelvin.Client, tmp_path: Path) -> None:
    for day, levels in [(1, [500, 850]), (2, [850, 500])]:
        factors = xr.DataArray(levels, dims="level", coords={"pressure": ("level", levels)})
        write_file(create_grid(day, t=1) * factors, tmp_path / f"{day}.nc")
    client.ingest("auxiliary_levels", tmp_path / "1.nc")
    with pytest.warns(UserWarning, match=r"t\[850\] is named t_1"):
        client.ingest("auxiliary_levels", tmp_path / "2.nc")
    assert [query_sum(client, "auxiliary_levels", f"t_{index}").item() for index in range(2)] == [12 * 500, 12 * 850]


@pytest.mark.filterwarnings("ignore:.*is named")
@pytest.mark.parametrize("kind", ["per_file", "text", "slash", "repeated", "units"])
def test_level_keeps_its_name_however_files_state_it(client: kelvin.Client, tmp_path: Path, kind: str) -> None:
    for day, levels in [(1, [500, 850, 1000]), (2, [850, 1000, 500])]:
        scale, units = (1, "millibars") if day == 1 else (100, "Pa")
        coordinates_by_kind: dict[str, dict[str, Any]] = {
            "per_file": {
                "level": np.searchsorted([0, 500, 850], levels),
                "scene": ("level", [f"scene_{day}"] * 3),
                "source": ("level", [f"{day}_{level}.tif" for level in levels]),
                "acquired": ("level", np.datetime64(f"2026-01-0{day}", "ns") + np.array(levels, "m8[s]")),
            },
            "text": {"label": ("level", [f"t.L{level}" for level in levels])},
            "slash": {"label": ("level", [{500: "a/b", 850: "a_b", 1000: "a%2Fb"}[level] for level in levels])},
            "repeated": {"level": np.minimum(levels, 850), "top": ("level", np.maximum(levels, 850))},
            "units": {"level": ("level", np.multiply(levels, scale), {"units": units})},
        }
        factors = xr.DataArray(levels, dims="level", coords=coordinates_by_kind[kind])
        path = write_file(create_grid(day, t=1) * factors, tmp_path / f"{day}.nc")
        # The coordinate "acquired" is a second time.
        client.ingest(f"levels_{kind}", path, time="time" if kind == "per_file" else None)
    sums = [query_sum(client, f"levels_{kind}", f"t_{index}").item() for index in range(3)]
    assert sums == [12 * 500, 12 * 850, 12 * 1000]


@pytest.mark.filterwarnings("ignore:.*is named")
@pytest.mark.parametrize("first_number", [0, 1, 2])
def test_numbered_level_must_keep_its_pressure(client: kelvin.Client, tmp_path: Path, first_number: int) -> None:
    def write_levels(day: int, pressures: list[int], indices: list[int]) -> Path:
        coordinates = {"level": first_number + np.arange(3), "pressure": ("level", pressures)}
        factors = xr.DataArray(pressures, dims="level", coords=coordinates).isel(level=indices)
        return write_file(create_grid(day, t=1) * factors, tmp_path / f"{day}.nc")

    dataset = f"numbered_{first_number}"
    client.ingest(dataset, write_levels(1, [500, 850, 1000], [0, 1, 2]))
    client.ingest(dataset, write_levels(2, [500, 850, 1000], [0, 2]))
    with pytest.raises(kelvin.IngestError, match="would be named t_0"):
        client.ingest(dataset, write_levels(3, [850, 500, 1000], [0, 1, 2]))
    assert [query_sum(client, dataset, f"t_{index}").item() for index in range(3)] == [12 * 500, 6 * 850, 12 * 1000]


def test_text_that_all_bands_share_identifies_them(client: kelvin.Client, tmp_path: Path) -> None:
    for day, polarization in [(1, "V"), (2, "V"), (3, "H")]:
        coordinates = {"frequency": ("band", [19, 37]), "polarization": ("band", [polarization] * 2)}
        factors = xr.DataArray([1, 2], dims="band", coords=coordinates)
        write_file(create_grid(day, s=1) * factors, tmp_path / f"{day}.nc")
    client.ingest("polarizations", [tmp_path / "1.nc", tmp_path / "2.nc"])
    with pytest.raises(kelvin.IngestError, match=r"s\[19;H\] would be named s_0, which is s\[19;V\]"):
        client.ingest("polarizations", tmp_path / "3.nc")
    assert query_sum(client, "polarizations", "s_0").item() == 12


def test_names_with_one_identifier_are_a_conflict(client: kelvin.Client, tmp_path: Path) -> None:
    client.ingest("identifiers", write_file(create_grid(1, value=1).rename(value="a+b"), tmp_path / "1.nc"))
    difference = write_file(create_grid(2, value=100).rename(value="a-b"), tmp_path / "2.nc")
    with pytest.raises(kelvin.IngestError, match=r"a-b would be named a_b, which is a\+b.*--assume-same-groups"):
        client.ingest("identifiers", difference)
    assert query_sum(client, "identifiers", "a_b").item() == 6
    client.ingest("identifiers", difference, assume_same_groups=True)
    assert query_sum(client, "identifiers", "a_b").item() == 606


@pytest.mark.parametrize("kind", ["fractions", "single", "scalar", "axis", "suffix", "rows"])
def test_polarization_always_identifies_a_band(client: kelvin.Client, tmp_path: Path, kind: str) -> None:
    paths = []
    for day, polarization in enumerate("VVH", 1):
        bands = create_grid(day, bt=1).expand_dims(frequency=[19.35, 37])
        bands = bands.assign_coords(polarization=("frequency", [polarization] * 2))
        layouts = {
            "fractions": bands,
            "suffix": bands.rename(polarization="polarization_name"),
            "rows": bands.assign_coords(polarization=(("lat", "frequency"), np.full((2, 2), polarization))),
            "single": bands.isel(frequency=[0]),
            "scalar": bands.isel(frequency=0),
            "axis": create_grid(day, bt=1).expand_dims(band=[polarization]),
        }
        paths.append(write_file(layouts[kind], tmp_path / f"{day}.nc"))
    assert len(client.ingest(f"polarized_{kind}", paths[:2])) == 2
    with pytest.raises(kelvin.IngestError, match=r"H\] would be named bt"):
        client.ingest(f"polarized_{kind}", paths[2])


def test_files_of_single_bands_are_accepted(client: kelvin.Client, tmp_path: Path) -> None:
    bands = create_grid(bt=1).expand_dims(frequency=[19.35, 37])
    granules = [
        create_grid(red=1, land_mask=1).assign_coords(band="red"),
        create_grid(nir=1, land_mask=1).assign_coords(band="nir"),
        create_grid(blue=1).assign_coords(band="first.tif"),
        create_grid(blue=1).assign_coords(band="second.tif"),
        bands.assign_coords(polarization="V"),
        bands.assign_coords(polarization=("frequency", ["V", "V"])),
    ]
    for day, granule in enumerate(granules, 1):
        write_file(granule.assign_coords(time=create_grid(day).time), tmp_path / f"{day}.nc")
    assert len(client.ingest("single_bands", tmp_path)) == len(granules)


def test_polarizations_of_two_dimensions_identify_bands(client: kelvin.Client, tmp_path: Path) -> None:
    for day, polarizations in [(1, ["V", "H"]), (2, ["H", "V"])]:
        bands = create_grid(day, bt=1).expand_dims(frequency=[19.35, 37]).expand_dims("time")
        write_file(bands.assign_coords(polarization=(("time", "frequency"), [polarizations])), tmp_path / f"{day}.nc")
    client.ingest("polarization_table", tmp_path / "1.nc")
    with pytest.raises(kelvin.IngestError):
        client.ingest("polarization_table", tmp_path / "2.nc")


@pytest.mark.filterwarnings("ignore:.*is named")
@pytest.mark.parametrize("kind", ["text", "transposed", "unlisted", "frequency", "pressure"])
def test_coordinate_of_any_rank_identifies_components(client: kelvin.Client, tmp_path: Path, kind: str) -> None:
    for day, order in [(1, [0, 1]), (2, [1, 0])]:
        bands = (create_grid(day, bt=1) * xr.DataArray([1, 100], dims="band")).expand_dims("time")
        layouts = {
            "text": bands.assign_coords(polarization=(("time", "band"), [["V", "H"]])),
            "transposed": bands.assign_coords(
                angle=xr.DataArray([52.812, 49.237], dims="band") * xr.ones_like(bands.bt)
            ),
            "unlisted": bands.assign(polarization=("band", ["V", "H"])),
            "frequency": bands.assign_coords(frequency=(("time", "band"), [[19.35, 183.31]])),
            "pressure": bands.assign_coords(pressure=(("time", "band"), [[500, 925]])),
        }
        client.ingest(f"ranks_{kind}", write_file(layouts[kind].isel(band=order), tmp_path / f"{day}.nc"))
    assert [query_sum(client, f"ranks_{kind}", f"bt_{index}").item() for index in range(2)] == [12, 1200]
    if kind == "transposed":
        assert query_sum(client, f"ranks_{kind}", "angle_0").item() == pytest.approx(12 * 52.812)


def test_measured_heights_do_not_identify_levels(client: kelvin.Client, tmp_path: Path) -> None:
    for day, heights in [(1, [1457.3, 5574.1]), (2, [1461.8, 5569.5])]:
        levels = create_grid(day, t=1).expand_dims(level=[1, 2]).expand_dims("time")
        write_file(levels.assign_coords(height=(("time", "level"), [heights])), tmp_path / f"{day}.nc")
    assert len(client.ingest("measured_heights", tmp_path)) == 2


@pytest.mark.filterwarnings("ignore:.*is named")
@pytest.mark.parametrize("kind", ["vector", "table", "repeated", "levels"])
def test_flag_keeps_the_band_of_its_measurement(client: kelvin.Client, tmp_path: Path, kind: str) -> None:
    for day, order in [(1, [0, 1]), (2, [1, 0])]:
        bands = (create_grid(day, bt=1, qc=1) * xr.DataArray([1, 100], dims="band")).expand_dims("time")
        layouts = {
            "vector": bands.assign_coords(frequency=("band", [19.35, 37])),
            "table": bands.assign_coords(frequency=(("time", "band"), [[19.35, 37]])),
            "repeated": bands.assign_coords(band=[183.31, 183.31], sideband=("band", [3, 7])),
            "levels": bands.assign_coords(frequency=("band", [19.35, 37])).expand_dims(level=[500, 850]),
        }
        with netCDF4.Dataset(write_file(layouts[kind].isel(band=order), tmp_path / f"{day}.nc"), "a") as file:
            file["qc"].delncattr("coordinates")
    dataset = f"flags_{kind}"
    client.ingest(dataset, tmp_path / "1.nc")
    if kind in ("repeated", "levels"):
        with pytest.raises(kelvin.IngestError, match="would be named qc_"):
            client.ingest(dataset, tmp_path / "2.nc")
    else:
        client.ingest(dataset, tmp_path / "2.nc")
        assert query_sum(client, dataset, "bt_0", where="qc_0 == 1").item() == 12


@pytest.mark.parametrize("kind", ["cast", "padded", "satellites"])
def test_constant_measured_coordinate_may_differ(client: kelvin.Client, tmp_path: Path, kind: str) -> None:
    for day, values in [(1, [3.0, 17]), (2, [5.0, 22])]:
        rows = {"cast": [values], "padded": [values, [np.nan] * 2], "satellites": [values] * 2}[kind]
        indices = np.arange(len(rows))
        coordinates = {
            "prn" if kind == "satellites" else "z": (("profile", "obs"), rows),
            "lat": ("profile", 1.0 + indices),
            "lon": ("profile", 1.0 + indices),
            "time": ("profile", create_grid(day).time.values + indices.astype("m8[h]")),
        }
        write_file(xr.Dataset({"t": (("profile", "obs"), rows)}, coordinates), tmp_path / f"{day}.nc")
    assert len(client.ingest(f"measured_{kind}", tmp_path)) == 2


@pytest.mark.parametrize("has_band_numbers", [False, True])
def test_concatenations_of_any_length_agree(client: kelvin.Client, tmp_path: Path, has_band_numbers: bool) -> None:
    def create_step(day: int, polarizations: str = "VH") -> xr.Dataset:
        bands = create_grid(day, bt=1).expand_dims(band=[1, 2] if has_band_numbers else 2)
        return bands.assign_coords(frequency=("band", [23.8, 57.290344]), polarization=("band", list(polarizations)))

    dataset = f"concatenations_{int(has_band_numbers)}"
    for days in ([1, 2], [3]):
        series = xr.concat([create_step(day) for day in days], "time", coords="all")
        client.ingest(dataset, write_file(series, tmp_path / f"{days[0]}.nc"))
    client.ingest(dataset, write_file(create_step(4), tmp_path / "4.nc"))
    other = xr.concat([create_step(5, "RL")], "time", coords="all")
    with pytest.raises(kelvin.IngestError, match="would be named"):
        client.ingest(dataset, write_file(other, tmp_path / "5.nc"))


def test_brackets_of_a_name_are_compared(client: kelvin.Client, tmp_path: Path) -> None:
    client.ingest("brackets", write_file(create_grid(1, r=1).rename(r="r[1]"), tmp_path / "1.nc"))
    with pytest.raises(kelvin.IngestError, match="would be named r_1_"):
        client.ingest("brackets", write_file(create_grid(2, r=2).rename(r="r(1)"), tmp_path / "2.nc"))


@pytest.mark.filterwarnings("ignore:.*is named")
@pytest.mark.parametrize("day_count", [1, 2])
def test_corrected_level_coordinate_is_other_content(client: kelvin.Client, tmp_path: Path, day_count: int) -> None:
    def write_levels(day: int, levels: list[int]) -> Path:
        return write_file(
            create_grid(day, t=1) * xr.DataArray([1, 100], coords={"level": levels}), tmp_path / f"{day}.nc"
        )

    dataset = f"corrected_{day_count}"
    client.ingest(dataset, [write_levels(day + 1, [500, 850]) for day in range(day_count)])
    corrected = write_levels(1, [850, 500])
    with pytest.raises(kelvin.IngestError, match="different content"):
        client.ingest(dataset, corrected)
    replaced = client.ingest(dataset, corrected, replace=True)
    assert client.ingest(dataset, corrected) == replaced
    assert client.ingest(dataset, corrected, replace=True) == replaced
    assert query_sum(client, dataset, "t_0").item() == 6 * (100 + day_count - 1)


@pytest.mark.filterwarnings("ignore:.*is named")
@pytest.mark.parametrize(("file_name", "values"), [("a.nc", [1, 2]), ("a.nc", [3, 4]), ("b.nc", [5, 6])])
def test_replacement_of_only_tile_keeps_level_names(
    client: kelvin.Client, tmp_path: Path, file_name: str, values: list[int]
) -> None:
    def write_levels(name: str, levels: list[int], factors: list[int]) -> Path:
        return write_file(create_grid(t=1) * xr.DataArray(factors, coords={"level": levels}), tmp_path / name)

    dataset = f"only_tile_{values[0]}"
    client.ingest(dataset, write_levels("a.nc", [500, 850], [1, 2]))
    client.ingest(dataset, write_levels("a.nc", [850, 500], values), replace=True)
    path = write_levels(file_name, [850, 500], values)
    expected = client.ingest(dataset, path, replace=True)
    assert client.ingest(dataset, path, replace=True)[0].version == expected[0].version
    with pytest.raises(kelvin.IngestError, match=r"t\[250\] would be named t_0.*dataset delete-tile"):
        client.ingest(dataset, write_levels(file_name, [250, 850], [7, 8]), replace=True)
    assert query_sum(client, dataset, "t_0").item() == 6 * values[1]
    client.delete_tile(dataset, file_name)
    client.ingest(dataset, tmp_path / file_name)
    assert query_sum(client, dataset, "t_0").item() == 6 * 7


@pytest.mark.filterwarnings("ignore:.*is named")
@pytest.mark.parametrize("kind", ["plain", "numbered", "pressures"])
def test_measured_heights_must_keep_their_direction(client: kelvin.Client, tmp_path: Path, kind: str) -> None:
    def create_levels(day: int) -> xr.Dataset:
        levels = (create_grid(day, t=1) * xr.DataArray([1, 10, 100], dims="level")).transpose("lat", "level", "lon")
        heights = 100 * levels.t + np.random.default_rng(day).random(levels.t.shape)
        coordinates = {"plain": {}, "numbered": {"level": [1, 2, 3]}, "pressures": {"level": [850, 500, 250]}}
        return levels.assign_coords(height=heights).assign_coords(coordinates[kind])

    dataset = f"direction_{kind}"
    client.ingest(dataset, [write_file(create_levels(day), tmp_path / f"{day}.nc") for day in (1, 2)])
    client.ingest(dataset, write_file(create_levels(3).isel(level=[0, 1]), tmp_path / "3.nc"))
    descending = create_levels(4).isel(level=[2, 1, 0])
    if kind != "pressures":
        renumbered = descending.assign_coords(level=[1, 2, 3]) if kind == "numbered" else descending
        with pytest.raises(kelvin.IngestError, match=r"height order=descending.*--assume-same-groups"):
            client.ingest(dataset, write_file(renumbered, tmp_path / "4.nc"))
    if kind != "plain":
        client.ingest(dataset, write_file(descending, tmp_path / "4.nc"))
    assert query_sum(client, dataset, "t_0").item() == (18 if kind == "plain" else 24)


@pytest.mark.filterwarnings("ignore:.*is named")
@pytest.mark.parametrize("flag_count", [2, 4])
def test_reordering_beside_unnamed_dimension_of_equal_length_is_a_conflict(
    client: kelvin.Client, tmp_path: Path, flag_count: int
) -> None:
    def write_bands(day: int, frequencies: list[int]) -> Path:
        with h5py.File(tmp_path / f"{day}.h5", "w") as file:
            file.attrs["time_coverage_start"] = f"2026-01-0{day}T00:00:00Z"
            file["lat"], file["lon"] = 1.0 + np.mgrid[:3, :5]
            file["frequency"] = frequencies
            file["bt"] = np.tile(frequencies, (3, 5, 1))
            file["bt"].attrs["coordinates"] = "lat lon frequency"
            file["qc"] = np.tile(frequencies, (3, 5, flag_count // 2))
        return tmp_path / f"{day}.h5"

    dataset = f"unnamed_{flag_count}"
    client.ingest(dataset, [write_bands(day, [19, 37]) for day in (1, 2)])
    reordered = write_bands(3, [37, 19])
    if flag_count == 2:
        with pytest.raises(kelvin.IngestError, match=r"whether /qc must be reordered.*--variables"):
            client.ingest(dataset, reordered)
        client.ingest(dataset, reordered, variables=["bt"])
    else:
        client.ingest(dataset, reordered)
    assert query_sum(client, dataset, "bt_0").item() == 45 * 19


def test_files_may_share_a_land_mask(client: kelvin.Client, tmp_path: Path) -> None:
    mask = (("lat", "lon"), np.eye(2, 3))
    for name in ("tas", "pr"):
        write_file(create_grid().assign({name: create_grid(value=2).value, "land_mask": mask}), tmp_path / f"{name}.nc")
    assert len(client.ingest("masked", tmp_path)) == 2
    assert query_sum(client, "masked", "tas * land_mask").item() == 4


@pytest.mark.filterwarnings("ignore:.*is named")
def test_name_denotes_one_group_in_all_tiles(client: kelvin.Client, tmp_path: Path) -> None:
    layouts = [{"day": 1}, {"night": 100}, {"day": 1, "night": 100}] * 2
    for index, values in enumerate(layouts):
        write_groups(tmp_path / f"{index}.nc", index + 1, **values)
    versions = {tile.tile_id: tile.version for tile in client.ingest("groups", tmp_path)}
    variables = client.describe_dataset("groups")["variables"]
    names = {source: variable["name"] for variable in variables for source in variable["sources"]}
    assert query_sum(client, "groups", names["day/sst"]).item() == 24
    assert query_sum(client, "groups", names["night/sst"]).item() == 2400
    assert {tile.tile_id: tile.version for tile in client.ingest("groups", tmp_path, replace=True)} == versions
    client.ingest("groups", write_groups(tmp_path / "renamed.nc", 9, other=0.5), assume_same_groups=True)
    assert query_sum(client, "groups", "sst", where="sst < 1").item() == 3


def test_revised_granule_is_a_conflict_unlike_its_neighbours(client: kelvin.Client, tmp_path: Path) -> None:
    client.ingest("revised", write_file(create_swath(platform="Aqua"), tmp_path / "first.nc"))
    moved = write_file(create_swath(0.003, platform="AQUA"), tmp_path / "moved.nc")
    retimed = write_file(create_swath(0, 1000), tmp_path / "retimed.nc")
    with pytest.raises(kelvin.IngestError, match=r'"first\.nc".*nearly the same.*--tile-id') as failure:
        client.ingest("revised", [moved, retimed], replace=True)
    assert failure.value.acknowledgements == []
    others = [
        create_swath(0.3),
        create_swath(0, 60_000),
        create_swath(0, 30_000),
        create_swath(0.003, platform="Terra"),
    ]
    client.ingest("revised", [write_file(swath, tmp_path / f"{index}.nc") for index, swath in enumerate(others)])
    client.ingest("revised", moved.replace(tmp_path / "first.nc"), replace=True)
    assert query_sum(client, "revised", "sst").item() == 5 * 1200


def test_dataset_is_relabelled_in_place(client: kelvin.Client, tmp_path: Path) -> None:
    paths = [write_file(create_grid(day, sst=20), tmp_path / f"{day}.nc") for day in (1, 2, 3)]
    client.ingest("relabelled", paths, units={"sst": "K"})
    client.ingest("relabelled", paths[0], units={"sst": "degC"}, replace=True)
    with pytest.raises(kelvin.KelvinError, match="only some tiles"):
        query_sum(client, "relabelled", "sst")
    client.ingest("relabelled", paths, units={"sst": "degC"}, replace=True)
    result = query_sum(client, "relabelled", "sst")
    assert (result.item(), result.attrs["units"]) == (360, "degC")


def test_revised_time_of_a_single_image_is_a_conflict(client: kelvin.Client, tmp_path: Path) -> None:
    """Without a granule key, the revised file has the bytes of the next image."""
    image = create_grid(sst=1).assign_attrs(orbit_number=7293)
    client.ingest("instants", write_file(image, tmp_path / "a.nc"))
    revised = image.assign_coords(time=image.time + np.timedelta64(1, "s"))
    with pytest.raises(kelvin.IngestError, match="same orbit or scene"):
        client.ingest("instants", write_file(revised, tmp_path / "b.nc"))
    client.ingest("instants", write_file(revised.drop_attrs(), tmp_path / "next.nc"))
