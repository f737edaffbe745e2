// The progress, result or failure of an action.
/** @import { Operation, TenantStatus, VerifyResult } from "./types.js" */
import { hasErrorCode } from "./api.js";
import { createButton, createCard, createErrorNotice, createNotice, createTenantLink } from "./components.js";
import { createElement } from "./dom.js";
import { formatBytes, formatError, formatQuantity } from "./format.js";
import { createReceipt, describeCommitExactly } from "./receipt.js";
import { describeRange } from "./tenant_summary.js";
import { formatTime } from "./zone.js";

const maxListedObjectCount = 10;
const actionLabels = { fork: "Fork", restore: "Restore", verify: "Verification", download: "Download" };
/** @typedef {keyof typeof actionLabels} ActionKind */

/** @type {(kind: ActionKind, completedBytes?: number, totalBytes?: number) => HTMLElement} */
export function createProgress(kind, completedBytes = 0, totalBytes = 0) {
  const title = `${actionLabels[kind]} in progress`;
  const bar = createElement("progress", { "aria-label": title });
  if (completedBytes < totalBytes) bar.value = completedBytes / totalBytes;
  return createCard(title, totalBytes > 0 && `${formatBytes(completedBytes)} of ${formatBytes(totalBytes)}`, bar,
    createElement("p", "muted", kind === "download"
      ? "The node restores and verifies the file first. Keep this tab open until the download starts."
      : "It continues if you leave this page."));
}

/** @type {(kind: ActionKind, error: unknown) => HTMLElement} */
export function createFailure(kind, error) {
  const isUnknown = hasErrorCode(error, "outcome_unknown") || (hasErrorCode(error, "internal") && ["fork", "restore"].includes(kind));
  if (!isUnknown) return createErrorNotice(`${actionLabels[kind]} failed`, error);
  return createNotice("warning", `${actionLabels[kind]} may or may not have completed`, formatError(error),
    "Before you repeat it, check the generations below or search for the fork.");
}

/** @type {(result: VerifyResult, finishedAt: string, status: TenantStatus) => HTMLElement} */
function createVerificationNotice(result, finishedAt, status) {
  const title = `Verification found ${result.ok ? "no new damage" : formatQuantity(result.damaged.length, "damaged object")}`;
  const details = [`It finished at ${formatTime(finishedAt)}.`,
    ...result.damaged.slice(0, maxListedObjectCount).map((object) => formatError(object.message))];
  const hasOtherLoss = status.lost.some((range) => !result.lost.some((known) => known.from_txid <= range.from_txid && range.to_txid <= known.to_txid));
  if (hasOtherLoss || (result.protected && !status.protected)) {
    return createNotice("warning", title, "The tenant’s status above shows damage that this result does not include.", ...details);
  }
  const isIntact = result.protected && result.lost.length === 0;
  return createNotice(isIntact ? (result.ok ? "good" : "warning") : "bad", title,
    result.protected ? `The backup ${result.ok ? "" : "is repaired and "}protects new commits.` : "The backup is not repaired.",
    ...(isIntact ? ["No history is lost."] : result.lost.map((range) => `Lost: ${describeRange(range)}.`)), ...details);
}

/** @type {(operation: Operation, status: TenantStatus, onUndo: (txid: number, warning?: string) => void) => HTMLElement} */
export function createResult({ tenant, result, finished_at: finishedAt, isUndeletion }, status, onUndo) {
  if ("ok" in result) return createVerificationNotice(result, finishedAt, status);
  const details = { ...describeCommitExactly(result.receipt), Finished: formatTime(finishedAt) };
  const undoTxid = result.undo_txid;
  if (undoTxid === undefined) return createReceipt("Fork created", { "New tenant": createTenantLink(result.name, result.id), Source: tenant, ...details });
  if (!isUndeletion) {
    return createReceipt("Restored in place", { Tenant: tenant, ...details, "To undo": `restore txid ${undoTxid}` },
      createButton("Undo restore…", { id: "undo" }, () => onUndo(undoTxid)));
  }
  const command = `bilberry tenant delete ${tenant}`;
  return createReceipt("Undeleted and restored in place", { Tenant: tenant, ...details, "To undo": `restore txid ${undoTxid}, then run ${command}` },
    createButton("Undo the change of content…", { id: "undo" }, () => onUndo(undoTxid, `The tenant stays live. To delete it again, run ${command}.`)));
}
