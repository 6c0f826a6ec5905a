// Sign-in, the polling of the cluster, and the warning about stale figures.

import { fetchJson, Poller, TOKEN_KEY } from "./api.js";
import { showCluster } from "./cluster.js";
import { revealQuery, selectQuery, setComputeNodes } from "./detail.js";
import { createElement, findElement, setChildren } from "./elements.js";
import { formatInstant, setLeaderTime } from "./format.js";
import { fetchActiveQueries, fetchQueryPage, listenForPageChanges, showQueries } from "./list.js";

const clusterPoller = new Poller(refreshCluster, showClusterError);
/** The time of the figures on display, if there are any. */
let refreshEpochMillis;
let endpoints = [];

async function fetchCluster(signal) {
  const cluster = await fetchJson("v1/cluster", signal);
  setLeaderTime(cluster.time);
  return cluster;
}

async function refreshCluster(signal) {
  const [cluster, activeQueries, page] = await Promise.all([
    fetchCluster(signal),
    fetchActiveQueries(signal),
    fetchQueryPage(signal),
  ]);
  signal.throwIfAborted();
  if (!location.hash && page.queries.length > 0) {
    // The address keeps the choice, so that later queries do not take the place of this one.
    history.replaceState(null, "", `#${page.queries[0].query_id}`);
  }
  refreshEpochMillis = Date.now();
  endpoints = cluster.endpoints;
  showCluster(cluster, activeQueries);
  showQueries(page, activeQueries, location.hash.slice(1));
  setComputeNodes(cluster.nodes.filter((node) => node.role === "compute").map((node) => node.id));
  selectQuery(location.hash.slice(1));
  findElement("#error").hidden = true;
  findElement("main").hidden = false;
  setStale(false);
}

function setStale(isStale) {
  ["main", "#leader"].forEach((selector) => findElement(selector).classList.toggle("stale", isStale));
}

function showClusterError(error) {
  if (error.status === 401) {
    signOut();
  }
  const age = refreshEpochMillis ? `. The figures below are from ${formatInstant(refreshEpochMillis)}.` : "";
  const links = endpoints
    .filter((endpoint) => new URL(endpoint).origin !== location.origin)
    .flatMap((endpoint) => [" ", createElement("a", { href: `${endpoint}/${location.hash}` }, endpoint)]);
  setChildren(findElement("#error"), error.message + age + (links.length > 0 ? " Other coordinators:" : ""), ...links);
  findElement("#error").hidden = false;
  setStale(true);
}

/** Starts or stops the polling, according to the token and the selected query. */
function updatePolling() {
  const hasToken = sessionStorage.getItem(TOKEN_KEY) !== null;
  findElement("#sign-in").hidden = hasToken;
  findElement("#sign-out").hidden = !hasToken;
  selectQuery(refreshEpochMillis ? location.hash.slice(1) : "");
  if (hasToken) {
    clusterPoller.restart();
  } else {
    clusterPoller.stop();
  }
}

function signOut() {
  sessionStorage.removeItem(TOKEN_KEY);
  refreshEpochMillis = undefined;
  endpoints = [];
  findElement("main").hidden = true;
  findElement("#error").hidden = true;
  setChildren(findElement("#leader"));
  updatePolling();
}

findElement("#sign-in").addEventListener("submit", (event) => {
  event.preventDefault();
  sessionStorage.setItem(TOKEN_KEY, findElement("#token").value.trim());
  event.target.reset();
  updatePolling();
});
findElement("#sign-out").addEventListener("click", signOut);
findElement("#queries").addEventListener("click", (event) => {
  const queryId = event.target.closest("a")?.hash.slice(1);
  if (queryId && !(event.ctrlKey || event.metaKey || event.shiftKey)) {
    revealQuery(queryId);
  }
});
listenForPageChanges(updatePolling);
window.addEventListener("hashchange", updatePolling);
document.addEventListener("visibilitychange", () => {
  // A hidden tab is not refreshed.
  setStale(true);
  updatePolling();
});
updatePolling();
