"""The web page shows nothing false. Responses are delayed and altered in the browser, so no test races a query."""

import re
import signal

from clusters.base import create_query
from clusters.deployment import Deployment
from clusters.waiting import wait_for
from selenium import webdriver
from selenium.webdriver import ActionChains, Keys
from selenium.webdriver.common.by import By
from selenium.webdriver.support.select import Select

INSTANT_PATTERN = r"\d{4}-\d\d-\d\d \d\d:\d\d:\d\d UTC"


def open_page(browser: webdriver.Chrome, deployment: Deployment, query_id: str = "", edit_script: str = "") -> None:
    """Sign in. `edit_script` can change or delay the `body` of each successful response to `path`."""
    script = f"""const sendRequest = fetch;
        fetch = async (path, options) => {{
            const response = await sendRequest(path, options);
            if (!response.ok) return response;
            const body = await response.json();
            {edit_script}
            return Response.json(body);
        }};"""
    browser.execute_cdp_cmd("Page.addScriptToEvaluateOnNewDocument", {"source": script})
    browser.get(f"{deployment.get_endpoints()[0]}/#{query_id}")
    browser.find_element(By.ID, "token").send_keys(deployment.token + "\n")
    wait_for_text(browser, "#summary", "Live nodes")


def get_text(browser: webdriver.Chrome, selector: str) -> str:
    """Return the rendered text, which is empty for an element that is absent or hidden."""
    script = """const element = document.querySelector(arguments[0]);
        return element?.checkVisibility() ? element.innerText : "";"""
    return str(browser.execute_script(script, selector))


def wait_for_text(browser: webdriver.Chrome, selector: str, pattern: str) -> None:
    wait_for(lambda: re.search(pattern, get_text(browser, selector)), f"{selector} shows {pattern!r}")


def enter_step(browser: webdriver.Chrome, step: int) -> None:
    wait_for_text(browser, "#step-control", "Time step")
    browser.find_element(By.ID, "step").send_keys(Keys.CONTROL, "a", Keys.NULL, str(step), Keys.TAB)


def run_small_query(deployment: Deployment) -> str:
    query = deployment.create_client().submit(create_query(width=2) | {"bbox": [0, 0, 1, 1]})
    query.wait(progress=False)
    return query.id


def test_dead_node_is_shown_while_the_preview_loads(deployment: Deployment, browser: webdriver.Chrome) -> None:
    script = """if (path.includes("/preview")) {
            window.isPreviewPending = true;
            await new Promise(() => {});
        }
        if (path === "v1/cluster" && window.isPreviewPending) body.nodes.at(-1).state = "dead";"""
    open_page(browser, deployment, run_small_query(deployment), script)
    wait_for_text(browser, "#nodes", r"\sdead\s")
    assert "Loading" in get_text(browser, "#preview figcaption")


def test_stale_figures_are_dated_and_dimmed(deployment: Deployment, browser: webdriver.Chrome) -> None:
    open_page(browser, deployment)
    main = browser.find_element(By.TAG_NAME, "main")
    process = deployment.get_nodes("coordinator")[0].process
    assert process
    try:
        process.send_signal(signal.SIGSTOP)
        # The message of a request that has timed out has a reason after "respond".
        wait_for_text(browser, "#error", rf"does not respond\. The figures below are from {INSTANT_PATTERN}")
        wait_for(lambda: float(main.value_of_css_property("opacity")) < 1, "the figures are dimmed")
    finally:
        process.send_signal(signal.SIGCONT)
    wait_for(lambda: main.value_of_css_property("opacity") == "1", "the figures are current")


