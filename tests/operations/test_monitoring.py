"""Metrics, logs, the API description, and the web page in a real browser."""

import json
import re

import jsonschema
import numpy as np
import openapi_spec_validator
import yaml
from clusters.base import create_query
from clusters.deployment import Deployment
from clusters.waiting import wait_for
from prometheus_client.parser import text_string_to_metric_families
from selenium import webdriver
from selenium.webdriver.common.by import By
from selenium.webdriver.support.select import Select

MARKUP = "<img src=x onerror=alert(1)>"


def fetch_metrics(deployment: Deployment, endpoint: str) -> dict[tuple[str, ...], float]:
    """Return the samples by their name, followed by the values of their labels."""
    text = deployment.send_request("GET", f"{endpoint}/metrics", deployment.token).data.decode()
    families = text_string_to_metric_families(text)
    return {(sample.name, *sample.labels.values()): sample.value for family in families for sample in family.samples}


def test_metrics_health_and_logs_follow_a_query(deployment: Deployment) -> None:
    """The leader's counters belong to one term, so only a check that an election has overlapped is repeated."""

    def count_leader_changes() -> int:
        return len(re.findall("this coordinator (leads in term|no longer leads)", deployment.read_logs()))

    def check_within_one_term() -> bool:
        change_count = count_leader_changes()
        try:
            check_metrics_health_and_logs(deployment)
        except (AssertionError, KeyError):
            if count_leader_changes() == change_count:
                raise
            return False
        return True

    wait_for(check_within_one_term, "no election overlaps the check")


def check_metrics_health_and_logs(deployment: Deployment) -> None:
    leader = deployment.get_leader()
    before = fetch_metrics(deployment, leader.endpoint)
    query = deployment.create_client().submit(create_query())
    query.wait(progress=False)
    after = fetch_metrics(deployment, leader.endpoint)
    for key in [("kelvin_queries_ended_total", "succeeded"), ("kelvin_query_duration_seconds_count",)]:
        assert after[key] > before[key]
    stats = query.get_status()["stats"]
    sources = {"storage": "bytes_read", "cache": "bytes_cached", "shared": "bytes_shared", "state": "bytes_reused"}
    assert sum(stats[field] for field in sources.values()) > 0
    for source, field in sources.items():
        key = ("kelvin_query_input_bytes_total", source)
        assert after[key] - before[key] == stats[field]
    assert (
        after["kelvin_coordinator_calls_total", "commit_upload"]
        == before["kelvin_coordinator_calls_total", "commit_upload"]
    )
    assert after["kelvin_coordinator_calls_total", "heartbeat"] > 0
    assert after["kelvin_feature_level",] == 7
    for node in deployment.get_nodes("compute"):
        assert after["kelvin_node_memory_budget_bytes", node.id, "compute"] == 64 << 20
        health_url = deployment.get_node_status(node)["http_url"] + "/health"
        assert deployment.send_request("GET", health_url, None).status == 200
    assert after["kelvin_unavailable_tiles",] == 0
    for node in deployment.get_nodes("coordinator"):
        metrics = fetch_metrics(deployment, node.endpoint)
        assert metrics["kelvin_coordinator_leader",] == (node is leader)
        assert metrics["jvm_memory_used_bytes", "heap"] > 0
    wait_for(lambda: f"query {query.id}: succeeded" in deployment.read_logs(), "the query's end is logged")


def test_responses_match_the_api_description(deployment: Deployment) -> None:
    description = yaml.safe_load(deployment.send_request("GET", "/openapi.yaml", None).data)
    openapi_spec_validator.validate(description)
    query = deployment.create_client().submit(create_query())
    query.wait(progress=False)
    tiles = deployment.send_request("GET", "/v1/datasets/swath/tiles", deployment.token).json()["tiles"]
    tile_id = tiles[0]["tile_id"]
    checked_count = 0
    for pattern, operations in description["paths"].items():
        response = operations.get("get", {}).get("responses", {}).get("200", {})
        if "$ref" in response:
            response = description["components"]["responses"][response["$ref"].split("/")[-1]]
        if content := response.get("content", {}).get("application/json"):
            path = pattern.format(id=query.id, name="swath", tile_id=tile_id)
            body = deployment.send_request("GET", path, deployment.token).json()
            jsonschema.validate(body, content["schema"] | {"components": description["components"]})
            checked_count += 1
    assert checked_count >= 12


