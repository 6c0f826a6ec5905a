// The list of queries, with its pages and its filter by user.

import { fetchJson } from "./api.js";
import { createBadge, createBar, createElement, createNote, fillTable, findElement } from "./elements.js";
import { formatElapsedTime, formatPercent, formatReason, formatRemainingTime } from "./format.js";

const PAGE_SIZE = 50;

/** For each page before the one on display, the id of its last query. */
const cursors = [];
let nextCursor;

function getUserFilter() {
  return findElement("#user-filter").value.trim();
}

/** Returns the queued and running queries of all users, however old. */
export async function fetchActiveQueries(signal) {
  const pages = await Promise.all(["queued", "running"].map((state) => fetchJson(`v1/queries?state=${state}&limit=2000`, signal)));
  return removeDuplicates(pages.flatMap((page) => page.queries));
}

export async function fetchQueryPage(signal) {
  const parameters = Object.entries({ limit: PAGE_SIZE, user: getUserFilter(), before: cursors.at(-1) });
  try {
    return await fetchJson(`v1/queries?${new URLSearchParams(parameters.filter(([, value]) => value))}`, signal);
  } catch (error) {
    // The record of the cursor's query has expired.
    if (error.status === 404 && cursors.pop()) {
      return fetchQueryPage(signal);
    }
    throw error;
  }
}

/** Shows the page, newest first. The first page starts with the running queries, and then the queue in order. */
export function showQueries(page, activeQueries, selectedId) {
  const user = getUserFilter();
  const pinnedQueries = cursors.length > 0 ? [] : activeQueries.filter((query) => !user || query.user === user);
  const getRank = (query) => ({ running: 0, queued: query.queue_position ?? 1e9 })[query.state] ?? 2e9;
  const queries = removeDuplicates([...page.queries, ...pinnedQueries]).sort((left, right) => getRank(left) - getRank(right));
  const rows = queries.map((query) => [
    createElement("a", { href: `#${query.query_id}` }, query.query_id),
    createElement("span", { className: "user", title: query.user }, query.user),
    createBadge(query.state),
    formatElapsedTime(query),
    describeProgress(query),
  ]);
  fillTable("#queries", ["Query", "User", "State", "Time", "Progress"], rows, queries.map((query) => query.query_id));
  for (const row of findElement("#queries").rows) {
    row.ariaCurrent = row.dataset.key === selectedId ? "true" : null;
  }
  nextCursor = page.queries.at(-1)?.query_id;
  findElement("#newer-page").disabled = cursors.length === 0;
  findElement("#older-page").disabled = !page.has_more;
}

/** Calls listener after the user has changed the page or the filter. */
export function listenForPageChanges(listener) {
  const addHandler = (selector, eventType, updateCursors) =>
    findElement(selector).addEventListener(eventType, () => {
      updateCursors();
      nextCursor = undefined;
      listener();
    });
  addHandler("#user-filter", "input", () => cursors.splice(0));
  addHandler("#newer-page", "click", () => cursors.pop());
  addHandler("#older-page", "click", () => nextCursor && cursors.push(nextCursor));
}

function removeDuplicates(queries) {
  return [...new Map(queries.map((query) => [query.query_id, query])).values()];
}

function describeProgress(query) {
  if (query.state === "running" && !query.reason) {
    const remainingTime = formatRemainingTime(query.remaining_seconds);
    return createBar(query.progress, formatPercent(query.progress) + (remainingTime ? `, ${remainingTime} left` : ""));
  }
  const position = query.queue_position ? `#${query.queue_position}: ` : "";
  return createNote(position + (formatReason(query.reason) ?? query.strategy ?? ""));
}
