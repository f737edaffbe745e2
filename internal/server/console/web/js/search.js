// The combobox that finds tenants by their name.
/** @import { TenantEntry, TenantList } from "./types.js" */
import { callApi } from "./api.js";
import { createBadge, getTenantHash } from "./components.js";
import { createElement, setChildren } from "./dom.js";
import { formatError } from "./format.js";
import { LatestTask } from "./tasks.js";
import { formatTime } from "./zone.js";

const maxMatchCount = 8;

/**
 * The nodes find live tenants by any part of the name. Only the store has the deleted ones, which it finds by prefix.
 * @type {(text: string, signal: AbortSignal, onResult: (tenants: TenantEntry[], warning: string) => void) => Promise<void>}
 */
async function findTenants(text, signal, onResult) {
  /** @type {Map<string, TenantEntry>} */
  const found = new Map();
  let warning = "";
  /** @param {Record<string, string>} query */
  async function addPage(query) {
    /** @type {TenantList<TenantEntry>} */
    const page = await callApi("v1/tenants", { query: { ...query, limit: `${maxMatchCount + 1}` }, signal });
    // The names that start with text come first.
    for (const tenant of page.tenants) found.set(`${+!tenant.name.startsWith(text)} ${tenant.name} ${tenant.name_reused ? tenant.id : ""}`, tenant);
    if (page.missing_nodes) warning = `Tenants of ${page.missing_nodes.join(", ")} may be missing.`;
    if (found.size > 0) reportMatches();
  }
  const reportMatches = () => onResult([...found].sort(([first], [second]) => (first < second ? -1 : 1)).map(([, tenant]) => tenant), warning);
  const [live, stored] = await Promise.allSettled([addPage({ search: text }), addPage({ prefix: text, include_deleted: "true" })]);
  signal.throwIfAborted();
  if (live.status === "rejected" && stored.status === "rejected") throw stored.reason;
  if (stored.status === "rejected") warning += " Deleted tenants were not searched.";
  if (live.status === "rejected") warning += " Only the start of names was searched.";
  reportMatches();
}

/** @param {TenantEntry} tenant */
function getAddress(tenant) {
  return tenant.name_reused ? `id:${tenant.id}` : tenant.name;
}

/** @param {TenantEntry} tenant */
function createStateLabel({ owner, deleted_at: deletedAt, name_reused: isNameReused, name_unconfirmed: isNameUnconfirmed }) {
  if (!deletedAt) return createElement("span", "muted", owner);
  if (isNameUnconfirmed) return createBadge("neutral", `Deleted ${formatTime(deletedAt)}, name unconfirmed`);
  return createBadge("neutral", isNameReused ? `Deleted ${formatTime(deletedAt)}, name reused` : "Deleted");
}

/**
 * No text of a one-line field starts with a slash, so there the key opens the search.
 * @param {Element | null} focused
 */
function isSlashText(focused) {
  return focused instanceof HTMLInputElement && focused.selectionStart ? true : Boolean(focused?.matches("textarea, dialog *, #token"));
}

export function createSearch() {
  const input = createElement("input", {
    id: "search", role: "combobox", placeholder: "Find a tenant by name (press /)", autocomplete: "off", spellcheck: "false",
    maxlength: "128", "aria-label": "Find a tenant", "aria-controls": "matches", "aria-expanded": "false",
  });
  const list = createElement("ul", { id: "matches", role: "listbox", hidden: "" });
  const task = new LatestTask();
  /** @type {TenantEntry[]} */
  let matches = [];
  let activeIndex = -1;
  // matchedText is the text that matches belongs to. isEnterPending is set if Enter preceded them.
  let matchedText = "", isEnterPending = false;

  /** @type {(tenants: TenantEntry[], message?: string) => void} */
  function showMatches(tenants, message) {
    const activeId = matches[activeIndex]?.id;
    matches = tenants;
    setChildren(list, ...tenants.map(createOption), message && createElement("li", { class: "muted", role: "status" }, message));
    list.hidden = list.childElementCount === 0;
    input.ariaExpanded = String(!list.hidden);
    activateOption(tenants.findIndex((tenant) => tenant.id === activeId));
  }

  /** @type {(tenant: TenantEntry, index: number) => HTMLElement} */
  function createOption(tenant, index) {
    const option = createElement("li", { id: `match-${index}`, role: "option", class: "row spread" },
      tenant.name, createStateLabel(tenant));
    option.addEventListener("pointerdown", () => openTenant(getAddress(tenant)));
    return option;
  }

  /** @param {number} index -1 selects the typed text */
  function activateOption(index) {
    activeIndex = index;
    matches.forEach((_, optionIndex) => (list.children[optionIndex].ariaSelected = String(optionIndex === index)));
    input.setAttribute("aria-activedescendant", index < 0 ? "" : `match-${index}`);
  }

  function closeList() {
    task.abort();
    [matchedText, isEnterPending] = ["", false];
    showMatches([]);
  }

  /** @param {string} name */
  function openTenant(name) {
    input.value = "";
    closeList();
    location.hash = getTenantHash(name);
  }

  /** Opens the selected tenant, the one with the typed name, or the only match. Among several, it selects the first. */
  function openMatch() {
    const text = input.value.trim();
    isEnterPending = activeIndex < 0 && matchedText !== text;
    if (activeIndex >= 0) openTenant(getAddress(matches[activeIndex]));
    else if (matches.some((tenant) => tenant.name === text && !tenant.name_reused)) openTenant(text);
    else if (isEnterPending) return;
    else if (matches.length > 1) activateOption(0);
    else openTenant(matches.length === 1 ? getAddress(matches[0]) : text);
  }

  input.addEventListener("input", async () => {
    const text = input.value.trim();
    if (!text) return closeList();
    activateOption(-1);
    isEnterPending = false;
    await task.run(150, (signal) => findTenants(text, signal, (tenants, warning) => {
      const hint = tenants.length > maxMatchCount ? "More tenants match. Keep typing." : "";
      const message = tenants.length === 0 ? `No live tenant has “${text}” in its name.` : hint;
      matchedText = text;
      showMatches(tenants.slice(0, maxMatchCount), `${message} ${warning}`.trim());
      if (isEnterPending && matches.some((tenant) => tenant.name === text)) openMatch();
    }), (error) => {
      matchedText = text;
      showMatches([], `${formatError(error)} Enter opens the name as typed.`);
    });
    if (isEnterPending && !task.isRunning) openMatch();
  });
  input.addEventListener("keydown", (event) => {
    if (event.key === "ArrowDown") activateOption(Math.min(activeIndex + 1, matches.length - 1));
    else if (event.key === "ArrowUp") activateOption(Math.max(activeIndex - 1, -1));
    else if (event.key === "Escape") closeList();
    else if (event.key === "Enter" && input.value.trim()) openMatch();
    else return;
    event.preventDefault();
  });
  input.addEventListener("blur", closeList);
  addEventListener("keydown", (event) => {
    if (event.key !== "/" || isSlashText(document.activeElement)) return;
    event.preventDefault();
    input.focus();
  });
  return createElement("div", { class: "search", role: "search" }, input, list);
}
