// The explanation of a point that cannot be restored, with the nearest restorable ones.
/** @import { TenantStatus } from "./types.js" */
import { containsTime, findLostRange } from "./activity.js";
import { createButton, createDisclosure, createNotice } from "./components.js";
import { createElement } from "./dom.js";
import { formatError } from "./format.js";
import { formatPreciseTime, formatTime } from "./zone.js";

/** @type {(id: "earlier" | "later", txid: number, time: string, selectTxid: (txid: number) => void) => HTMLElement} */
function createChoice(id, txid, time, selectTxid) {
  return createElement("div", "row spread", `Nearest ${id} point: ${formatPreciseTime(time)}`,
    createButton("Select", { id, class: "small", "aria-label": `Select the nearest ${id} point` }, () => selectTxid(txid)));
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
  return createElement("div", "stack compact", notice, oldest && createChoice("later", oldest.from_txid, oldest.from_time, selectTxid));
}

/**
 * Returns undefined unless the point is lost. A lost point may still resolve, because its metadata can outlive its data.
 * @type {(status: TenantStatus, point: {txid: number, time?: number}, selectTxid: (txid: number) => void) => HTMLElement | undefined}
 */
export function createLostNotice(status, { txid, time = NaN }, selectTxid) {
  const lost = status.lost.find((range) => containsTime(range, time)) ?? findLostRange(status, txid);
  if (!lost) return undefined;
  const earlier = status.restorable.findLast((range) => range.to_txid < lost.from_txid);
  const later = status.restorable.find((range) => range.from_txid > lost.to_txid);
  return createElement("div", "stack compact",
    createNotice("bad", "This point is lost", "A backup object that it needs is missing or corrupt."),
    earlier && createChoice("earlier", earlier.to_txid, earlier.to_time, selectTxid),
    later && createChoice("later", later.from_txid, later.from_time, selectTxid));
}

/**
 * Returns undefined unless time is in a period that the agent of a followed tenant has missed.
 * @type {(status: TenantStatus, time: number, selectTxid: (txid: number) => void) => HTMLElement | undefined}
 */
export function createUncapturedNotice(status, time, selectTxid) {
  const range = status.uncaptured?.find((candidate) => containsTime(candidate, time));
  return range && createElement("div", "stack compact",
    createNotice("bad", "The agent did not capture this time", "The state of the source file in this period is unknown."),
    createChoice("earlier", range.from_txid, range.from_time, selectTxid), createChoice("later", range.to_txid, range.to_time, selectTxid));
}
