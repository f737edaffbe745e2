// The content of the selected point. It reads a customer's rows only once a tab is opened.
/** @import { InspectorTab, Receipt, TenantStatus, Undo } from "./types.js" */
import { createChangesTab } from "./changes_tab.js";
import { createButton, createCard } from "./components.js";
import { createElement, setChildren } from "./dom.js";
import { createQueryTab } from "./query_tab.js";
import { createTablesTab } from "./tables_tab.js";
import { quoteIdentifier } from "./values.js";

/**
 * @param {TenantStatus} tenant
 * @param {AbortSignal} pageSignal
 * @param {Undo} undo
 */
export function createInspector(tenant, pageSignal, undo) {
  const query = createQueryTab(tenant, pageSignal);
  const changes = createChangesTab(tenant, pageSignal, undo);
  const tables = createTablesTab(tenant, pageSignal, (table) => {
    query.setStatement(`SELECT * FROM ${quoteIdentifier(table)}`);
    showTab(query);
    buttons.get(query)?.focus();
  }, undo.restoreTableAt);
  // A SQL route needs the tenant's name.
  const tabs = { Changes: changes, ...(tenant.address === tenant.name && { Tables: tables, Query: query }) };
  const buttons = new Map(Object.entries(tabs).map(([label, tab]) =>
    [/** @type {InspectorTab} */ (tab), createButton(label, { id: `show-${label.toLowerCase()}`, class: "small" }, () => showTab(tab))]));
  const title = createElement("span", {});
  const body = createElement("div", "stack");
  const element = createCard(title, createElement("div", "row", ...buttons.values()), body);
  element.id = "inspector";
  element.classList.add("needs-support");
  /** @type {Receipt | undefined} */
  let selectedCommit;
  /** @type {InspectorTab | undefined} */
  let openTab;

  /** @param {InspectorTab | undefined} tab */
  function showTab(tab) {
    openTab = tab;
    title.textContent = selectedCommit ? `Inspect transaction ${selectedCommit.txid}` : "Inspect a point";
    buttons.forEach((button, buttonTab) => Object.assign(button, { ariaPressed: String(buttonTab === tab), disabled: !selectedCommit }));
    const hint = selectedCommit ? "Choose above what to show of it." : "Select a time or a commit to see its changes and tables, or to query it.";
    setChildren(body, selectedCommit && tab ? tab.element : createElement("p", "empty", hint));
    if (selectedCommit) tab?.showCommit(selectedCommit);
  }

  showTab(undefined);
  return {
    element,
    /** @param {Receipt | undefined} commit */
    setCommit(commit) {
      selectedCommit = commit;
      showTab(openTab);
    },
    /** Reports whether a commit is selected, and the role may read its rows. */
    revealChanges() {
      if (!selectedCommit || !element.checkVisibility()) return false;
      if (openTab !== changes) showTab(changes);
      buttons.get(changes)?.focus({ preventScroll: true });
      element.scrollIntoView({ block: "start" });
      return true;
    },
  };
}
