// The actions on a tenant. Each sends the previewed txid, never the typed time.
/** @import { Operation, Receipt, TenantStatus } from "./types.js" */
/** @import { ActionKind } from "./outcome.js" */
import { callApi, getTenantPath, resolvePoint } from "./api.js";
import { createButton, createErrorNotice } from "./components.js";
import { confirmRestore, promptForForkName } from "./dialogs.js";
import { createElement, patchChildren, setChildren } from "./dom.js";
import { startDownload } from "./download.js";
import { loadLastOperation, startOperation, waitForOperation } from "./operation.js";
import { createFailure, createProgress, createResult } from "./outcome.js";
import { createReceipt } from "./receipt.js";

/**
 * @param {string} name
 * @param {AbortSignal} signal aborts when the page is left
 * @param {() => void} onFinished
 */
export function createActions(name, signal, onFinished) {
  const outcome = createElement("div", { id: "outcome", class: "stack", tabindex: "-1", "aria-live": "polite" });
  const verifyButton = createButton("Verify backup now", { id: "verify", class: "small" }, () => runExclusively(() => runOperation("verify")));
  const choices = [
    { id: "fork", label: "Fork to a new tenant…", run: forkCommit, help: "An independent copy to query. The live database does not change." },
    { id: "download", label: "Download SQLite file", run: downloadCommit, help: "A verified file to send to the customer." },
    { id: "restore", label: "Restore in place…", run: restoreCommit, help: "Replaces the live database. It can be undone." },
  ];
  const buttons = choices.map(({ id, label, run }, index) =>
    createButton(label, { id, class: index === 0 ? "primary" : "" }, () => runExclusively(async () => selectedCommit && run(selectedCommit))));
  /** @type {Receipt | undefined} */
  let selectedCommit;
  let isBusy = false;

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
    await action().catch((error) => outcome.prepend(createErrorNotice("Nothing was changed", error)));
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
    return createResult(finished, (txid) => runExclusively(async () => restoreCommit(await resolvePoint(name, { txid: String(txid) }, signal))));
  }

  /** @type {(kind: Operation["kind"], body?: object) => Promise<void>} */
  function runOperation(kind, body) {
    return showOutcome(kind, async () => followOperation(await startOperation(name, kind, body)));
  }

  /** @param {Receipt} commit */
  async function forkCommit(commit) {
    const forkName = await promptForForkName(name, commit);
    if (forkName) await runOperation("fork", { name: forkName, txid: commit.txid });
  }

  /** @param {Receipt} commit */
  async function restoreCommit(commit) {
    /** @type {TenantStatus} */
    const status = await callApi(getTenantPath(name), { query: { include_deleted: "true" }, signal });
    if (await confirmRestore(name, commit, status.commit_txid - commit.txid)) await runOperation("restore", { txid: commit.txid });
  }

  /** @param {Receipt} commit */
  function downloadCommit(commit) {
    return showOutcome("download", async () => {
      await startDownload(name, commit.txid);
      return createReceipt("Download started", { Tenant: name, File: `${name}-${commit.txid}.db` }, commit,
        createElement("span", "muted", "The browser’s download list shows its progress."));
    });
  }

  const lastOperation = loadLastOperation(name);
  if (lastOperation) runExclusively(() => showOutcome(lastOperation.kind, () => followOperation(lastOperation)));
  return {
    element: createElement("div", "actions",
      ...choices.map(({ help }, index) => createElement("div", "stack compact", buttons[index], createElement("p", "muted", help)))),
    outcome,
    verifyButton,
    /** @param {Receipt | undefined} commit */
    setCommit(commit) {
      selectedCommit = commit;
      updateButtons();
    },
  };
}
