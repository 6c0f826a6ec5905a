"""Each built-in profile reads a miniature of its product without an option."""

import json
from concurrent.futures import ThreadPoolExecutor
from dataclasses import replace
from pathlib import Path
from typing import Any

import numpy as np
import pytest
from clusters.local import LocalCluster
from product_samples import FIRST_TIME, SAMPLES, create_time

PROFILES_FILE = Path(__file__).parents[2] / "modules/ingest/src/main/resources/io/kelvin/ingest/layout/profiles.json"

pytestmark = pytest.mark.filterwarnings("ignore::UserWarning")


@pytest.fixture(scope="module")
def sample_paths(tmp_path_factory: pytest.TempPathFactory) -> dict[str, Path]:
    return {name: sample.write_file(tmp_path_factory.mktemp(name)) for name, sample in SAMPLES.items()}


@pytest.fixture(scope="module")
def descriptions(cluster: LocalCluster, sample_paths: dict[str, Path]) -> dict[str, Any]:
    return dict(zip(sample_paths, cluster.run_command("inspect", *sample_paths.values()), strict=True))


def test_every_profile_has_a_sample() -> None:
    names = [profile["name"] for profile in json.loads(PROFILES_FILE.read_bytes())]
    assert sorted(names) == sorted({name for sample in SAMPLES.values() for name in sample.profiles})


@pytest.mark.parametrize("name", SAMPLES)
def test_profile_gives_position_and_granule_key(descriptions: dict[str, Any], name: str) -> None:
    sample, description = SAMPLES[name], descriptions[name]
    assert {f"profile {profile}" for profile in sample.profiles} <= set(description["layout_sources"])
    if sample.variables:
        assert description["lat"] == "/" + next(iter(sample.variables))
    assert description["applied_layout"].get("granule_key") == sample.granule_key


def test_profiles_give_the_time_of_the_readings(cluster: LocalCluster, sample_paths: dict[str, Path]) -> None:
    client = cluster.create_client()

    def get_first_time(name: str) -> str:
        client.ingest(name, sample_paths[name])
        query = {"dataset": name, "bbox": [-180, -90, 180, 90], "grid": {"width": 1, "height": 1}}
        seconds = client.query(query | {"aggregates": {"first": {"op": "min", "value": "time"}}})["first"].item()
        return str(np.datetime64(round(seconds * 1000), "ms"))

    with ThreadPoolExecutor(3) as threads:
        first_times = dict(zip(SAMPLES, threads.map(get_first_time, SAMPLES), strict=True))
    assert first_times == dict.fromkeys(SAMPLES, FIRST_TIME + ".000")


def test_profile_does_not_override_a_time_that_its_product_lacks(cluster: LocalCluster, tmp_path: Path) -> None:
    sample = SAMPLES["cygnss"]
    matchup_time = create_time("y x", 72_000)
    path = replace(sample, variables={**sample.variables, "/time": matchup_time}).write_file(tmp_path)
    (refusal,) = cluster.run_command("inspect", path, status=2)
    assert "--time /time " in refusal["error"]["message"]
