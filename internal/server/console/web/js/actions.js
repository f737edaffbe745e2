// The actions on a tenant. Each sends the previewed txid, never the typed time.
/** @import { Mark, Operation, Receipt, RecoveryResult, TenantStatus, TxidInterval, Undo } from "./types.js" */
/** @import { OperationOptions } from "./operation.js" */
/** @import { ActionKind } from "./outcome.js" */
import { createMark, deleteMark, hasErrorCode, loadStatus, reloadStatus, resolvePoint } from "./api.js";
import { hasAdminRole } from "./caller.js";
import { createButton, createErrorNotice, createNotice } from "./components.js";
import { confirmMarkDeletion, confirmNameReuse, confirmRestore, promptForForkName, promptForMark } from "./dialogs.js";
import { createElement, patchChildren, setChildren } from "./dom.js";
import { startDownload } from "./download.js";
import { formatScope } from "./format.js";
import { createMarkExpiryNotice, formatMarkExpiry } from "./marks.js";
import { findLastChange, isChange, loadLastOperation, runDryRun, startOperation, waitForOperation } from "./operation.js";
import { createFailure, createProgress, createResult } from "./outcome.js";
import { createReceipt, describeCommitExactly } from "./receipt.js";
import { confirmRevert, confirmTableRestore } from "./undo_dialogs.js";

/**
 * Returns the cause for which the node would refuse a restore of the tenant, or "".
 * @param {TenantStatus} status
 */
function findRestoreRefusal(status) {
  if (status.address !== status.name) return "A tenant that is opened by its ID, as after the reuse of its name, cannot be changed.";
  return status.deleted_at && !hasAdminRole() ? "The tenant is deleted, and only the role admin can undelete it." : "";
}

/**
 * @param {TenantStatus} tenant
 * @param {AbortSignal} signal aborts when the page is left
 * @param {(changedTxid?: number) => void} onFinished gets the latest txid after a change of the live database
 */
