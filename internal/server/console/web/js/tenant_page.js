// Loads a tenant and connects the timeline, the point picker and the actions.
/** @import { Generation, TenantStatus } from "./types.js" */
import { createActions } from "./actions.js";
import { hasErrorCode, loadStatus, readTenantResource } from "./api.js";
import { createButton, createCard, createErrorNotice, createNotice, getTenantHash } from "./components.js";
import { createElement, patchChildren, setChildren } from "./dom.js";
import { createFreshnessNotice } from "./freshness.js";
import { createPointPicker } from "./point_picker.js";
import { createOutageNotice } from "./store_outage.js";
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
 * @type {(tenant: TenantStatus, pageSignal: AbortSignal, summary: HTMLElement, onChanged: () => void) => {
 *   element: HTMLElement, start(): void, update(status: TenantStatus): void}}
 */
function createTenantView(tenant, pageSignal, summary, onChanged) {
  const generationTask = new LatestTask(pageSignal);
  const generationSlot = createElement("div", "stack");
  const actions = createActions(tenant, pageSignal, onChanged);
  const timeline = new Timeline(pageSignal, (time) => picker.selectTime(time));
  const picker = createPointPicker(tenant, pageSignal, (commit, time) => {
    actions.setCommit(commit);
    timeline.setCursor(time);
  });
  const element = createElement("div", "stack",
    summary, timeline.element, createCard("Recover a point in time", null, picker.element, actions.element), actions.outcome,
    createCard("Backup generations", actions.verifyButton, generationSlot));

  addEventListener("zonechange", picker.applyZone, { signal: pageSignal });
  return {
    element,
    start() {
      if (document.activeElement?.matches("main")) picker.focusInput();
      actions.resumeLastOperation();
    },
    update(status) {
      if (status.id !== tenant.id) {
        actions.markReplaced();
        if (element.contains(summary)) setChildren(element, createReplacementNotice(tenant, status), actions.outcome);
        return;
      }
      patchChildren(summary, ...createTenantSummary(status));
      picker.setStatus(status);
      actions.setStatus(status);
      timeline.setStatus(status);
      if (generationTask.isRunning) return;
      generationTask.run(0, async (signal) => {
        /** @type {{generations: Generation[]}} */
        const { generations } = await readTenantResource(tenant, "generations", {}, signal);
        timeline.setGenerations(generations);
        patchChildren(generationSlot, createGenerationTable(generations));
      }, (error) => patchChildren(generationSlot, createErrorNotice("Cannot list the generations", error)));
    },
  };
}

/** @param {unknown} error of a status request */
function getErrorTitle(error) {
  if (hasErrorCode(error, "tenant_not_found", "invalid_request")) return "No such tenant";
  return hasErrorCode(error, "unavailable") ? "The tenant is down; retrying" : "Cannot update the tenant; retrying";
}

/**
 * If address has come to mean another tenant than expectedId, the page is replaced by that of expectedId.
 * @type {(address: string, expectedId: string | null, pageSignal: AbortSignal) => HTMLElement}
 */
export function createTenantPage(address, expectedId, pageSignal) {
  const summary = createElement("div", "stack");
  const freshness = createFreshnessNotice([summary], getErrorTitle);
  const content = createElement("div", "stack", createElement("p", "empty", "Loading…"));
  const task = new LatestTask(pageSignal);
  /** @type {ReturnType<typeof createTenantView> | undefined} */
  let view;

  /** @param {AbortSignal} signal */
  async function loadTenant(signal) {
    const status = await freshness.trackRefresh(signal, () => loadStatus(address, signal));
    if (!view && !signal.aborted) setChildren(content);
    if (!status) return;
    if (!view && expectedId && status.id !== expectedId) return location.replace(getTenantHash(`id:${expectedId}`));
    if (!view) {
      view = createTenantView(status, pageSignal, summary, refreshTenant);
      content.append(view.element);
      view.start();
    }
    view.update(status);
  }

  /** @returns {Promise<void>} */
  function refreshTenant() {
    return task.run(0, loadTenant, reportError);
  }

  addEventListener("zonechange", refreshTenant, { signal: pageSignal });
  pollWhileVisible(refreshPeriod, pageSignal, refreshTenant);
  return createElement("div", "stack", createOutageNotice(pageSignal), freshness.element, content);
}