def test_preview_has_the_values_of_the_result(deployment: Deployment) -> None:
    time_range = ["2026-01-01T00:00:00Z", "2026-01-01T04:00:00Z"]
    grid = {"width": 1080, "height": 540, "time_step": "PT2H"}
    query = deployment.create_client().submit(create_query() | {"time": time_range, "grid": grid})
    result = query.get_result(progress=False)
    for name in ("sst_mean", "readings"):
        path = f"/v1/queries/{query.id}/preview?step=1&array={name}"
        preview = deployment.send_request("GET", path, deployment.token).json()
        values = np.array(preview["values"], float).reshape(preview["height"], preview["width"])
        np.testing.assert_array_equal(values, result[name][1, 1::3, 1::3])
        assert np.nanmax(values) > 0
    for parameter in ("step=2", "array=absent"):
        path = f"/v1/queries/{query.id}/preview?{parameter}"
        assert deployment.send_request("GET", path, deployment.token).status == 400


def test_web_page(deployment: Deployment, browser: webdriver.Chrome) -> None:
    def get_text(selector: str) -> str:
        return browser.find_element(By.CSS_SELECTOR, selector).text

    def wait_for_text(selector: str, expected: str) -> None:
        wait_for(lambda: expected in get_text(selector), f"{selector} shows {expected!r}")

    def count_colors(selector: str) -> int:
        script = """const canvas = document.querySelector(arguments[0]);
            const image = canvas.getContext("2d").getImageData(0, 0, canvas.width, canvas.height);
            return new Set(new Uint32Array(image.data.buffer)).size;"""
        return int(browser.execute_script(script, selector))

    mask = {"type": "Polygon", "coordinates": [[[-89, -89], [89, -89], [89, 89], [-89, 89], [-89, -89]]]}
    feature = {"type": "Feature", "properties": {"name": MARKUP}, "geometry": mask}
    query = deployment.create_client().submit(create_query() | {"mask": feature})
    status = query.wait(progress=False)
    browser.get(f"{deployment.get_endpoints()[0]}/#{query.id}")
    token_input = browser.find_element(By.ID, "token")
    token_input.send_keys(f"\u201c{deployment.token}\u201d\n")
    assert token_input.get_property("validationMessage")
    assert browser.execute_script("return sessionStorage.length") == 0
    token_input.clear()
    token_input.send_keys("wrong\n")
    wait_for_text("#error", "the token is unknown")
    browser.find_element(By.ID, "token").send_keys(deployment.token + "\n")

    wait_for_text("#preview figcaption", "360 × 180")  # noqa: RUF001
    assert all(node.id in get_text("#nodes") for node in deployment.nodes)
    assert "of 64 MiB memory" in get_text("#nodes")
    assert "Under-replicated tiles" in get_text("#summary")
    assert query.id in get_text("#queries")
    assert status["strategy"] in get_text("#plan")
    assert all(node["id"] in get_text("#load") for node in status["stats"]["nodes"])
    wait_for_text("#slices figcaption", "compute-")
    assert count_colors("#preview canvas") > 50
    Select(browser.find_element(By.ID, "slice-coloring")).select_by_value("state")
    wait_for_text("#slices figcaption", "finished")
    assert "compute-" not in get_text("#slices figcaption")

    browser.find_element(By.TAG_NAME, "summary").click()
    assert json.dumps(MARKUP) in get_text("#query-text")
    assert len(browser.find_elements(By.TAG_NAME, "img")) == 1
    query.cancel()
    wait_for_text("#preview figcaption", "released")
    wait_for_text("#slices figcaption", "finished")
    console_entries = browser.execute("getLog", {"type": "browser"})["value"]
    assert [entry for entry in console_entries if entry["source"] != "network"] == []
    assert deployment.token not in browser.current_url

    browser.find_element(By.ID, "sign-out").click()
    assert browser.execute_script("return sessionStorage.length") == 0
    assert not browser.find_element(By.TAG_NAME, "main").is_displayed()