def test_time_steps_and_legends(deployment: Deployment, browser: webdriver.Chrome) -> None:
    query = deployment.create_client().submit(
        {
            "dataset": "swath",
            "bbox": [0, -90, 360, 90],
            "time": ["2026-01-01T00:00:00Z", "2026-01-01T02:00:00Z"],
            "grid": {"resolution": 1, "time_step": "PT15M"},
            "aggregates": {"readings": {"op": "count"}, "latest": {"op": "max", "value": "time"}},
        }
    )
    open_page(browser, deployment, query.id)
    wait_for_text(browser, "#preview figcaption", "sampled cells")
    Select(browser.find_element(By.ID, "array")).select_by_visible_text("readings")
    wait_for_text(browser, "#preview figcaption", r"^0\s+[\d,]+\s+(minimum to maximum|1st to 99th percentile) of")
    Select(browser.find_element(By.ID, "array")).select_by_visible_text("latest")
    enter_step(browser, 7)
    wait_for_text(browser, "#preview figcaption", r"^(2026-01-01 01:[45]\d:\d\d UTC\s+){2}1st to 99th percentile")
    wait_for_text(browser, "#step-time", "2026-01-01 01:45:00 UTC to 2026-01-01 02:00:00 UTC")
    enter_step(browser, 8)
    for figure in ("#slices", "#preview"):
        wait_for_text(browser, f"{figure} figcaption", "must be from 0 to 7")
        assert not browser.find_element(By.CSS_SELECTOR, f"{figure} canvas").is_displayed()


def test_cancelled_query_has_a_reason_and_no_progress(deployment: Deployment, browser: webdriver.Chrome) -> None:
    script = """if (body.query) Object.assign(body, {state: "cancelled", progress: 0, reason: null});"""
    open_page(browser, deployment, run_small_query(deployment), script)
    wait_for_text(browser, "#query-reason", f"cancelled it at {INSTANT_PATTERN}")
    assert "Progress" not in get_text(browser, "#query-facts")


def test_later_queries_change_neither_the_selection_nor_a_click(
    deployment: Deployment, browser: webdriver.Chrome
) -> None:
    older_id, newest_id = run_small_query(deployment), run_small_query(deployment)
    script = """if (path === "v1/cluster") window.refreshCount = (window.refreshCount ?? 0) + 1;"""
    open_page(browser, deployment, edit_script=script)
    wait_for_text(browser, "#query-title", newest_id)
    link = browser.find_element(By.LINK_TEXT, older_id)
    wait_for_text(browser, "#queries", run_small_query(deployment))
    assert newest_id in get_text(browser, "#query-title")

    ActionChains(browser).click_and_hold(link).perform()
    run_small_query(deployment)
    refresh_count = browser.execute_script("return window.refreshCount")
    wait_for(lambda: browser.execute_script("return window.refreshCount") >= refresh_count + 3, "the list is refreshed")
    ActionChains(browser).release().perform()
    wait_for_text(browser, "#query-title", older_id)

    browser.execute_script("location.hash = 'not-an-id'")
    wait_for_text(browser, "#query-error", "not-an-id")
    assert not get_text(browser, "#query-title")


def test_axes_of_a_projected_grid(deployment: Deployment, browser: webdriver.Chrome) -> None:
    grid = {"crs": "EPSG:6931", "extent": [-9e6, -9e6, 9e6, 9e6], "resolution": 100_000}
    body = {"dataset": "swath", "grid": grid, "aggregates": {"readings": {"op": "count"}}}
    open_page(browser, deployment, deployment.create_client().submit(body).id)
    wait_for_text(browser, "#preview figcaption", "sampled cells")
    for selector in ("#preview .lon-axis", "#slices .lat-axis"):
        wait_for_text(browser, selector, r"^-5,000\skm\s+0\skm\s+5,000\skm$")


def test_list_has_pages_and_a_filter(deployment: Deployment, browser: webdriver.Chrome) -> None:
    client = deployment.create_client(deployment.run_command("user", "add", "page-reader")[0]["token"])
    own_query = client.submit(create_query(width=2) | {"bbox": [0, 0, 1, 1]})
    own_query.wait(progress=False)
    other_ids = [run_small_query(deployment) for _ in range(51)]
    open_page(browser, deployment)
    wait_for_text(browser, "#queries", other_ids[1])
    assert other_ids[0] not in get_text(browser, "#queries")
    browser.find_element(By.ID, "older-page").click()
    wait_for_text(browser, "#queries", rf"(?s)Progress\s+{other_ids[0]}.*{own_query.id}")
    browser.find_element(By.ID, "newer-page").click()
    wait_for_text(browser, "#queries", other_ids[1])
    browser.find_element(By.ID, "user-filter").send_keys("page-reader")
    wait_for_text(browser, "#queries", own_query.id)
    assert "admin" not in get_text(browser, "#queries")
    assert not browser.find_element(By.ID, "older-page").is_enabled()


