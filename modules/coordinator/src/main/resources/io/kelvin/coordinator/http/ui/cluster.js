// The summary, and the list of nodes.

import { createBadge, createBar, createElement, fillFacts, fillTable, findElement } from "./elements.js";
import { formatBytes, formatCount, formatRemainingTime } from "./format.js";

const ROLES = ["coordinator", "compute", "storage"];

export function showCluster(cluster, activeQueries) {
  findElement("#leader").textContent = `leader ${cluster.leader} · catalog version ${cluster.version}`;
  showSummary(cluster, activeQueries);
  showNodes(cluster);
}

function showSummary(cluster, queries) {
  const createFigure = (text, isAlarm) => createElement("span", { className: isAlarm ? "alarm" : "" }, text);
  const createDefectCount = (count) => createFigure(formatCount(count), count > 0);
  const countQueries = (state) => formatCount(queries.filter((query) => query.state === state).length);
  const servingNodes = cluster.nodes.filter((node) => node.state === "live" || node.state === "draining");
  const sumNodes = (key) => servingNodes.reduce((total, node) => total + (node[key] ?? 0), 0);
  const nodeCount = cluster.nodes.length;
  fillFacts("#summary", {
    "Live nodes": createFigure(`${servingNodes.length} of ${nodeCount}`, servingNodes.length < nodeCount),
    "Running queries": countQueries("running"),
    "Queued queries": countQueries("queued"),
    "Reserved memory": formatBytes(sumNodes("reserved_bytes")),
    Stored: formatBytes(sumNodes("stored_bytes")),
    "Under-replicated tiles": createDefectCount(cluster.under_replicated_tile_count),
    "Misplaced tiles": createDefectCount(cluster.misplaced_tile_count),
    "Unavailable tiles": createDefectCount(cluster.unavailable_tile_count),
    "Damaged tiles": createDefectCount(cluster.damaged_tile_count),
  });
}

function showNodes(cluster) {
  const nodes = cluster.nodes.toSorted(
    (left, right) =>
      isInService(left) - isInService(right) ||
      ROLES.indexOf(left.role) - ROLES.indexOf(right.role) ||
      left.id.localeCompare(right.id, "en", { numeric: true }),
  );
  const rows = nodes.map((node) => [node.id, describeState(node), ...describeUsage(node, cluster.leader)]);
  fillTable("#nodes", ["Node", "State", "Memory or disk", "Holds"], rows);
}

function isInService(node) {
  return node.state === "live" && !node.maintenance_seconds;
}

function describeState(node) {
  if (!node.maintenance_seconds) {
    return createBadge(node.state);
  }
  const maintenance = Object.assign(createBadge("maintenance"), { title: `${formatRemainingTime(node.maintenance_seconds)} left` });
  return createElement("span", {}, createBadge(node.state), " ", maintenance);
}

function describeUsage(node, leaderId) {
  const createUsage = (used, total, noun) => createBar(used / total, `${formatBytes(used)} of ${formatBytes(total)} ${noun}`);
  switch (node.role) {
    case "compute":
      return [createUsage(node.reserved_bytes, node.memory_budget_bytes, "memory"), `${node.query_count} queries`];
    case "storage":
      return [
        createUsage(node.stored_bytes, node.stored_bytes + node.free_disk_bytes, "disk"),
        `${formatCount(node.tile_count)} files`,
      ];
    default:
      return ["", node.id === leaderId ? "catalog, leader" : "catalog"];
  }
}
