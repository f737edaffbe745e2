// The overview of all nodes and tenants.
/** @import { Fleet, TenantStatus } from "./types.js" */
import { callApi, getServerTime } from "./api.js";
import { createCard, createNotice, createStatistic, createTable, createTenantLink, getTenantHash } from "./components.js";
import { createElement, patchChildren } from "./dom.js";
import { formatBytes, formatCount, formatDuration, formatQuantity } from "./format.js";
import { createFreshnessNotice } from "./freshness.js";
import { createLagHistogram, getLagTone, lagTargetSeconds } from "./lag.js";
import { createMirrorLine } from "./mirror.js";
import { classifyNode, createNodeTable, hasCountedTenants } from "./node_table.js";
import { pollWhileVisible } from "./tasks.js";
import { formatTime } from "./zone.js";

const refreshPeriod = 10_000;
const maxListedNameCount = 100;

/** @type {(title: string, caption: string, tenants: TenantStatus[], emptyText: string) => HTMLElement} */
function createTenantCard(title, caption, tenants, emptyText) {
  return createCard(title, tenants.length > 0 && createElement("span", "muted", caption), createTable(tenants, emptyText, [
    { title: "Tenant", render: (tenant) => createTenantLink(tenant.name, tenant.id) },
    { title: "Node", render: (tenant) => tenant.owner },
    { title: "Size", numeric: true, render: (tenant) => formatBytes(tenant.size_bytes) },
    { title: "Lag", numeric: true, render: (tenant) => formatDuration(tenant.lag_seconds) },
  ]));
}

/** @type {(title: string, cause: string, names: string[], totalCount: number) => HTMLElement} */
function createNameNotice(title, cause, names, totalCount) {
  const links = names.slice(0, maxListedNameCount).map((name) => createElement("a", { href: getTenantHash(name) }, name));
  const notice = createNotice("bad", title);
  notice.append(createElement("p", {}, `${cause}: `,
    ...links.flatMap((link, index) => [index > 0 && ", ", link]), totalCount > links.length ? ", …" : "."));
  return notice;
}

/** @param {Fleet} fleet */
function createSummary(fleet) {
  const unreachableNodes = fleet.nodes.filter((node) => node.error);
  const downNodeIds = unreachableNodes.filter((node) => !node.draining || node.may_own_tenants).map((node) => node.id);
  const { down = [], down_count: downCount = 0, incomplete = [], incomplete_count: incompleteCount = 0 } = fleet;
  const storeOutageCount = fleet.nodes.filter((node) => !node.error && !node.health.store_available).length;
  const healthyCount = fleet.nodes.filter((node) => classifyNode(node).tone === "good").length;
  const laggingCount = fleet.lag.reduce((sum, bucket) => sum + (getLagTone(bucket.max_seconds ?? Infinity) ? bucket.tenant_count : 0), 0);
  const notReadyCount = fleet.nodes.filter((node) => !node.error && !node.health.ready).length;
  const isComplete = fleet.nodes.every(hasCountedTenants);
  const waitingNames = [...new Set(fleet.nodes.flatMap((node) => node.health.waiting_tenants ?? []))].sort();
  const describeEmptyList = (/** @type {string} */ text) => (isComplete ? text : "None on the nodes that are counted. The others are unknown.");
  const formatTotal = (/** @type {number} */ count) => (isComplete ? formatCount(count) : count > 0 ? `At least ${formatCount(count)}` : "Unknown");
  const formatTenantTotal = (/** @type {number} */ count) => `${isComplete ? "" : "At least "}${formatQuantity(count, "tenant")}`;
  return [
    unreachableNodes.length > 0 && createNotice("warning", `${formatQuantity(unreachableNodes.length, "node")} did not answer`,
      downNodeIds.length > 0 ? `Any tenant still on ${downNodeIds.slice(0, maxListedNameCount).join(", ")} is down until another node takes it over.` : "",
      "The figures below omit the tenants of unreachable nodes."),
    downCount > 0 && createNameNotice(`${formatTenantTotal(downCount)} down`,
      "No log replica answers their node, so reads and writes fail", down, downCount),
    notReadyCount > 0 && createNotice("warning", `${formatQuantity(notReadyCount, "node")} not ready`,
      "The figures below omit the tenants that a starting node has not loaded."),
    waitingNames.length > 0 && createNameNotice(`${formatTenantTotal(waitingNames.length)} without an owner`,
      "The problems of the nodes below give the cause. Down, and counted as unprotected", waitingNames, waitingNames.length),
    incompleteCount > 0 && createNameNotice(`${formatTenantTotal(incompleteCount)} with lost history`,
      "Some transactions are lost, or await their repair", incomplete, incompleteCount),
    storeOutageCount > 0 && createNotice("bad", `${formatQuantity(storeOutageCount, "node")} cannot reach the object store`),
    createElement("div", "statistics",
      createStatistic("Tenants", formatTotal(fleet.tenant_count), `${formatBytes(fleet.size_bytes)} ${isComplete && waitingNames.length === 0 ? "in total" : "or more"}`),
      createStatistic("Lagging", formatTotal(laggingCount), `backup more than ${lagTargetSeconds} s behind`, laggingCount > 0 && "warning"),
      createStatistic("Unprotected", formatTotal(fleet.unprotected_count), "backup damaged, or no owner", fleet.unprotected_count > 0 && "bad"),
      createStatistic("Lost history", formatTotal(incompleteCount), "some points do not restore", incompleteCount > 0 && "bad"),
      createStatistic("Healthy nodes", formatCount(healthyCount), `of ${formatCount(fleet.nodes.length)}`, healthyCount < fleet.nodes.length && "warning")),
    createMirrorLine(fleet.mirrors ?? []),
    fleet.tenant_count === 0 && isComplete
      ? createCard("Backup lag", null, createElement("p", "empty", "No tenants. Create one with ", createElement("code", {}, "bilberry tenant create NAME")))
      : createCard("Backup lag", createElement("span", "muted", "Tenants by the age of their oldest commit that is not backed up · logarithmic scale"),
        createLagHistogram(fleet.lag)),
    createElement("div", "columns",
      createTenantCard("Highest lag", `Top ${fleet.worst.length}`, fleet.worst, describeEmptyList("No tenant has a commit waiting for backup.")),
      createTenantCard("Unprotected tenants", `${fleet.unprotected.length} of ${formatCount(fleet.unprotected_count)}`,
        fleet.unprotected, waitingNames.length > 0 ? "See the tenants without an owner above." : describeEmptyList("No backup is under repair."))),
  ];
}

/** @param {AbortSignal} signal aborts when the page is left */
export function createFleetPage(signal) {
  const updateTime = createElement("span", "muted", "Loading…");
  const summary = createElement("div", "stack");
  const nodeTable = createNodeTable();
  const freshness = createFreshnessNotice([summary, nodeTable.element], () => "Cannot update the fleet; retrying");
  nodeTable.element.hidden = true;

  async function refreshFleet() {
    /** @type {Fleet | undefined} */
    const fleet = await freshness.trackRefresh(signal, () => callApi("v1/fleet", { signal }));
    if (!fleet) return;
    patchChildren(summary, ...createSummary(fleet));
    nodeTable.setNodes(fleet.nodes);
    nodeTable.element.hidden = false;
    updateTime.textContent = `Updated ${formatTime(getServerTime())}`;
  }

  addEventListener("zonechange", refreshFleet, { signal });
  pollWhileVisible(refreshPeriod, signal, refreshFleet);
  return createElement("div", "stack",
    createElement("div", "row spread", createElement("h1", {}, "Fleet"), updateTime), freshness.element, summary, nodeTable.element);
}
