// The time field, and the preview of the commit that its text resolves to.
/** @import { Receipt, TenantStatus } from "./types.js" */
import { ApiError, getServerTime, hasErrorCode, resolvePoint } from "./api.js";
import { createButton, createErrorNotice, createFields } from "./components.js";
import { createElement, patchChildren, setChildren } from "./dom.js";
import { createLostNotice, createTooEarlyNotice, createUncapturedNotice } from "./lost_point.js";
import { describeCommit } from "./receipt.js";
import { LatestTask, typingDelay } from "./tasks.js";
import { parseTypedPoint } from "./typed_time.js";
import { formatTime, getZone } from "./zone.js";

/** @type {Record<string, string>} */
const errorTitles = {
  invalid_request: "This is not a valid point in time",
  timestamp_uncertain: "A clock fault or a stopped agent leaves several candidates for this time",
  not_captured: "The agent did not capture this time",
  not_found: "No such mark",
  not_backed_up: "This point is not in the backup yet",
};

/** @param {TenantStatus} status */
function listLostTxids(status) {
  return status.lost.map((range) => `${range.from_txid}-${range.to_txid}`).join();
}

/**
 * @param {TenantStatus} tenant
 * @param {AbortSignal} pageSignal
 * @param {(commit?: Receipt, time?: number) => void} onChange commit is set only while the preview shows it
 */
export function createPointPicker(tenant, pageSignal, onChange) {
  const input = createElement("input", {
    id: "point", placeholder: "yesterday 14:03:07", autocomplete: "off", spellcheck: "false", maxlength: "140", "aria-describedby": "zone-hint",
  });
  const zoneName = createElement("strong", {});
  const preview = createElement("div", { class: "stack compact preview", "aria-live": "polite" });
  const task = new LatestTask(pageSignal);
  let status = tenant;
  /** @type {Record<string, string> | undefined} the txid, mark or timestamp that the text means */
  let selectedPoint;
  let shownTxid = 0;
  const previous = createButton("← Previous commit", { class: "small", id: "previous-commit" }, () => selectTxid(shownTxid - 1));
  const next = createButton("Next commit →", { class: "small", id: "next-commit" }, () => selectTxid(shownTxid + 1));
  const latestNote = createElement("p", { id: "latest-note", class: "muted", "aria-live": "off" });

  function updateButtons() {
    const note = shownTxid < status.commit_txid ? `This is not the latest commit, which is transaction ${status.commit_txid}.` : "";
    patchChildren(latestNote, note);
    previous.disabled = shownTxid <= status.restorable[0]?.from_txid;
    next.disabled = shownTxid >= status.commit_txid;
  }

  /** @type {(commit: Receipt, timestamp?: string) => void} */
  function showCommit(commit, timestamp) {
    shownTxid = commit.txid;
    updateButtons();
    setChildren(preview,
      createElement("h3", {}, timestamp ? `Last commit at or before ${formatTime(timestamp)}` : "Selected commit"),
      createFields(describeCommit(commit)), latestNote, createElement("div", "row", previous, next));
    onChange(commit, Date.parse(timestamp ?? commit.timestamp));
  }

  /** @param {unknown} error */
  function showError(error) {
    if (hasErrorCode(error, "point_expired")) return setChildren(preview, createTooEarlyNotice(status, selectedPoint?.timestamp, error, selectTxid));
    const uncapturedNotice = hasErrorCode(error, "not_captured") && createUncapturedNotice(status, Date.parse(selectedPoint?.timestamp ?? ""), selectTxid);
    setChildren(preview, uncapturedNotice || createErrorNotice((error instanceof ApiError && errorTitles[error.code]) || "Cannot find the commit", error));
  }

  /** @type {(point: Record<string, string>, signal: AbortSignal) => Promise<void>} */
  async function previewPoint(point, signal) {
    const time = point.timestamp ? Date.parse(point.timestamp) : undefined;
    onChange(undefined, time);
    const lostNotice = createLostNotice(status, { txid: Number(point.txid), time }, selectTxid);
    if (lostNotice) return setChildren(preview, lostNotice);
    const commit = await resolvePoint(tenant, point, signal);
    // A time after the end of a lost range can still select its last txid.
    const lostCommitNotice = createLostNotice(status, commit, selectTxid);
    if (lostCommitNotice) setChildren(preview, lostCommitNotice);
    else showCommit(commit, point.timestamp);
  }

  /** @type {(text: string, signal: AbortSignal) => Promise<void>} */
  async function resolveText(text, signal) {
    selectedPoint = await parseTypedPoint(text, signal);
    await previewPoint(selectedPoint, signal);
  }

  /** @type {(delay: number, cursorTime?: number) => Promise<void>} */
  async function updatePreview(delay, cursorTime) {
    const text = input.value.trim();
    task.abort();
    selectedPoint = undefined;
    onChange(undefined, cursorTime);
    setChildren(preview, createElement("p", "empty", text ? "Finding the commit…" : "Type a time or click the timeline to see its commit."));
    if (!text) return;
    await task.run(delay, (signal) => resolveText(text, signal), showError);
  }

  /** @param {number} txid */
  function selectTxid(txid) {
    return selectText(`txid ${txid}`);
  }

  /** @param {string} text */
  async function selectText(text) {
    const focusedId = document.activeElement?.id ?? "";
    input.value = text;
    await updatePreview(0);
    if (document.activeElement === document.body) document.getElementById(focusedId)?.focus();
  }

  function applyZone() {
    zoneName.textContent = getZone();
    updatePreview(0);
  }

  input.addEventListener("input", () => updatePreview(typingDelay));
  applyZone();
  return {
    element: createElement("div", "columns",
      createElement("div", "stack compact",
        createElement("label", { for: "point" }, "The database as it was at"), input,
        createElement("p", { id: "zone-hint" }, "A time without an offset is in ", zoneName, ", the time zone selected above."),
        createElement("p", "muted", "Also accepted: 2026-03-01 14:03:07 +01:00 · 3:27 pm Kolkata · 10m ago · now · txid 1042 · mark NAME")),
      preview),
    applyZone,
    selectText,
    focusInput: () => input.focus({ preventScroll: true }),
    /** @param {TenantStatus} current */
    setStatus(current) {
      const hasLossChanged = listLostTxids(current) !== listLostTxids(status);
      const point = selectedPoint;
      status = current;
      updateButtons();
      if (hasLossChanged && point) task.run(0, (signal) => previewPoint(point, signal), showError);
    },
    /** @param {number} time Infinity is the present */
    selectTime(time) {
      input.value = time === Infinity ? "now" : formatTime(time);
      updatePreview(typingDelay / 2, Math.min(time, getServerTime()));
    },
  };
}
