// The filterable table of nodes, with those that need attention first.
/** @import { FleetNode, Tone } from "./types.js" */
import { createBadge, createCard, createTable } from "./components.js";
import { createElement, patchChildren } from "./dom.js";
import { formatBytes, formatCount } from "./format.js";

const collator = new Intl.Collator("en", { numeric: true });

/** @type {(node: FleetNode) => {severity: number, tone: Tone, label: string}} */
export function classifyNode({ error, health, draining }) {
  if (error) return { severity: 4, tone: "bad", label: "Unreachable" };
  if (!health.ready) return { severity: 3, tone: "bad", label: "Not ready" };
  if (health.lacks_replica) return { severity: 3, tone: "bad", label: "Down: no log replica" };
  if (!health.store_available || health.problems.length > 0) return { severity: 2, tone: "warning", label: "Degraded" };
  return draining ? { severity: 1, tone: "neutral", label: "Draining" } : { severity: 0, tone: "good", label: "Healthy" };
}

/**
 * A node that is not ready answers with only the tenants that it has loaded.
 * @param {FleetNode} node
 */
export function hasCountedTenants(node) {
  return !node.error && node.health.ready;
}

/** @param {FleetNode} node */
function createStateCell(node) {
  const { tone, label } = classifyNode(node);
  const problems = node.error ?? node.health.problems.join("; ");
  return createElement("div", "row", createBadge(tone, label), problems && createElement("p", "muted", problems));
}

export function createNodeTable() {
  const filter = createElement("input", { id: "node-filter", type: "search", placeholder: "Filter nodes", "aria-label": "Filter nodes" });
  const body = createElement("div", { id: "nodes" });
  /** @type {FleetNode[]} */
  let sortedNodes = [];

  function renderRows() {
    const text = filter.value.trim().toLowerCase();
    const rows = sortedNodes.filter((node) =>
      [node.id, node.failure_domain, node.version, classifyNode(node).label].join(" ").toLowerCase().includes(text));
    patchChildren(body, createTable(rows, "No node matches the filter.", [
      { title: "Node", render: (node) => node.id },
      { title: "State", render: createStateCell },
      { title: "Failure domain", render: (node) => node.failure_domain || "–" },
      { title: "Version", render: (node) => node.version || "–" },
      { title: "Tenants", numeric: true, render: (node) => (hasCountedTenants(node) ? formatCount(node.tenant_count) : "–") },
      { title: "Log size", numeric: true, render: (node) => (hasCountedTenants(node) ? formatBytes(node.log_bytes) : "–") },
      { title: "Free disk", numeric: true, render: (node) => (hasCountedTenants(node) ? formatBytes(node.disk_free_bytes) : "–") },
    ]));
  }

  filter.addEventListener("input", renderRows);
  return {
    element: createCard("Nodes", createElement("div", {}, filter), body),
    /** @param {FleetNode[]} nodes */
    setNodes(nodes) {
      sortedNodes = nodes.toSorted((first, second) =>
        classifyNode(second).severity - classifyNode(first).severity || collator.compare(first.id, second.id));
      renderRows();
    },
  };
}
