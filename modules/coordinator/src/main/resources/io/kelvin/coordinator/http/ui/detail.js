// The polling of the selected query: its status, its slice map and its preview.

import { fetchJson, Poller } from "./api.js";
import { showAxes } from "./axes.js";
import { createElement, findElement, setChildren } from "./elements.js";
import { formatInstant } from "./format.js";
import { assignNodeColors, showMessage, showPreview, showSlices } from "./maps.js";
import { showQuery } from "./query.js";

const MIN_VISIBLE_PIXELS = 150;
/** The leader waits up to 110 s for the compute node that samples a preview. */
const PREVIEW_TIMEOUT_MILLIS = 120_000;

const stepInput = findElement("#step");
const arraySelect = findElement("#array");
const statusPoller = new Poller(refreshStatus, showStatusError);
const slicePoller = new Poller(
  refreshSlices,
  (error) => showMessage("#slices", error.message),
  () => findElement("#slices").classList.add("stale"),
);
const previewPoller = new Poller(
  loadPreview,
  (error) => showMessage("#preview", error.message),
  () => showMessage("#preview", "Loading…"),
);

let selectedId;
/** The query to scroll to once it is on display. */
let revealedId;
let nodeColors = new Map();
/** Whether the last status of the selected query had a result to preview. */
let hasResult = false;

export function setComputeNodes(nodeIds) {
  nodeColors = assignNodeColors(nodeIds);
}

/** Shows the query, or none if queryId is empty. */
export function selectQuery(queryId) {
  if (queryId === selectedId) {
    return;
  }
  selectedId = queryId;
  hasResult = false;
  [statusPoller, slicePoller, previewPoller].forEach((poller) => poller.stop());
  ["#query", "#query-error", "#step-control", "#array"].forEach((selector) => (findElement(selector).hidden = true));
  Object.assign(stepInput, { value: 0, max: 0 });
  setChildren(arraySelect);
  if (/^[0-9a-f]{16}$/.test(queryId)) {
    statusPoller.restart();
    reloadSlices();
  } else if (queryId) {
    showStatusError(new Error("A query id has 16 lowercase hexadecimal digits"));
  }
}

/** Scrolls to the query's section as soon as that shows it, unless its title is well within the screen. */
export function revealQuery(queryId) {
  revealedId = queryId;
  scrollToRevealedQuery();
}

function scrollToRevealedQuery() {
  const section = findElement("#query");
  if (revealedId === selectedId && !section.hidden) {
    revealedId = undefined;
    if (section.getBoundingClientRect().top > innerHeight - MIN_VISIBLE_PIXELS) {
      section.scrollIntoView();
    }
  }
}

async function refreshStatus(signal) {
  const query = await fetchJson(`v1/queries/${selectedId}`, signal);
  showQuery(query, nodeColors);
  findElement("#query-error").hidden = true;
  Object.assign(findElement("#query"), { hidden: false }).classList.remove("stale");
  scrollToRevealedQuery();
  const hadResult = hasResult;
  hasResult = query.state === "succeeded" && !query.is_released;
  if (!hasResult) {
    previewPoller.stop();
    const releaseMessage = "The result was released or has expired. `kelvin query --keep-result` keeps one.";
    showMessage("#preview", query.is_released ? releaseMessage : "The query has no result.");
  } else if (!hadResult) {
    reloadPreview();
  }
}

function showStatusError(error) {
  Object.assign(findElement("#query-error"), { hidden: false, textContent: `Query ${selectedId}: ${error.message}` });
  findElement("#query").classList.add("stale");
}

async function refreshSlices(signal) {
  const map = await fetchJson(`v1/queries/${selectedId}/slice-map?step=${stepInput.valueAsNumber}`, signal);
  stepInput.max = map.step_count - 1;
  findElement("#step-control").hidden = map.step_count === 1;
  setChildren(findElement("#step-time"), map.step_time?.map(formatInstant).join(" to ") ?? "");
  showAxes(map);
  showSlices(map, nodeColors, findElement("#slice-coloring").value === "node");
  findElement("#slices").classList.remove("stale");
}

/** Stops its poller on success, since a result does not change. */
async function loadPreview(signal) {
  const parameters = new URLSearchParams({ step: stepInput.valueAsNumber, ...(arraySelect.value && { array: arraySelect.value }) });
  const preview = await fetchJson(`v1/queries/${selectedId}/preview?${parameters}`, signal, PREVIEW_TIMEOUT_MILLIS);
  previewPoller.stop();
  setChildren(arraySelect, ...preview.arrays.map((name) => createElement("option", {}, name)));
  Object.assign(arraySelect, { value: preview.array, hidden: false });
  showPreview(preview);
}

/** Hides the figure at once, since it may be that of another step, array or query. */
function reloadFigure(figureSelector, poller) {
  if (poller === slicePoller) {
    setChildren(findElement("#step-time"));
  }
  if (stepInput.validity.valid) {
    showMessage(figureSelector, "Loading…");
    poller.restart();
  } else {
    poller.stop();
    showMessage(figureSelector, `The time step must be from 0 to ${stepInput.max}.`);
  }
}

function reloadSlices() {
  reloadFigure("#slices", slicePoller);
}

function reloadPreview() {
  if (hasResult) {
    reloadFigure("#preview", previewPoller);
  }
}

stepInput.addEventListener("input", reloadSlices);
stepInput.addEventListener("input", reloadPreview);
arraySelect.addEventListener("change", reloadPreview);
findElement("#slice-coloring").addEventListener("change", reloadSlices);
