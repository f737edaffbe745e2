// Loads a tenant and connects the timeline, the point picker and the actions.
/** @import { Generation, TenantStatus } from "./types.js" */
import { createActions } from "./actions.js";
import { callApi, getTenantPath, hasErrorCode } from "./api.js";
import { createCard, createErrorNotice } from "./components.js";
import { createElement, patchChildren } from "./dom.js";
import { createPointPicker } from "./point_picker.js";
import { LatestTask, pollWhileVisible } from "./tasks.js";
import { createGenerationTable, createTenantSummary } from "./tenant_summary.js";
import { Timeline } from "./timeline.js";

const refreshPeriod = 5000;

/** @type {(name: string, pageSignal: AbortSignal) => HTMLElement} */
export function createTenantPage(name, pageSignal) {
  const errorSlot = createElement("div", "stack", createElement("p", "empty", "Loading…"));
  const summary = createElement("div", "stack");
  const generationSlot = createElement("div", "stack");
  const actions = createActions(name, pageSignal, refreshTenant);
  const timeline = new Timeline(pageSignal, (time) => picker.selectTime(time));
  const picker = createPointPicker(name, (commit, time) => {
    actions.setCommit(commit);
    timeline.setCursor(time);
  });
  const body = createElement("div", { class: "stack", hidden: "" },
    timeline.element, createCard("Recover a point in time", null, picker.element, actions.element), actions.outcome,
    createCard("Backup generations", actions.verifyButton, generationSlot));
  const task = new LatestTask();
  /** @type {Generation[]} */
  let generations = [];
  let tenantId = "";

  /** @param {AbortSignal} signal */
  async function loadTenant(signal) {
    /** @type {TenantStatus} */
    const status = await callApi(getTenantPath(name), { query: { include_deleted: "true" }, signal });
    patchChildren(summary, ...createTenantSummary(status));
    picker.setStatus(status);
    if (status.id !== tenantId) {
      tenantId = status.id;
      generations = [];
      picker.clearSelection();
      actions.setTenantId(tenantId);
    }
    timeline.setHistory(status, generations);
    if (body.hidden) {
      body.hidden = false;
      patchChildren(errorSlot);
      if (document.activeElement?.matches("main")) picker.focusInput();
    }
    ({ generations } = await callApi(`${getTenantPath(name)}/generations`, { signal }));
    timeline.setHistory(status, generations);
    patchChildren(generationSlot, createGenerationTable(generations));
    patchChildren(errorSlot);
  }

  /** @returns {Promise<void>} */
  function refreshTenant() {
    return task.run(0, (signal) => loadTenant(AbortSignal.any([signal, pageSignal])), (error) => {
      const isAbsent = hasErrorCode(error, "tenant_not_found", "invalid_request");
      patchChildren(errorSlot, createErrorNotice(isAbsent ? "No such tenant" : "Cannot update the tenant; retrying", error));
    });
  }

  addEventListener("zonechange", () => {
    picker.applyZone();
    refreshTenant();
  }, { signal: pageSignal });
  pollWhileVisible(refreshPeriod, pageSignal, refreshTenant);
  return createElement("div", "stack", errorSlot, summary, body);
}
