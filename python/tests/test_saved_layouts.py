"""A refused file, the command that adopts its layout, and the dataset's later files."""

import json
import shlex
from pathlib import Path
from typing import Any

import netCDF4
import numpy as np
import pytest
from clusters.local import LocalCluster

import kelvin

START_SECONDS = 1_767_225_600
"""2026-01-01T00:00:00Z."""
HOURS_BY_TIME_NAME = {"transmit_time": 1, "receive_time": 2, "relay_time": 3}


def write_track(path: Path, day: int, time_names: tuple[str, ...] = ("transmit_time", "receive_time")) -> Path:
    """Write three readings, with a time variable of each name that no measurement lists."""
    path.parent.mkdir(exist_ok=True)
    with netCDF4.Dataset(path, "w") as dataset:
        dataset.time_coverage_start = f"2026-01-{day + 1:02}T00:00:00Z"
        dataset.createDimension("point", 3)
        for name in ("lat", "lon", "sst", "wind"):
            dataset.createVariable(name, "f4", ("point",))[:] = np.arange(3) + day
        for name in time_names:
            variable = dataset.createVariable(name, "f8", ("point",))
            variable.units = "seconds since 2026-01-01"
            variable[:] = day * 86_400 + HOURS_BY_TIME_NAME[name] * 3600 + np.arange(3)
    return path


def get_first_hour(client: kelvin.Client, dataset: str, day: int) -> float:
    """Return the hour of the first reading of that day."""
    result = client.query(
        {
            "dataset": dataset,
            "bbox": [-180, -90, 180, 90],
            "time": [f"2026-01-{day + 1:02}T00:00:00Z", f"2026-01-{day + 2:02}T00:00:00Z"],
            "grid": {"width": 1, "height": 1},
            "aggregates": {"first": {"op": "min", "value": "time"}},
        }
    )
    return float(result["first"].item() - START_SECONDS) / 3600 - 24 * day


def run_printed_command(cluster: LocalCluster, refusal: dict[str, Any], time_name: str) -> list[Any]:
    """Run the command of the refusal that selects time_name, with the words that a shell would pass."""
    commands = [shlex.split(line) for line in refusal["error"]["message"].splitlines() if "--save-layout" in line]
    (words,) = [words for words in commands if f"/{time_name}" in words]
    assert words[:3] == ["kelvin", "ingest", f"--cluster={cluster.directory}"]
    return cluster.run_command("ingest", *words[3:])


def get_versions(lines: list[Any]) -> dict[str, int]:
    return {line["tile_id"]: line["version"] for line in lines if "error" not in line}


@pytest.mark.parametrize("flags", [(), ("--variables", "sst")])
def test_refused_script_runs_unchanged_after_the_printed_command(
    cluster: LocalCluster, tmp_path: Path, flags: tuple[str, ...]
) -> None:
    dataset, directory = f"adopted {len(flags)}", tmp_path / "it's $HOME"
    write_track(directory / "plain.nc", 0, ("transmit_time",))
    write_track(directory / "first.nc", 1)
    write_track(directory / "second.nc", 2)
    script = ("ingest", dataset, directory, *flags)

    lines = cluster.run_command(*script, status=2)
    versions = get_versions(lines)
    assert list(versions) == ["plain.nc"]
    (refusal,) = [line for line in lines if line["tile_id"] == "first.nc"]
    versions |= get_versions(run_printed_command(cluster, refusal, "receive_time"))

    final_versions = get_versions(cluster.run_command(*script))
    assert final_versions == versions | {"second.nc": final_versions["second.nc"]}
    assert get_versions(run_printed_command(cluster, refusal, "receive_time")) == {"first.nc": versions["first.nc"]}
    client = cluster.create_client()
    assert [get_first_hour(client, dataset, day) for day in range(3)] == [1, 2, 2]
    assert len(client.list_layouts(dataset)) == 1


