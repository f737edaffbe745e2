// The progress, result or failure of an action.
/** @import { Operation, RecoveryResult, RestoreTableResult, RevertResult, TenantStatus, Undo, VerifyResult } from "./types.js" */
import { hasErrorCode, isOutcomeUnknown } from "./api.js";
import { createButton, createCard, createErrorNotice, createNotice, createTenantLink } from "./components.js";
import { createElement } from "./dom.js";
import { formatBytes, formatCount, formatDiscardedCommits, formatError, formatQuantity, formatRowCounts } from "./format.js";
import { createReceipt, describeCommitExactly } from "./receipt.js";
import { describeRange } from "./tenant_summary.js";
import { createConflictList } from "./undo_dialogs.js";
import { formatLiteral } from "./values.js";
import { formatTime } from "./zone.js";

const maxListedObjectCount = 10;
const actionLabels = {
  fork: "Fork", restore: "Restore", revert: "Revert", "restore-table": "Table restore", verify: "Verification", download: "Download",
  mark: "Marking", "delete-mark": "Deletion of the mark",
};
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
  const isUnknown = ["verify", "download"].includes(kind) ? hasErrorCode(error, "outcome_unknown") : isOutcomeUnknown(error);
  if (!isUnknown) return createErrorNotice(`${actionLabels[kind]} failed`, error);
  return createNotice("warning", `${actionLabels[kind]} may or may not have completed`, formatError(error),
    "Before you repeat it, check the commits, marks and generations below, or search for the fork.");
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
  const protection = status.source?.state === "silent" ? "does not receive new commits, because its source is silent" : "protects new commits";
  const isIntact = result.protected && result.lost.length === 0;
  return createNotice(isIntact ? (result.ok ? "good" : "warning") : "bad", title,
    result.protected ? `The backup ${result.ok ? "" : "is repaired and "}${protection}.` : "The backup is not repaired.",
    ...(isIntact ? ["No history is lost."] : result.lost.map((range) => `Lost: ${describeRange(range)}.`)), ...details);
}

/** @type {(operation: Operation & {result: RecoveryResult}, undo: Undo) => HTMLElement} */
function createRestoreReceipt({ tenant, result, finished_at: finishedAt, isUndeletion }, undo) {
  const undoTxid = result.undo_txid;
  const details = {
    Tenant: tenant, ...describeCommitExactly(result.receipt), Discarded: formatDiscardedCommits(result, "later commit"), Finished: formatTime(finishedAt),
  };
  if (!isUndeletion) {
    return createReceipt("Restored in place", { ...details, "To undo": `restore txid ${undoTxid}` },
      createButton("Undo restore…", { id: "undo" }, () => undo.restoreTxid(undoTxid)));
  }
  const command = `bilberry tenant delete ${tenant}`;
  return createReceipt("Undeleted and restored in place", { ...details, "To undo": `restore txid ${undoTxid}, then run ${command}` },
    createButton("Undo the change of content…", { id: "undo" }, () => undo.restoreTxid(undoTxid, `The tenant stays live. To delete it again, run ${command}.`)));
}

/** @param {RevertResult} result */
function formatConflicts({ conflicts, conflict_count: count }) {
  const lines = conflicts.map(({ table, key, reason, txid }) => {
    const columns = Object.entries(key).map(([column, value]) => `${column} = ${formatLiteral(value)}`);
    return `Skipped in ${table}: ${columns.join(", ")} (${reason}${txid ? `, txid ${txid}` : ""})`;
  });
  return count > conflicts.length ? [...lines, `Not listed: ${formatQuantity(count - conflicts.length, "more conflict")}`] : lines;
}

/**
 * The undo is a revert too, so that it also keeps later writes.
 * @type {(operation: Operation & {result: RevertResult}, undo: Undo) => HTMLElement}
 */
function createRevertReceipt({ tenant, result, finished_at: finishedAt, subject = "" }, undo) {
  const { txid } = result;
  const receipt = createReceipt(txid ? "Reverted" : "Nothing was reverted", {
    Tenant: tenant, Reverted: subject, Rows: result.tables.map((table) => `${table.name}: ${formatRowCounts(table)}`).join("; ") || "None",
    "Skipped conflicts": formatCount(result.conflict_count), Finished: formatTime(finishedAt), ...(txid && { "To undo": `revert txid ${txid}` }),
  }, txid ? createButton("Undo revert…", { id: "undo" }, () => undo.revertCommits({ first: txid, last: txid }, "")) : null, formatConflicts(result));
  receipt.append(createConflictList(result) || "");
  return receipt;
}

/** @type {(operation: Operation & {result: RestoreTableResult}, undo: Undo) => HTMLElement} */
function createTableReceipt({ tenant, result, finished_at: finishedAt, subject = result.table }, undo) {
  const { table, undo_txid: undoTxid, replaced_row_count: replacedCount } = result, isReplacement = replacedCount !== undefined;
  return createReceipt("Table restored", {
    Tenant: tenant, Table: table, "Source table": subject, Rows: formatCount(result.row_count),
    Replaced: isReplacement ? `the live table and its ${formatQuantity(replacedCount, "row")}` : "nothing",
    ...describeCommitExactly(result.receipt), Finished: formatTime(finishedAt),
    "To undo": isReplacement ? `restore this table at txid ${undoTxid}` : `drop this table, or restore txid ${undoTxid}`,
  }, createButton("Undo table restore…", { id: "undo" }, () => isReplacement
    ? undo.restoreTableAt(undoTxid, table) : undo.restoreTxid(undoTxid, "This sets the whole database back. DROP TABLE removes only the table.")));
}

/** @type {(operation: Operation, status: TenantStatus, undo: Undo) => HTMLElement} */
export function createResult(operation, status, undo) {
  switch (operation.kind) {
    case "verify": return createVerificationNotice(operation.result, operation.finished_at, status);
    case "restore": return createRestoreReceipt(operation, undo);
    case "revert": return createRevertReceipt(operation, undo);
    case "restore-table": return createTableReceipt(operation, undo);
    case "fork": return createReceipt("Fork created", {
      "New tenant": createTenantLink(operation.result.name, operation.result.id), Source: operation.tenant,
      ...describeCommitExactly(operation.result.receipt), Finished: formatTime(operation.finished_at),
    });
  }
}
