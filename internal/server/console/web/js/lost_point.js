// The explanation of a lost point, with the nearest restorable ones.
/** @import { TenantStatus } from "./types.js" */
import { containsTime, findLostRange } from "./activity.js";
import { createButton, createNotice } from "./components.js";
import { createElement } from "./dom.js";
import { formatPreciseTime } from "./zone.js";

/**
 * Returns undefined unless the point is lost. A lost point may still resolve, because its metadata can outlive its data.
 * @type {(status: TenantStatus, point: {txid: number, time?: number}, selectTxid: (txid: number) => void) => HTMLElement | undefined}
 */
export function createLostNotice(status, { txid, time = NaN }, selectTxid) {
  const lost = status.lost.find((range) => containsTime(range, time)) ?? findLostRange(status, txid);
  if (!lost) return undefined;
  const earlier = status.restorable.findLast((range) => range.to_txid < lost.from_txid);
  const later = status.restorable.find((range) => range.from_txid > lost.to_txid);
  /** @type {(id: string, nearestTxid: number, nearestTime: string) => HTMLElement} */
  const createChoice = (id, nearestTxid, nearestTime) => createElement("div", "row spread",
    `Nearest ${id} point: ${formatPreciseTime(nearestTime)}`,
    createButton("Select", { id, class: "small", "aria-label": `Select the nearest ${id} point` }, () => selectTxid(nearestTxid)));
  return createElement("div", "stack compact",
    createNotice("bad", "This point is lost", "A backup object that it needs is missing or corrupt."),
    earlier && createChoice("earlier", earlier.to_txid, earlier.to_time),
    later && createChoice("later", later.from_txid, later.from_time));
}