def test_narrow_screen_shows_the_remaining_time(deployment: Deployment, browser: webdriver.Chrome) -> None:
    script = """for (const query of body.queries ?? (body.query ? [body] : [])) {
            Object.assign(query, {state: "running", progress: 0.25, remaining_seconds: 150});
        }"""
    metrics = {"width": 390, "height": 844, "deviceScaleFactor": 1, "mobile": True}
    browser.execute_cdp_cmd("Emulation.setDeviceMetricsOverride", metrics)
    open_page(browser, deployment, run_small_query(deployment), script)
    wait_for_text(browser, "#queries", "25%, about 3 min left")
    wait_for_text(browser, "#query-facts", r"Remaining\s+about 3 min")
    script = "return [...document.querySelectorAll('#lists td')].map((cell) => cell.getBoundingClientRect().right)"
    assert max(browser.execute_script(script)) <= 390


def set_screen_size(browser: webdriver.Chrome, width: int, height: int) -> None:
    metrics = {"width": width, "height": height, "deviceScaleFactor": 1, "mobile": width < 640}
    browser.execute_cdp_cmd("Emulation.setDeviceMetricsOverride", metrics)


def test_tapped_query_is_scrolled_into_view(deployment: Deployment, browser: webdriver.Chrome) -> None:
    older_id, _ = run_small_query(deployment), run_small_query(deployment)
    set_screen_size(browser, 390, 600)
    open_page(browser, deployment)
    browser.find_element(By.LINK_TEXT, older_id).click()
    wait_for_text(browser, "#query-title", older_id)
    script = "return document.querySelector('#query-title').getBoundingClientRect().bottom <= innerHeight"
    assert browser.execute_script(script)


def test_long_user_name_leaves_the_progress_visible(deployment: Deployment, browser: webdriver.Chrome) -> None:
    script = """for (const query of body.queries ?? []) {
            Object.assign(query, {user: "w".repeat(26), state: "running", progress: 0.25, remaining_seconds: 150});
        }"""
    set_screen_size(browser, 1366, 768)
    open_page(browser, deployment, run_small_query(deployment), script)
    wait_for_text(browser, "#queries", "25%, about 3 min left")
    script = "const list = document.querySelector('#queries').parentElement; return list.scrollWidth - list.clientWidth"
    assert browser.execute_script(script) == 0


def test_running_time_is_independent_of_the_browser_clock(deployment: Deployment, browser: webdriver.Chrome) -> None:
    source = "const getTime = Date.now; Date.now = () => getTime() + 86_400_000;"
    browser.execute_cdp_cmd("Page.addScriptToEvaluateOnNewDocument", {"source": source})
    script = """if (body.query) Object.assign(body, {state: "running", ended_at: null});"""
    open_page(browser, deployment, run_small_query(deployment), script)
    wait_for_text(browser, "#query-facts", r"Time\s+\d")
    assert re.search(r"Time\s+[\d.]{1,4} m?s", get_text(browser, "#query-facts"))


def test_maintenance_and_placement_are_shown(deployment: Deployment, browser: webdriver.Chrome) -> None:
    script = """if (path === "v1/cluster") body.nodes.at(-1).maintenance_seconds = 600;"""
    open_page(browser, deployment, run_small_query(deployment), script)
    assert re.search(r"live\s+maintenance", get_text(browser, "#nodes"))
    wait_for_text(browser, "#plan", "chosen")
    assert re.search(r"chosen\s+\w+\s+(slices|regions)\s", get_text(browser, "#plan"))


def test_coordinator_without_a_leader_is_not_called_silent(deployment: Deployment, browser: webdriver.Chrome) -> None:
    script = """if (path === "v1/cluster" && window.messages) {
            await new Promise((resolve) => setTimeout(resolve, 3000));
            return Response.json({error: {message: "cannot reach a leader"}}, {status: 503});
        }"""
    open_page(browser, deployment, edit_script=script)
    browser.execute_script("""window.messages = [];
        const error = document.querySelector("#error");
        new MutationObserver(() => messages.push(error.textContent)).observe(error, {childList: true});""")
    wait_for_text(browser, "#error", "cannot reach a leader")
    assert "coordinator does not respond" not in " ".join(browser.execute_script("return window.messages"))
