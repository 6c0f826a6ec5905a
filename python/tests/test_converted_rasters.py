"""Band labels and the stale metadata of converted files, with the commands that their refusals print."""

import re
import shlex
import subprocess
from pathlib import Path
from typing import Any

import numpy as np
import pytest
import rasterio
import xarray as xr

import kelvin
from kelvin.ingest import find_command


@pytest.fixture(scope="module")
def client(cluster_directory: Path) -> kelvin.Client:
    return kelvin.connect(cluster_directory)


@pytest.fixture(autouse=True)
def export_token(cluster_directory: Path, monkeypatch: pytest.MonkeyPatch) -> None:
    """A printed command names the endpoints, and has no token."""
    monkeypatch.setenv("KELVIN_TOKEN", (cluster_directory / "token").read_text().strip())


def write_image(directory: Path, day: int, band_items: list[dict[str, Any]], **file_items: str) -> Path:
    """Write 4 pixels per band, with the value `day`."""
    transform = rasterio.Affine(1, 0, 1, 0, -1, 5)
    path = directory / f"{day}.tif"
    with rasterio.open(path, "w", "GTiff", 2, 2, len(band_items), "EPSG:4326", transform, "float32") as image:
        image.update_tags(time_coverage_start=f"2026-01-0{day}T00:00:00Z", **file_items)
        for band, items in enumerate(band_items, 1):
            image.write(np.full((2, 2), day, "float32"), band)
            image.update_tags(band, **items)
    return path


def write_bands(directory: Path, day: int, *wavelengths: float) -> Path:
    return write_image(directory, day, [{"wavelength": value, "wavelength_units": "nm"} for value in wavelengths])


def query_sum(client: kelvin.Client, dataset: str, value: str) -> float:
    query = {"dataset": dataset, "bbox": [0, 0, 10, 10], "grid": {"resolution": 10}}
    return float(client.query({**query, "aggregates": {"sum": {"op": "sum", "value": value}}})["sum"].item())


def adopt_candidate(client: kelvin.Client, dataset: str, path: Path, problem: str, flag: str) -> None:
    """Check that `path` is refused for `problem`, and run the printed command that has `flag`."""
    with pytest.raises(kelvin.IngestError, match=problem) as error:
        client.ingest(dataset, path)
    [command] = [line for line in re.findall(r"kelvin ingest .*--save-layout", str(error.value)) if flag in line]
    subprocess.run([find_command(), *shlex.split(command)[1:]], check=True)


@pytest.mark.parametrize(("mode", "expected_sum"), [("apply", 4 * (10 + 200)), ("ignore", 4 * (1 + 2))])
def test_saved_layout_settles_copied_scaling_and_start(
    client: kelvin.Client, tmp_path: Path, mode: str, expected_sum: int
) -> None:
    paths = [write_image(tmp_path, day, [{"scale_factor": 10**day}], time_coverage_end="2026-02-01") for day in (1, 2)]
    adopt_candidate(client, mode, paths[0], "scale_factor=10.0.*time_coverage_end", f"--copied-scaling {mode}")
    assert len(client.ingest(mode, paths)) == 2
    assert query_sum(client, mode, "band_1") == expected_sum


@pytest.mark.parametrize(("first", "second"), [([833], [865]), ([705, 740], [740, 705]), ([832.8], [832.9])])
def test_other_wavelength_is_a_conflict(
    client: kelvin.Client, tmp_path: Path, first: list[float], second: list[float]
) -> None:
    paths = [write_bands(tmp_path, 1, *first), write_bands(tmp_path, 2, *second)]
    with pytest.raises(kelvin.IngestError, match=r"central wavelength=.*--assume-same-groups") as error:
        client.ingest(tmp_path.name, paths)
    assert len(error.value.acknowledgements) == 1
    assert len(client.ingest(tmp_path.name, paths, assume_same_groups=True)) == 2


def test_only_selected_bands_are_compared(client: kelvin.Client, tmp_path: Path) -> None:
    variables = ["band_1", "band_3"]
    client.ingest("selected_bands", write_bands(tmp_path, 1, 833, 783, 865), variables=variables)
    client.ingest("selected_bands", write_bands(tmp_path, 2, 833, 945, 865), variables=variables)
    with pytest.raises(kelvin.IngestError, match="central wavelength"):
        client.ingest("selected_bands", write_bands(tmp_path, 3, 865, 783, 833), variables=variables)


def test_saved_alias_admits_only_its_calibration(client: kelvin.Client, tmp_path: Path) -> None:
    client.ingest("aliases", write_bands(tmp_path, 1, 704.1, 740.5))
    adopt_candidate(client, "aliases", write_bands(tmp_path, 2, 703.8, 739.1), "central wavelength", "--label-alias")
    client.ingest("aliases", [write_bands(tmp_path, 3, 703.8, 739.1), write_bands(tmp_path, 4, 704.1, 740.5)])
    adopt_candidate(client, "aliases", write_bands(tmp_path, 5, 739.1, 703.8), "central wavelength", "--match-by-index")
    client.ingest("aliases", write_bands(tmp_path, 6, 500, 600))
    assert query_sum(client, "aliases", "band_1") == 4 * sum(range(7))


def write_track(directory: Path, day: int, row_count: int, dimension: str, name: str, values: list[float]) -> Path:
    """Write `signal` = `day` with the coordinate `name`, which is measured unless it is `dimension`."""
    rows, dimensions = np.arange(row_count), ("record", dimension)
    measured = dimensions, np.random.default_rng(day).random((row_count, len(values))) + values
    coordinates = {
        "lat": ("record", 0.01 * rows),
        "lon": ("record", 0.01 * rows),
        "time": ("record", rows, {"units": f"seconds since 2026-01-0{day}"}),
        name: values if name == dimension else measured,
    }
    track = xr.Dataset({"signal": (dimensions, np.full((row_count, len(values)), day))}, coordinates)
    track.to_netcdf(directory / f"{day}.nc")
    return directory / f"{day}.nc"


@pytest.mark.parametrize(
    ("dimension", "name", "row_count"),
    [("slot", "frequency", 60), ("channel", "doppler_frequency", 60), ("N_LEVELS", "depth", 1), ("gate", "r", 15)],
)
def test_direction_counts_whatever_the_name_and_length(
    client: kelvin.Client, tmp_path: Path, dimension: str, name: str, row_count: int
) -> None:
    dataset = tmp_path.name
    client.ingest(dataset, write_track(tmp_path, 1, row_count, dimension, name, [3, 20, 45]))
    client.ingest(dataset, write_track(tmp_path, 2, row_count, dimension, name, [4, 25, 40]))
    descending = write_track(tmp_path, 3, row_count, dimension, name, [61, 33, 8])
    adopt_candidate(client, dataset, descending, "order=descending", "--label-alias")
    client.ingest(dataset, write_track(tmp_path, 4, row_count, dimension, name, [60, 30, 9]))
    assert query_sum(client, dataset, "signal_0") == 10 * row_count


def test_labels_that_differ_in_their_fifth_digit_are_a_conflict(client: kelvin.Client, tmp_path: Path) -> None:
    client.ingest("exact", write_track(tmp_path, 1, 2, "wavenumber", "wavenumber", [2500, 2600]))
    with pytest.raises(kelvin.IngestError, match=r"2500\.25"):
        client.ingest("exact", write_track(tmp_path, 2, 2, "wavenumber", "wavenumber", [2500.25, 2600]))