export function createActions(tenant, signal, onFinished) {
  const outcome = createElement("div", { id: "outcome", class: "stack", tabindex: "-1", "aria-live": "polite" });
  const verifyButton = createButton("Verify backup now", { id: "verify", class: "small needs-support" }, () => runExclusively(() => runOperation("verify")));
  const choices = [
    { id: "fork", label: "Fork to a new tenant…", run: forkCommit, help: "A separate copy. The live database does not change." },
    { id: "download", label: "Download SQLite file", run: downloadCommit, help: "A verified file to send to the customer." },
    { id: "mark", label: "Mark this point…", run: markCommit, help: "A name, which keeps it beyond retention." },
    { id: "restore", label: "Restore in place…", run: restoreCommit, help: "Replaces the live database. It can be undone." },
  ];
  // An action can finish between the clicks of a double click.
  const buttons = choices.map(({ id, label, run }, index) => createButton(label, { id, class: index === 0 ? "primary" : "" },
    (event) => event.detail <= 1 && runExclusively(async () => selectedCommit && run(selectedCommit))));
  const choiceElements = choices.map(({ help }, index) => createElement("div", "stack compact", buttons[index], createElement("p", "muted", help)));
  const restoreChoice = choiceElements[choices.findIndex((choice) => choice.id === "restore")];
  const restoreRefusal = restoreChoice.appendChild(createElement("p", { id: "restore-refusal", class: "problem" }));
  /** @type {Receipt | undefined} */
  let selectedCommit;
  let isBusy = false;
  let status = tenant;
  let isReplaced = false;
  /** @type {Operation | undefined} the finished operation whose result is shown */
  let shownOperation;

  const resolveTxid = (/** @type {number} */ txid) => resolvePoint(tenant, { txid: String(txid) }, signal);
  /** @type {Undo} */
  const undo = {
    restoreTxid: (txid, warning) => runUndo(async () => restoreCommit(await resolveTxid(txid), warning)),
    restoreTableAt: (txid, table) => runUndo(async () => restoreTable(await resolveTxid(txid), table)),
    revertCommits: (interval, table) => runUndo(() => revertCommits(interval, table)),
  };

  function updateButtons() {
    // The calls that change something need the tenant's name.
    const isReadOnly = tenant.address !== tenant.name;
    const refusal = findRestoreRefusal(status);
    buttons.forEach((button) => (button.disabled = isBusy || !selectedCommit || (button.id === "restore" ? refusal !== "" : isReadOnly && button.id !== "download")));
    restoreRefusal.textContent = refusal;
    restoreChoice.hidden = Boolean(status.source);
    verifyButton.disabled = isBusy || isReadOnly;
  }

  /** @param {() => Promise<void>} action */
  async function runExclusively(action) {
    if (isBusy) return revealOutcome();
    const trigger = document.activeElement;
    isBusy = true;
    updateButtons();
    await action().catch((error) => {
      setOutcome(createErrorNotice("The action was not started", error));
      revealOutcome();
      onFinished();
    });
    isBusy = false;
    updateButtons();
    if (document.activeElement === document.body && trigger instanceof HTMLElement) trigger.focus();
  }

  /**
   * A receipt keeps its undo button after the tenant is deleted, or has lost its name.
   * @param {() => Promise<void>} action
   */
  function runUndo(action) {
    return runExclusively(async () => {
      const refusal = findRestoreRefusal(status);
      if (refusal) throw new Error(refusal);
      await action();
    });
  }

  function revealOutcome() {
    outcome.focus({ preventScroll: true });
    outcome.scrollIntoView({ block: "nearest" });
  }

  /** @param {Operation} operation has succeeded */
  function renderResult(operation) {
    return createResult(operation, status, undo);
  }

  /**
   * Shows the receipt of the last change below result, because it has the undo button.
   * @param {HTMLElement | Operation} result
   */
  function setOutcome(result) {
    shownOperation = result instanceof HTMLElement ? undefined : result;
    const lastChange = isReplaced || isChange(shownOperation) ? undefined : findLastChange(tenant);
    setChildren(outcome, result instanceof HTMLElement ? result : renderResult(result), lastChange && renderResult(lastChange));
  }

  /** @type {(kind: ActionKind, produceResult: () => Promise<HTMLElement | Operation>) => Promise<void>} */
  async function showOutcome(kind, produceResult) {
    shownOperation = undefined;
    setChildren(outcome, createProgress(kind));
    revealOutcome();
    const result = await produceResult().catch((error) => createFailure(kind, error));
    setOutcome(result);
    if (document.activeElement === outcome) revealOutcome();
    onFinished(result instanceof HTMLElement || result.kind === "verify" || result.kind === "fork" ? undefined : result.result.commit_txid);
  }

  /** @param {Operation} started */
  function followOperation(started) {
    return waitForOperation(tenant, started, signal, (operation) =>
      patchChildren(outcome, createProgress(operation.kind, operation.completed_bytes, operation.total_bytes)));
  }

  /** @type {(kind: Operation["kind"], options?: OperationOptions) => Promise<void>} */
  function runOperation(kind, options = {}) {
    return showOutcome(kind, async () => followOperation(await startOperation(tenant, kind, options)));
  }

  /** @param {Receipt} commit */
  async function forkCommit(commit) {
    const body = { name: await promptForForkName(tenant.name, commit), txid: commit.txid };
    if (!body.name) return;
    let holder = /** @type {TenantStatus | void} */ (undefined);
    await runOperation("fork", {
      body,
      async checkPrecondition() {
        holder = await loadStatus(body.name).catch((error) => {
          if (!hasErrorCode(error, "tenant_not_found")) throw error;
        });
        if (!holder?.deleted_at) return;
        throw new Error(`“${body.name}” is the name of a deleted tenant, which ${hasAdminRole() ? "needs a second confirmation" : "only the role admin can reuse"}`);
      },
    });
    if (holder?.deleted_at && hasAdminRole() && !signal.aborted && (await confirmNameReuse(holder))) await runOperation("fork", { body });
  }

  /**
   * Asks again if the tenant was deleted or undeleted while the dialog was open.
   * @type {(commit: Receipt, warning?: string) => Promise<void>}
   */
  async function restoreCommit(commit, warning) {
    let current = await reloadStatus(tenant, signal), confirmed = current;
    do {
      confirmed = current;
      /** @type {RecoveryResult} */
      const plan = await runDryRun(tenant, "restore", { txid: commit.txid }, signal);
      if (!(await confirmRestore(confirmed, commit, plan, warning))) return;
      await runOperation("restore", {
        body: { txid: commit.txid },
        isUndeletion: Boolean(confirmed.deleted_at),
        async checkPrecondition() {
          current = await reloadStatus(tenant);
          if (current.deleted_at !== confirmed.deleted_at) throw new Error("the tenant was deleted or undeleted while the dialog was open");
        },
      });
    } while (current.deleted_at !== confirmed.deleted_at && !signal.aborted);
  }

  /** @type {(interval: TxidInterval, table: string) => Promise<void>} */
  async function revertCommits(interval, table) {
    const body = await confirmRevert(tenant, interval, table);
    if (body) await runOperation("revert", { body, subject: formatScope(interval, table) });
  }

  /** @type {(commit: Receipt, table: string) => Promise<void>} */
  async function restoreTable(commit, table) {
    const body = await confirmTableRestore(tenant, commit, table);
    if (body) await runOperation("restore-table", { body, subject: table });
  }

  /** @param {Receipt} commit */
  async function markCommit(commit) {
    status = await reloadStatus(tenant, signal);
    const body = await promptForMark(`Mark a point of ${tenant.name}`, { status, commit });
    if (!body) return;
    await showOutcome("mark", async () => {
      const mark = await createMark(tenant, { ...body, txid: commit.txid });
      const receipt = createReceipt("Mark created", { Tenant: tenant.name, Mark: mark.name, ...describeCommitExactly(mark.receipt), Expires: formatMarkExpiry(status, mark) });
      receipt.append(createMarkExpiryNotice(status) || "");
      return receipt;
    });
  }

  /** @param {Mark} mark */
  async function removeMark(mark) {
    if (!(await confirmMarkDeletion(mark))) return;
    await showOutcome("delete-mark", async () => createNotice("good", `The mark ${(await deleteMark(tenant, mark.name)).name} is deleted`));
  }

  /** @param {Receipt} commit */
  function downloadCommit(commit) {
    return showOutcome("download", async () => {
      await startDownload(tenant, commit.txid);
      const fileName = `${tenant.address.replace("id:", "id-")}-${commit.txid}.db`;
      return createReceipt("Download started", { Tenant: tenant.name, File: fileName, ...describeCommitExactly(commit) },
        createElement("span", "muted", "The browser’s download list shows its progress."));
    });
  }

  updateButtons();
  return {
    element: createElement("div", "actions needs-support", ...choiceElements),
    outcome,
    verifyButton,
    undo,
    deleteMark: (/** @type {Mark} */ mark) => runExclusively(() => removeMark(mark)),
    resumeLastOperation() {
      const lastOperation = loadLastOperation(tenant);
      if (lastOperation) runExclusively(() => showOutcome(lastOperation.kind, () => followOperation(lastOperation)));
    },
    /** Removes the receipts, whose undo button cannot work once the name belongs to another tenant. */
    markReplaced() {
      isReplaced = true;
      outcome.querySelectorAll(".receipt").forEach((receipt) => receipt.remove());
    },
    /** @param {TenantStatus} current */
    setStatus(current) {
      status = current;
      updateButtons();
      const notice = shownOperation?.kind === "verify" && renderResult(shownOperation);
      if (notice && !notice.isEqualNode(outcome.firstChild)) outcome.firstChild?.replaceWith(notice);
    },
    /** @param {Receipt | undefined} commit */
    setCommit(commit) {
      selectedCommit = commit;
      updateButtons();
    },
  };
}
