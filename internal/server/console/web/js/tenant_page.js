// Loads a tenant and connects the timeline, the point picker and the actions.
/** @import { Generation, Mark, TenantStatus } from "./types.js" */
import { createActions } from "./actions.js";
import { hasErrorCode, loadStatus, readTenantResource } from "./api.js";
import { createCommitList } from "./commit_list.js";
import { createButton, createCard, createErrorNotice, createNotice, getTenantHash } from "./components.js";
import { createElement, patchChildren, setChildren } from "./dom.js";
import { createFreshnessNotice } from "./freshness.js";
import { createInspector } from "./inspector.js";
import { createMarkTable } from "./marks.js";
import { createPointPicker } from "./point_picker.js";
import { createOutageNotice } from "./store_outage.js";
import { LatestTask, pollWhileVisible } from "./tasks.js";
import { createCopySummary, createGenerationTable, createTenantSummary } from "./tenant_summary.js";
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
 * Shows the list that the call of the same name returns. An unchanged list keeps its elements, and so its focus.
 * @type {<Item>(tenant: TenantStatus, name: string, pageSignal: AbortSignal, render: (items: Item[]) => HTMLElement) => {element: HTMLElement, refresh(): void}}
 */
function createResourceList(tenant, name, pageSignal, render) {
  const element = createElement("div", { id: name, class: "stack" });
  const task = new LatestTask(pageSignal);
  let isOutdated = false;

  async function refresh() {
    isOutdated = task.isRunning;
    if (isOutdated) return;
    await task.run(0, async (signal) => {
      const list = render((await readTenantResource(tenant, name, {}, signal))[name] ?? []);
      if (!list.isEqualNode(element.firstChild)) setChildren(element, list);
    }, (error) => patchChildren(element, createErrorNotice(`Cannot list the ${name}`, error)));
    if (isOutdated && !pageSignal.aborted) refresh();
  }

  return { element, refresh };
}

/**
 * Returns the parts of the page, which belong to the id of tenant for good.
 * @type {(tenant: TenantStatus, pageSignal: AbortSignal, summary: HTMLElement, onChanged: () => void) => {
 *   element: HTMLElement, start(): void, update(status: TenantStatus): void}}
 */
function createTenantView(tenant, pageSignal, summary, onChanged) {
  let latestStatus = tenant;
  const actions = createActions(tenant, pageSignal, (changedTxid) => {
    if (changedTxid) commitList.refreshThrough(changedTxid);
    onChanged();
  });
  const inspector = createInspector(tenant, pageSignal, actions.undo);
  const commitList = createCommitList(tenant, pageSignal, inspectCommit);
  const timeline = new Timeline(pageSignal, { onSelect: (time) => picker.selectTime(time), onInspect: inspectCommit, onPeriodChange: commitList.setPeriod });
  const picker = createPointPicker(tenant, pageSignal, (commit, time) => {
    actions.setCommit(commit);
    inspector.setCommit(commit);
    timeline.setCursor(time);
  });
  const pointCard = createCard("Recover a point in time", null, picker.element, actions.element);
  const generationList = createResourceList(tenant, "generations", pageSignal, (/** @type {Generation[]} */ generations) => {
    timeline.setGenerations(generations);
    return createGenerationTable(generations);
  });
  const markList = createResourceList(tenant, "marks", pageSignal, (/** @type {Mark[]} */ marks) => {
    timeline.setMarks(marks);
    return createMarkTable(latestStatus, marks, selectMark, actions.deleteMark);
  });
  const element = createElement("div", "stack",
    summary, timeline.element, pointCard, actions.outcome, commitList.element, inspector.element,
    createCard("Marks", null, markList.element), createCard("Backup generations", actions.verifyButton, generationList.element));

  /** @param {number} txid */
  async function inspectCommit(txid) {
    await picker.selectText(`txid ${txid}`);
    if (!inspector.revealChanges()) pointCard.scrollIntoView({ block: "nearest" });
  }

  /** @param {Mark} mark */
  function selectMark(mark) {
    picker.selectText(`mark ${mark.name}`);
    picker.focusInput();
    pointCard.scrollIntoView({ block: "nearest" });
  }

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
      latestStatus = status;
      // Hides the controls of the class "writes", whose calls such a tenant refuses.
      element.classList.toggle("read-only", Boolean(status.deleted_at || status.source) || status.address !== status.name);
      patchChildren(summary, ...createTenantSummary(status));
      picker.setStatus(status);
      actions.setStatus(status);
      timeline.setStatus(status);
      generationList.refresh();
      markList.refresh();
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
    if (!view && status.source?.state === "copying") return setChildren(content, ...createCopySummary(status.name, status.source));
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
