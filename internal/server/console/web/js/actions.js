// The actions on a tenant. Each sends the previewed txid, never the typed time.
/** @import { Operation, Receipt, TenantStatus } from "./types.js" */
/** @import { ActionKind } from "./outcome.js" */
import { countCommitsBetween } from "./activity.js";
import { callApi, getTenantPath, resolvePoint } from "./api.js";
import { createButton, createErrorNotice } from "./components.js";
import { confirmRestore, promptForForkName } from "./dialogs.js";
import { createElement, patchChildren, setChildren } from "./dom.js";
import { startDownload } from "./download.js";
import { loadLastOperation, startOperation, waitForOperation } from "./operation.js";
import { createFailure, createProgress, createResult } from "./outcome.js";
import { createReceipt, describeCommitExactly } from "./receipt.js";

/**
 * @param {string} name
 * @param {AbortSignal} signal aborts when the page is left
 * @param {() => void} onFinished
 */
export function createActions(name, signal, onFinished) {
  const outcome = createElement("div", { id: "outcome", class: "stack", tabindex: "-1", "aria-live": "polite" });
  const verifyButton = createButton("Verify backup now", { id: "verify", class: "small" }, () => runExclusively(() => runOperation(tenantId, "verify")));
  const choices = [
    { id: "fork", label: "Fork to a new tenant…", run: forkCommit, help: "A separate copy. The live database does not change." },
    { id: "download", label: "Download SQLite file", run: downloadCommit, help: "A verified file to send to the customer." },
    { id: "restore", label: "Restore in place…", run: restoreCommit, help: "Replaces the live database. It can be undone." },
  ];
  const buttons = choices.map(({ id, label, run }, index) =>
    createButton(label, { id, class: index === 0 ? "primary" : "" }, () => runExclusively(async () => selectedCommit && run(selectedCommit, tenantId))));
  /** @type {Receipt | undefined} */
  let selectedCommit;
  let isBusy = false;
  let tenantId = "";

  function updateButtons() {
    buttons.forEach((button) => (button.disabled = isBusy || !selectedCommit));
    verifyButton.disabled = isBusy;
  }

  /** @param {() => Promise<void>} action */
  async function runExclusively(action) {
    if (isBusy) return;
    const trigger = document.activeElement;
    isBusy = true;
    updateButtons();
    await action().catch((error) => {
      // The previous receipt stays, because it may hold the undo button.
      setChildren(outcome, createErrorNotice("The action was not started", error), outcome.querySelector(".receipt"));
      revealOutcome();
    });
    isBusy = false;
    updateButtons();
    if (document.activeElement === document.body && trigger instanceof HTMLElement) trigger.focus();
  }

  function revealOutcome() {
    outcome.focus({ preventScroll: true });
    outcome.scrollIntoView({ block: "nearest" });
  }

  /** @type {(kind: ActionKind, produceResult: () => Promise<HTMLElement>) => Promise<void>} */
  async function showOutcome(kind, produceResult) {
    setChildren(outcome, createProgress(kind));
    revealOutcome();
    setChildren(outcome, await produceResult().catch((error) => createFailure(kind, error)));
    if (document.activeElement === outcome) revealOutcome();
    onFinished();
  }

  /** @param {Operation} started */
  async function followOperation(started) {
    const finished = await waitForOperation(started, signal, (operation) =>
      patchChildren(outcome, createProgress(operation.kind, operation.completed_bytes, operation.total_bytes)));
    return createResult(finished, (txid) => runExclusively(async () =>
      restoreCommit(await resolvePoint(name, { txid: String(txid) }, signal), finished.tenantId)));
  }

  /** @type {(expectedId: string, kind: Operation["kind"], body?: object) => Promise<void>} */
  function runOperation(expectedId, kind, body) {
    return showOutcome(kind, async () => followOperation(await startOperation(name, expectedId, kind, body)));
  }

  /** @param {Receipt} commit was previewed, possibly before the name was deleted and used again */
  async function checkCommit(commit) {
    const current = await resolvePoint(name, { txid: String(commit.txid) }, signal);
    if (current.checksum !== commit.checksum || current.timestamp !== commit.timestamp) {
      throw new Error(`the name “${name}” now belongs to another tenant; pick the point again`);
    }
  }

  /** @type {(commit: Receipt, expectedId: string) => Promise<void>} */
  async function forkCommit(commit, expectedId) {
    const forkName = await promptForForkName(name, commit);
    if (!forkName) return;
    await checkCommit(commit);
    await runOperation(expectedId, "fork", { name: forkName, txid: commit.txid });
  }

  /** @type {(commit: Receipt, expectedId: string) => Promise<void>} */
  async function restoreCommit(commit, expectedId) {
    /** @type {TenantStatus} */
    const status = await callApi(getTenantPath(name), { query: { include_deleted: "true" }, signal });
    if (!(await confirmRestore(name, commit, countCommitsBetween(status, commit.txid, status.commit_txid)))) return;
    await checkCommit(commit);
    await runOperation(expectedId, "restore", { txid: commit.txid });
  }

  /** @param {Receipt} commit */
  async function downloadCommit(commit) {
    await checkCommit(commit);
    await showOutcome("download", async () => {
      await startDownload(name, commit.txid);
      return createReceipt("Download started", { Tenant: name, File: `${name}-${commit.txid}.db`, ...describeCommitExactly(commit) },
        createElement("span", "muted", "The browser’s download list shows its progress."));
    });
  }

  return {
    element: createElement("div", "actions",
      ...choices.map(({ help }, index) => createElement("div", "stack compact", buttons[index], createElement("p", "muted", help)))),
    outcome,
    verifyButton,
    /** @param {string} id of the tenant that has the name from now on */
    setTenantId(id) {
      tenantId = id;
      setChildren(outcome, outcome.querySelector("[role=alert]"));
      const lastOperation = loadLastOperation(id);
      if (lastOperation) runExclusively(() => showOutcome(lastOperation.kind, () => followOperation(lastOperation)));
    },
    /** @param {Receipt | undefined} commit */
    setCommit(commit) {
      selectedCommit = commit;
      updateButtons();
    },
  };
}
