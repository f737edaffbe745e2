// Loads a tenant and connects the timeline, the point picker and the actions.
/** @import { Generation, TenantStatus } from "./types.js" */
import { createActions } from "./actions.js";
import { hasErrorCode, loadStatus, readTenantResource } from "./api.js";
import { createButton, createCard, createErrorNotice, createNotice, getTenantHash } from "./components.js";
import { createElement, patchChildren, setChildren } from "./dom.js";
import { createPointPicker } from "./point_picker.js";
import { LatestTask, pollWhileVisible } from "./tasks.js";
import { createGenerationTable, createTenantSummary } from "./tenant_summary.js";
import { Timeline } from "./timeline.js";

const refreshPeriod = 5000;

/** @type {(shown: TenantStatus, successor: TenantStatus) => HTMLElement} */
function createReplacementNotice(shown, successor) {
  return createElement("div", { id: "replaced", class: "stack" },
    createElement("h1", {}, shown.name),
    createNotice("warning", "This tenant was replaced",
      `The tenant with the ID ${shown.id} was deleted, and its name now belongs to another tenant, with the ID ${successor.id}.`),
    createElement("div", "row",
      createButton("Open the new tenant", { id: "open-successor" }, () => {
        history.replaceState(null, "", getTenantHash(shown.name));
        dispatchEvent(new Event("hashchange"));
      }),
      createElement("a", { href: getTenantHash(`id:${shown.id}`) }, "Open the deleted tenant")));
}

/**
 * Returns the parts of the page, which belong to the id of tenant for good.
 * @type {(tenant: TenantStatus, pageSignal: AbortSignal, onChanged: () => void) => {
 *   element: HTMLElement, start(): void, update(status: TenantStatus, signal: AbortSignal): Promise<void>}}
 */
function createTenantView(tenant, pageSignal, onChanged) {
  const summary = createElement("div", "stack");
  const generationSlot = createElement("div", "stack");
  const actions = createActions(tenant, pageSignal, onChanged);
  const timeline = new Timeline(pageSignal, (time) => picker.selectTime(time));
  const picker = createPointPicker(tenant, (commit, time) => {
    actions.setCommit(commit);
    timeline.setCursor(time);
  });
  const element = createElement("div", "stack",
    summary, timeline.element, createCard("Recover a point in time", null, picker.element, actions.element), actions.outcome,
    createCard("Backup generations", actions.verifyButton, generationSlot));
  /** @type {Generation[]} */
  let generations = [];

  addEventListener("zonechange", picker.applyZone, { signal: pageSignal });
  return {
    element,
    start() {
      if (document.activeElement?.matches("main")) picker.focusInput();
      actions.resumeLastOperation();
    },
    async update(status, signal) {
      if (status.id !== tenant.id) {
        actions.markReplaced();
        if (element.contains(summary)) setChildren(element, createReplacementNotice(tenant, status), actions.outcome);
        return;
      }
      patchChildren(summary, ...createTenantSummary(status));
      picker.setStatus(status);
      actions.setStatus(status);
      timeline.setHistory(status, generations);
      ({ generations } = await readTenantResource(tenant, "generations", {}, signal));
      timeline.setHistory(status, generations);
      patchChildren(generationSlot, createGenerationTable(generations));
    },
  };
}

/**
 * If address has come to mean another tenant than expectedId, the page is replaced by that of expectedId.
 * @type {(address: string, expectedId: string | null, pageSignal: AbortSignal) => HTMLElement}
 */
export function createTenantPage(address, expectedId, pageSignal) {
  const errorSlot = createElement("div", "stack", createElement("p", "empty", "Loading…"));
  const page = createElement("div", "stack", errorSlot);
  const task = new LatestTask();
  /** @type {ReturnType<typeof createTenantView> | undefined} */
  let view;

  /** @param {AbortSignal} signal */
  async function loadTenant(signal) {
    const status = await loadStatus(address, signal);
    if (!view && expectedId && status.id !== expectedId) return location.replace(getTenantHash(`id:${expectedId}`));
    if (!view) {
      view = createTenantView(status, pageSignal, refreshTenant);
      patchChildren(errorSlot);
      page.append(view.element);
      view.start();
    }
    await view.update(status, signal);
    patchChildren(errorSlot);
  }

  /** @returns {Promise<void>} */
  function refreshTenant() {
    return task.run(0, (signal) => loadTenant(AbortSignal.any([signal, pageSignal])), (error) => {
      const isAbsent = hasErrorCode(error, "tenant_not_found", "invalid_request");
      patchChildren(errorSlot, createErrorNotice(isAbsent ? "No such tenant" : "Cannot update the tenant; retrying", error));
    });
  }

  addEventListener("zonechange", refreshTenant, { signal: pageSignal });
  pollWhileVisible(refreshPeriod, pageSignal, refreshTenant);
  return page;
}
