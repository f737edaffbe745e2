// The explanation of a point that cannot be restored, with the nearest restorable ones.
/** @import { TenantStatus, TxidRange } from "./types.js" */
import { containsTime, findLostRange } from "./activity.js";
import { createButton, createDisclosure, createNotice } from "./components.js";
import { createElement } from "./dom.js";
import { formatError } from "./format.js";
import { describeRange } from "./tenant_summary.js";
import { formatTime } from "./zone.js";

/**
 * Offers a txid, because a range's boundary time can also belong to the adjacent range.
 * @type {(id: "earlier" | "later", txid: number, selectTxid: (txid: number) => void) => HTMLElement}
 */
function createChoice(id, txid, selectTxid) {
  return createElement("div", "row spread", `Nearest ${id} point: txid ${txid}`,
    createButton("Select", { id, class: "small", "aria-label": `Select the nearest ${id} point` }, () => selectTxid(txid)));
}

/** @type {(range: TxidRange, time: number) => boolean} */
function containsTimeInclusive(range, time) {
  return Date.parse(range.from_time) <= time && time <= Date.parse(range.to_time);
}

/**
 * Explains error, whose code is point_expired. Its message also names the earlier tenants that had the name.
 * @type {(status: TenantStatus, timestamp: string | undefined, error: unknown, selectTxid: (txid: number) => void) => HTMLElement}
 */
export function createTooEarlyNotice(status, timestamp, error, selectTxid) {
  const oldest = status.restorable[0];
  const notice = timestamp && Date.parse(timestamp) <= Date.parse(status.created_at)
    ? createNotice("bad", "The tenant did not exist yet", `It was created at ${formatTime(status.created_at)}.`)
    : createNotice("bad", "This point is older than the retained history");
  const cause = formatError(error);
  notice.append(cause.includes("id:") ? createElement("p", {}, cause) : createDisclosure("Technical details", cause));
  return createElement("div", "stack compact", notice, oldest && createChoice("later", oldest.from_txid, selectTxid));
}

/**
 * Returns undefined unless the point is lost. A lost point may still resolve, because its metadata can outlive its data.
 * @type {(status: TenantStatus, point: {txid: number, time?: number}, selectTxid: (txid: number) => void) => HTMLElement | undefined}
 */
export function createLostNotice(status, { txid, time = NaN }, selectTxid) {
  // Only the node can resolve a time on the boundary between a restorable range and a lost one.
  const isRestorable = status.restorable.some((range) => containsTimeInclusive(range, time));
  const lost = status.lost.find((range) => !isRestorable && containsTime(range, time)) ?? findLostRange(status, txid);
  if (!lost) return undefined;
  const earlier = status.restorable.findLast((range) => range.to_txid < lost.from_txid);
  const later = status.restorable.find((range) => range.from_txid > lost.to_txid);
  return createElement("div", "stack compact",
    createNotice("bad", "This point is lost", "A backup object that it needs is missing or corrupt.", `Lost: ${describeRange(lost)}.`),
    earlier && createChoice("earlier", earlier.to_txid, selectTxid),
    later && createChoice("later", later.from_txid, selectTxid));
}

/**
 * Returns undefined unless time is in a period that the agent of a followed tenant has missed.
 * @type {(status: TenantStatus, time: number, selectTxid: (txid: number) => void) => HTMLElement | undefined}
 */
export function createUncapturedNotice(status, time, selectTxid) {
  const range = status.uncaptured?.find((candidate) => containsTimeInclusive(candidate, time));
  return range && createElement("div", "stack compact",
    createNotice("bad", "The agent did not capture this time", `The state of the source file is unknown from ${describeRange(range)}.`),
    createChoice("earlier", range.from_txid, selectTxid), createChoice("later", range.to_txid, selectTxid));
}
