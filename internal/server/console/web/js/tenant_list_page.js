// The list of live tenants, with filters, pages and a selection.
/** @import { ListedTenant, TenantList, TenantReference } from "./types.js" */
import { callApi, getServerTime } from "./api.js";
import { createBulkActions } from "./bulk_actions.js";
import {
  createBadge, createButton, createCard, createCheckbox, createInput, createLabelled, createNotice, createPager, createSelect, createTable,
  createTenantLink, readFieldValues,
} from "./components.js";
import { createElement, setChildren } from "./dom.js";
import { formatBytes, formatCount, formatDuration } from "./format.js";
import { recordKeyPrefix } from "./operation.js";
import { Panel } from "./panel.js";
import { typingDelay } from "./tasks.js";
import { formatTime } from "./zone.js";

const pageSize = 100;
// The tab's storage must hold the record of each selected tenant's restore.
const maxSelectedCount = 500;
const selectionKey = `${recordKeyPrefix}selection`;

/** The selection outlasts filters, pages and a reload, so that a restore of it can be undone. */
function createSelection() {
  /** @type {Map<string, TenantReference>} */
  const selected = new Map(JSON.parse(sessionStorage.getItem(selectionKey) ?? "[]"));
  const actions = createBulkActions(() => [...selected.values()]);
  const count = createElement("strong", { "aria-live": "polite" });
  const controls = createElement("div", { id: "selection", class: "row needs-support" },
    count, ...actions.buttons, createButton("Clear", { id: "clear-selection", class: "small" }, () => setSelected([...selected.values()], false)));
  /** @type {Map<HTMLInputElement, TenantReference[]>} */
  const checkboxes = new Map();

  function showSelection() {
    count.textContent = `${formatCount(selected.size)} selected${selected.size === maxSelectedCount ? ", the maximum" : ""}`;
    controls.querySelectorAll("button").forEach((button) => (button.disabled = selected.size === 0));
    checkboxes.forEach((tenants, checkbox) => (checkbox.checked = tenants.every((tenant) => selected.has(tenant.id))));
  }

  /** @type {(tenants: TenantReference[], isSelected: boolean) => void} */
  function setSelected(tenants, isSelected) {
    for (const tenant of tenants) {
      if (!isSelected) selected.delete(tenant.id);
      else if (selected.size < maxSelectedCount) selected.set(tenant.id, tenant);
    }
    sessionStorage.setItem(selectionKey, JSON.stringify([...selected]));
    showSelection();
  }

  /** @type {(label: string, listed: ListedTenant[]) => HTMLElement} */
  function createSelector(label, listed) {
    const checkbox = createCheckbox(), tenants = listed.map(({ name, id }) => ({ name, id, address: name }));
    checkbox.ariaLabel = label;
    checkbox.classList.add("needs-support");
    checkbox.addEventListener("change", () => setSelected(tenants, checkbox.checked));
    checkboxes.set(checkbox, tenants);
    return checkbox;
  }

  showSelection();
  return {
    controls,
    outcome: actions.outcome,
    /** @type {(tenants: ListedTenant[], emptyText: string) => HTMLElement} */
    createTenantTable(tenants, emptyText) {
      checkboxes.clear();
      const table = createTable(tenants, emptyText, [
        { title: createSelector("Select this page", tenants), render: (tenant) => createSelector(`Select ${tenant.name}`, [tenant]) },
        { title: "Tenant", render: (tenant) => createTenantLink(tenant.name, tenant.id) },
        { title: "Node", render: (tenant) => tenant.owner },
        { title: "Backup", render: (tenant) => (tenant.protected ? "Protected" : createBadge("bad", "Unprotected")) },
        { title: "Size", numeric: true, render: (tenant) => formatBytes(tenant.size_bytes) },
        { title: "Lag", numeric: true, render: (tenant) => formatDuration(tenant.lag_seconds) },
      ]);
      showSelection();
      return table;
    },
  };
}

/**
 * @param {URLSearchParams} route has the initial filters
 * @param {AbortSignal} signal aborts when the page is left
 */
export function createTenantListPage(route, signal) {
  const filters = {
    search: createInput("list-search", { maxlength: "128" }),
    node: createInput("list-node", { placeholder: "Any", list: "node-ids" }),
    state: createSelect("list-state", { "": "Any", protected: "Protected", unprotected: "Unprotected", lagging: "Lagging", fork: "Forks" }),
    sort: createSelect("list-sort", { name: "By name", lag: "Highest lag first", size: "Largest first" }),
  };
  const nodeIds = createElement("datalist", { id: "node-ids" });
  const panel = new Panel("tenant-list", "Cannot list the tenants", signal);
  const selection = createSelection();

  /** @type {(cursors: string[], delay?: number) => void} cursors has that of each page after the first */
  function showPage(cursors, delay) {
    const query = { ...readFieldValues(filters), limit: `${pageSize}`, cursor: cursors.at(-1) ?? "" };
    panel.loadContent(async (taskSignal) => {
      /** @type {TenantList<ListedTenant>} */
      const { tenants, next_cursor: nextCursor, missing_nodes: missingNodes } = await callApi("v1/tenants", { query, signal: taskSignal });
      return [
        missingNodes && createNotice("warning", "This list is incomplete", `It may lack tenants of ${missingNodes.join(", ")}.`),
        // The list does not refresh by itself, because its rows would move while they are being selected.
        createElement("div", "row", createElement("span", "muted", `Listed at ${formatTime(getServerTime())}`),
          createButton("Refresh", { id: "list-refresh", class: "small" }, () => showPage(cursors))),
        selection.createTenantTable(tenants, missingNodes ? "No tenant of the nodes that answered matches." : "No live tenant matches."),
        createPager("list", ["Previous", "Next"], cursors, nextCursor, showPage),
      ];
    }, delay);
  }

  // The URL has the filters, so that Back and a reload keep them.
  for (const [name, field] of Object.entries(filters)) {
    field.value = route.get(name) ?? field.value;
    field.addEventListener("input", () => {
      history.replaceState(null, "", `#tenants&${new URLSearchParams(readFieldValues(filters))}`);
      showPage([], typingDelay);
    });
  }
  // The field works without suggestions, so their failure is not shown.
  filters.node.addEventListener("focus", () => callApi("v1/nodes", { query: { limit: "1000" }, signal }).then(
    (/** @type {{nodes: {id: string}[]}} */ { nodes }) => setChildren(nodeIds, ...nodes.map((node) => createElement("option", { value: node.id }))),
    () => {}), { once: true });
  showPage([]);
  return createElement("div", "stack", createElement("h1", {}, "Tenants"), selection.outcome,
    createCard("Live tenants", selection.controls,
      createElement("div", "filters", createLabelled("Any part of the name", filters.search), createLabelled("Node", filters.node),
        createLabelled("State", filters.state), createLabelled("Order", filters.sort), nodeIds),
      panel.element));
}