def test_saved_layout_is_shown_and_removed(cluster: LocalCluster, tmp_path: Path) -> None:
    client, path = cluster.create_client(), write_track(tmp_path / "first.nc", 0)
    client.ingest("removed", path, time="receive_time", save_layout=True)
    (saved,) = client.list_layouts("removed")
    assert cluster.run_command("dataset", "layouts", "removed") == [{"layouts": [saved]}]
    (description,) = cluster.run_command("inspect", "--dataset", "removed", path)
    assert description["applied_layout"]["time"].endswith("receive_time")
    assert description["layout_sources"][0] == "saved layout"

    cluster.run_command("dataset", "remove-layout", "removed", saved["name"])
    with pytest.raises(kelvin.NotFoundError):
        client.remove_layout("removed", saved["name"])
    with pytest.raises(kelvin.IngestError, match="--save-layout"):
        client.ingest("removed", write_track(tmp_path / "second.nc", 1))
    assert get_first_hour(client, "removed", 0) == 2


def test_latest_saved_layout_applies(cluster: LocalCluster, tmp_path: Path) -> None:
    client = cluster.create_client()
    for day, time_name in enumerate(["receive_time", "transmit_time", "receive_time"]):
        client.ingest("latest", write_track(tmp_path / f"{day}.nc", day), time=time_name, save_layout=True)
    client.ingest("latest", write_track(tmp_path / "3.nc", 3))
    assert [get_first_hour(client, "latest", day) for day in range(4)] == [2, 1, 2, 2]


def test_new_alternative_is_refused_despite_a_saved_layout(cluster: LocalCluster, tmp_path: Path) -> None:
    client = cluster.create_client()
    client.ingest("extended", write_track(tmp_path / "first.nc", 0), time="receive_time", save_layout=True)
    with pytest.raises(kelvin.IngestError, match="relay_time"):
        client.ingest("extended", write_track(tmp_path / "second.nc", 1, tuple(HOURS_BY_TIME_NAME)))


@pytest.mark.filterwarnings("ignore:--save-layout saves nothing")
@pytest.mark.parametrize("variables", [(), ("sst",)])
def test_instant_is_never_saved(cluster: LocalCluster, tmp_path: Path, variables: tuple[str, ...]) -> None:
    client, dataset = cluster.create_client(), f"instant {len(variables)}"
    first, instant = write_track(tmp_path / "first.nc", 0), "2026-01-01T05:00:00Z"
    acknowledgements = client.ingest(dataset, first, time=instant, variables=variables, save_layout=True)
    assert client.ingest(dataset, first, time=instant, variables=variables) == acknowledgements
    assert get_first_hour(client, dataset, 0) == 5
    assert "2026" not in json.dumps(client.list_layouts(dataset))
    with pytest.raises(kelvin.IngestError, match="receive_time"):
        client.ingest(dataset, write_track(tmp_path / "second.nc", 1))


def test_layout_is_read_from_a_file_or_mapping(cluster: LocalCluster, tmp_path: Path) -> None:
    client, layout_file = cluster.create_client(), tmp_path / "layout.json"
    layout_file.write_text('{"time": "receive_time"}', encoding="utf-8-sig")
    client.ingest("stated", write_track(tmp_path / "0.nc", 0), layout=layout_file)
    client.ingest("stated", write_track(tmp_path / "1.nc", 1), layout={"time": "transmit_time"})
    client.ingest("stated", write_track(tmp_path / "2.nc", 2), layout=layout_file, time="transmit_time")
    assert [get_first_hour(client, "stated", day) for day in range(3)] == [2, 1, 1]
    assert client.list_layouts("stated") == []
    with pytest.raises(kelvin.InvalidInputError, match='unknown key "latitude"'):
        client.ingest("stated", tmp_path / "0.nc", layout={"latitude": "lat"})


def test_invalid_saved_layout_is_named(cluster: LocalCluster, tmp_path: Path) -> None:
    cluster.transport.request("PUT", "/v1/datasets/invalid/layouts/typo", b'{"tme": "receive_time"}')
    path = write_track(tmp_path / "plain.nc", 0, ("transmit_time",))
    with pytest.raises(kelvin.IngestError, match="kelvin dataset remove-layout invalid typo"):
        cluster.create_client().ingest("invalid", path)
    cluster.create_client().remove_layout("invalid", "typo")
    assert len(cluster.create_client().ingest("invalid", path)) == 1
