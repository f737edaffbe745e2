// The list of live tenants, with filters and pages.
/** @import { ListedTenant, TenantList } from "./types.js" */
import { callApi } from "./api.js";
import { createBadge, createButton, createCard, createErrorNotice, createNotice, createTable, createTenantLink } from "./components.js";
import { createElement, setChildren } from "./dom.js";
import { formatBytes, formatDuration } from "./format.js";
import { LatestTask } from "./tasks.js";

const pageSize = 100;
const typingDelay = 200;

/** @type {(id: string, label: string, options: Record<string, string>) => HTMLSelectElement} */
function createSelect(id, label, options) {
  return createElement("select", { id, "aria-label": label },
    ...Object.entries(options).map(([value, text]) => createElement("option", { value }, text)));
}

/** @type {(id: string, label: string) => HTMLInputElement} */
function createInput(id, label) {
  return createElement("input", { id, placeholder: label, "aria-label": label, maxlength: "128", autocomplete: "off", spellcheck: "false" });
}

/** @param {ListedTenant[]} tenants */
function createTenantTable(tenants) {
  return createTable(tenants, "No live tenant matches.", [
    { title: "Tenant", render: (tenant) => createTenantLink(tenant.name, tenant.id) },
    { title: "Node", render: (tenant) => tenant.owner },
    { title: "Backup", render: (tenant) => (tenant.protected ? "Protected" : createBadge("bad", "Unprotected")) },
    { title: "Size", numeric: true, render: (tenant) => formatBytes(tenant.size_bytes) },
    { title: "Lag", numeric: true, render: (tenant) => formatDuration(tenant.lag_seconds) },
  ]);
}

/** @param {AbortSignal} signal aborts when the page is left */
export function createTenantListPage(signal) {
  const filters = {
    search: createInput("list-search", "Any part of a name"),
    node: createInput("list-node", "Node id"),
    state: createSelect("list-state", "State",
      { "": "Any state", protected: "Protected", unprotected: "Unprotected", lagging: "Lagging", fork: "Forks" }),
    sort: createSelect("list-sort", "Order", { name: "By name", lag: "Highest lag first", size: "Largest first" }),
  };
  const results = createElement("div", { id: "tenant-list", class: "stack" }, createElement("p", "empty", "Loading…"));
  const task = new LatestTask(signal);

  /** @type {(cursors: string[], delay: number) => void} cursors has that of each page up to the one to show */
  function showPage(cursors, delay) {
    const values = Object.entries(filters).map(([name, field]) => [name, field.value.trim()]);
    const query = { ...Object.fromEntries(values), limit: `${pageSize}`, cursor: cursors[cursors.length - 1] };
    task.run(delay, async (taskSignal) => {
      /** @type {TenantList<ListedTenant>} */
      const { tenants, next_cursor: nextCursor, missing_nodes: missingNodes } = await callApi("v1/tenants", { query, signal: taskSignal });
      setChildren(results,
        missingNodes && createNotice("warning", "This list is incomplete", `It may lack tenants of ${missingNodes.join(", ")}.`),
        createTenantTable(tenants),
        createElement("div", "row",
          cursors.length > 1 && createButton("Previous", { id: "list-previous" }, () => showPage(cursors.slice(0, -1), 0)),
          nextCursor && createButton("Next", { id: "list-next" }, () => showPage([...cursors, nextCursor], 0))));
    }, (error) => setChildren(results, createErrorNotice("Cannot list the tenants", error)));
  }

  for (const field of Object.values(filters)) field.addEventListener("input", () => showPage([""], typingDelay));
  showPage([""], 0);
  return createElement("div", "stack", createElement("h1", {}, "Tenants"),
    createCard("Live tenants", null, createElement("div", "fields", ...Object.values(filters)), results));
}
