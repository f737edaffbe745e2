// Marks or restores the selected tenants, or undoes that, with the same calls and records as a tenant's page.
/** @import { Child, Plan, RecoveryResult, TenantReference } from "./types.js" */
import { createMark, isOutcomeUnknown } from "./api.js";
import { createButton, createInput, createLabelled, createNotice, createTable, createTenantLink } from "./components.js";
import { confirmPlan, promptForMark } from "./dialogs.js";
import { createElement, setChildren } from "./dom.js";
import { formatCount, formatDiscardedCommits, formatError, formatQuantity } from "./format.js";
import { findLastChange, loadLastOperation, runDryRun, startOperation, waitForOperation } from "./operation.js";
import { createReceipt } from "./receipt.js";
import { parseTypedPoint } from "./typed_time.js";
import { formatTime } from "./zone.js";

/**
 * @typedef {object} Step the result of a call for one tenant
 * @property {TenantReference} tenant
 * @property {string} text
 * @property {boolean} [hasFailed]
 * @property {RecoveryResult} [plan] the dry run of a restore
 */

// A browser opens six HTTP/1.1 connections, but a restore holds none between its polls.
const concurrency = 16;
// A confirmed run continues when the page is left.
const tabSignal = new AbortController().signal;

/**
 * A failure does not stop the other tenants.
 * @type {(tenants: TenantReference[], signal: AbortSignal, run: (tenant: TenantReference) => Promise<Omit<Step, "tenant">>) => Promise<Step[]>}
 */
async function runForEach(tenants, signal, run) {
  /** @type {Step[]} */
  const steps = [];
  const queue = tenants.entries();
  await Promise.all(Array.from({ length: concurrency }, async () => {
    for (const [index, tenant] of queue) {
      signal.throwIfAborted();
      steps[index] = { tenant, ...(await run(tenant).catch((error) => ({ text: formatError(error), hasFailed: true }))) };
    }
  }));
  return steps.sort((first, second) => Number(!first.hasFailed) - Number(!second.hasFailed));
}

/**
 * Follows a restore whose page was reloaded. Returns the tab's last restore of tenant, unless that was an undo.
 * @type {(tenant: TenantReference, signal: AbortSignal) => Promise<RecoveryResult | undefined>}
 */
async function findUndoableRestore(tenant, signal) {
  const last = loadLastOperation(tenant);
  if (last?.state === "running") await waitForOperation(tenant, last, signal, () => {});
  const change = findLastChange(tenant);
  return change?.kind === "restore" && !change.isUndo ? change.result : undefined;
}

/** @type {(tenant: TenantReference, point: object, signal: AbortSignal) => Promise<{text: string, plan: RecoveryResult}>} */
async function planRestore(tenant, point, signal) {
  /** @type {RecoveryResult} */
  const plan = await runDryRun(tenant, "restore", point, signal);
  return { plan, text: `Discards ${formatDiscardedCommits(plan, "commit")} after transaction ${plan.receipt.txid}` };
}

/** @type {(steps: Step[], label: string, ...content: Child[]) => Plan<Step[]>} */
function summarizePlans(steps, label, ...content) {
  const planned = steps.filter((step) => step.plan), skippedCount = steps.length - planned.length;
  const commitCount = planned.reduce((sum, step) => sum + (step.plan?.discarded_commit_count ?? 0), 0);
  const isCountKnown = planned.every((step) => step.plan?.discarded_commit_count != null);
  const discarded = isCountKnown ? formatQuantity(commitCount, "later commit") : "an unknown number of later commits";
  return {
    request: planned.length > 0 ? planned : undefined,
    label: `${label} ${formatQuantity(planned.length, "tenant")}`,
    content: [
      ...content,
      createNotice("warning", `This discards ${discarded} in ${formatQuantity(planned.length, "live database")}`,
        "Commits made before a restore finishes are discarded too. All of them stay in the backup."),
      skippedCount > 0 && createNotice("bad", `${formatQuantity(skippedCount, "tenant")} will be skipped`),
      createTable(steps, "", [
        { title: "Tenant", render: ({ tenant }) => createTenantLink(tenant.name, tenant.id) },
        { title: "Dry run", render: (step) => createElement("p", step.plan ? "" : "problem", step.text) },
      ]),
    ],
  };
}

/** @param {TenantReference[]} tenants */
function confirmRestores(tenants) {
  const input = createInput("bulk-point", { placeholder: "yesterday 14:03:07, or mark NAME" });
  return confirmPlan({
    title: `Restore ${formatQuantity(tenants.length, "tenant")} in place?`,
    content: [createLabelled("As they were at", input)],
    confirmation: "restore",
    label: "Restore",
    async loadPlan(signal) {
      if (!input.value.trim()) return { content: [createElement("p", "muted", "Type a time or a mark to see what each tenant would lose.")] };
      const point = await parseTypedPoint(input.value.trim(), signal);
      if (point.txid) throw new Error("each tenant has its own txids; type a time or a mark");
      const steps = await runForEach(tenants, signal, async (tenant) => {
        const [step, previous] = await Promise.all([planRestore(tenant, point, signal), findUndoableRestore(tenant, signal)]);
        // A repetition would replace the txid that undoes the first restore.
        return previous?.receipt.txid === step.plan.receipt.txid ? { text: "This tab has already restored it to that point." } : step;
      });
      return summarizePlans(steps, "Restore", point.timestamp && createElement("p", {}, `Last commits at or before ${formatTime(point.timestamp)}`));
    },
  });
}

