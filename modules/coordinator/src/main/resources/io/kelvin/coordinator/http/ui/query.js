// One query's figures, load per node and plan.

import { createBadge, createBar, createElement, createSwatch, fillFacts, fillTable, findElement, setChildren } from "./elements.js";
import { formatBytes, formatCount, formatElapsedTime, formatInstant, formatPercent, formatReason, formatRemainingTime, formatSeconds } from "./format.js";

export function showQuery(query, nodeColors) {
  const { stats, plan } = query;
  // The status of such a query does not keep its progress.
  const isAborted = query.state === "cancelled" || query.state === "failed";
  setChildren(findElement("#query-title"), `Query ${query.query_id} `, createBadge(query.state));
  setChildren(findElement("#query-reason"), describeReason(query));
  setChildren(findElement("#query-text"), query.query ? JSON.stringify(query.query, null, 2) : "No longer kept.");
  fillFacts("#query-facts", {
    Progress: isAborted ? null : createBar(query.progress, formatPercent(query.progress)),
    Time: formatElapsedTime(query),
    Remaining: query.state === "running" ? (formatRemainingTime(query.remaining_seconds) ?? "unknown") : null,
    "Queue position": query.queue_position,
    User: query.user,
    Dataset: query.query?.dataset,
    Snapshot: query.snapshot_version,
    Driver: query.driver,
    Strategy: query.strategy,
    Tiles: formatCount(plan?.tile_count),
    Tasks: formatCount(plan?.task_count),
    Slices: formatCount(plan?.slice_count),
    Readings: formatCount(stats.reading_count),
    "Reused readings": stats.reused_reading_count ? formatCount(stats.reused_reading_count) : null,
    Read: formatBytes(stats.bytes_read),
    Shuffled: formatBytes(stats.bytes_shuffled),
    Merged: formatBytes(stats.bytes_merged),
    "Lost nodes": stats.lost_node_count || null,
  });
  showLoad(stats.nodes ?? [], nodeColors);
  showPlan(plan);
}

function describeReason(query) {
  if (query.state === "cancelled") {
    return `Its user or an admin cancelled it at ${formatInstant(query.ended_at)}.`;
  }
  return formatReason(query.reason) ?? "";
}

function showLoad(nodes, nodeColors) {
  const maxSeconds = Math.max(...nodes.map((node) => node.busy_seconds));
  const rows = nodes.map((node) => [
    createSwatch(nodeColors.get(node.id), node.id),
    createBar(node.busy_seconds / maxSeconds, formatSeconds(node.busy_seconds)),
    formatCount(node.reading_count),
    formatBytes(node.received_bytes),
  ]);
  fillTable("#load", ["Node", "Busy", "Readings", "Received"], rows);
}

function showPlan(plan) {
  const describeCandidate = (candidate, label) => [
    label,
    candidate.strategy,
    candidate.placement,
    candidate.node_count,
    candidate.pass_count,
    formatBytes(candidate.predicted_memory_bytes_per_node),
    candidate.infeasible_reason
      ? createElement("abbr", { title: candidate.infeasible_reason }, "infeasible")
      : formatSeconds(candidate.predicted_seconds),
  ];
  const rows = (plan?.candidates ?? []).map((other) => describeCandidate(other, other.is_forced ? "if forced" : "candidate"));
  if (plan) {
    rows.unshift(describeCandidate(plan, createBadge("chosen")));
  }
  setChildren(findElement("#choice-reason"), plan?.choice_reason ?? "");
  fillTable("#plan", ["", "Strategy", "Placement", "Nodes", "Passes", "Memory per node", "Time estimated before the run"], rows);
}