/** @param {TenantReference[]} tenants */
function confirmUndos(tenants) {
  return confirmPlan({
    title: `Undo the restore of ${formatQuantity(tenants.length, "tenant")}?`,
    content: [createElement("p", {}, "Each tenant returns to its state before this tab’s last restore of it.")],
    confirmation: "undo",
    label: "Undo",
    loadPlan: async (signal) => summarizePlans(await runForEach(tenants, signal, async (tenant) => {
      const restore = await findUndoableRestore(tenant, signal);
      return restore ? planRestore(tenant, { txid: restore.undo_txid }, signal) : { text: "This tab has no restore of it to undo." };
    }), "Undo for"),
  });
}

// The tab has one run at a time, whose progress and receipt outlast the page.
const outcome = createElement("div", { id: "outcome", class: "stack", "aria-live": "polite" });
/** @type {AbortController | undefined} aborts when the run must start no further tenant */
let runController;
addEventListener("beforeunload", (event) => runController && event.preventDefault());
addEventListener("sessionend", () => runController?.abort());

/** @type {(title: string, tenants: TenantReference[], run: (tenant: TenantReference) => Promise<string>) => Promise<void>} */
async function runWithReceipt(title, tenants, run) {
  const bar = createElement("progress", { max: `${tenants.length}`, value: "0", "aria-label": "Progress" });
  setChildren(outcome, createElement("div", "card", bar, createElement("p", "muted", "Keep this tab open until all tenants are done.")));
  const controller = (runController = new AbortController());
  let unknownCount = 0;
  const steps = await runForEach(tenants, tabSignal, async (tenant) => {
    try {
      if (controller.signal.aborted) throw new Error("it was not started, because the session had ended");
      return { text: await run(tenant) };
    } catch (error) {
      if (!isOutcomeUnknown(error)) throw error;
      unknownCount++;
      throw new Error(`it may or may not have completed. ${formatError(error)}`);
    } finally {
      bar.value++;
    }
  });
  if (runController !== controller) return;
  runController = undefined;
  const succeededCount = steps.filter((step) => !step.hasFailed).length, failedCount = steps.length - succeededCount - unknownCount;
  const total = `${formatCount(succeededCount)} of ${formatQuantity(steps.length, "tenant")}`;
  setChildren(outcome,
    failedCount > 0 && createNotice("bad", `It failed for ${formatQuantity(failedCount, "tenant")}`, "The receipt starts with the failures."),
    unknownCount > 0 && createNotice("warning", `It may or may not have completed for ${formatQuantity(unknownCount, "tenant")}`, "Check their pages before you repeat it."),
    createReceipt(`${title} ${total}${unknownCount > 0 ? `, and possibly ${formatCount(unknownCount)} more` : ""}`, steps.map((step) => [step.tenant.name, step.text])));
}

/** @type {(title: string, steps: Step[] | undefined, isUndo: boolean) => Promise<void>} */
async function restoreTenants(title, steps, isUndo) {
  if (!steps) return;
  const txids = new Map(steps.map((step) => [step.tenant, step.plan?.receipt.txid]));
  await runWithReceipt(title, [...txids.keys()], async (tenant) => {
    const started = await startOperation(tenant, "restore", { body: { txid: txids.get(tenant) }, isUndo });
    const result = /** @type {RecoveryResult} */ ((await waitForOperation(tenant, started, tabSignal, () => {})).result);
    return `Restored txid ${result.receipt.txid} and discarded ${formatDiscardedCommits(result, "commit")}. To undo, restore txid ${result.undo_txid}.`;
  });
}

/** @param {TenantReference[]} tenants */
async function markTenants(tenants) {
  const body = await promptForMark(`Mark the latest commit of ${formatQuantity(tenants.length, "tenant")}`);
  if (body) await runWithReceipt("Marked", tenants, async (tenant) => `Mark ${body.name} at txid ${(await createMark(tenant, body)).receipt.txid}.`);
}

/** Also stops a run, and discards its receipt. */
export function clearBulkOutcome() {
  runController?.abort();
  runController = undefined;
  setChildren(outcome);
}

/** @param {() => TenantReference[]} listSelected */
export function createBulkActions(listSelected) {
  /** @type {(id: string, label: string, run: (tenants: TenantReference[]) => Promise<void>) => HTMLElement} */
  const createAction = (id, label, run) => createButton(label, { id, class: "small" }, () => (runController ? outcome.scrollIntoView() : run(listSelected())));
  return {
    outcome,
    buttons: [
      createAction("bulk-mark", "Mark…", markTenants),
      createAction("bulk-restore", "Restore in place…", async (tenants) => restoreTenants("Restored", await confirmRestores(tenants), false)),
      createAction("bulk-undo", "Undo restore…", async (tenants) => restoreTenants("Undid the restore of", await confirmUndos(tenants), true)),
    ],
  };
}
