// Text forms of quantities and errors.
/** @import { RecoveryResult, RowCounts, TxidInterval } from "./types.js" */

const countFormat = new Intl.NumberFormat("en-US");

/** @param {number} count */
export function formatCount(count) {
  return countFormat.format(count);
}

/** @type {(count: number, noun: string) => string} */
export function formatQuantity(count, noun) {
  return `${formatCount(count)} ${noun}${count === 1 ? "" : "s"}`;
}

/** @type {(result: RecoveryResult, noun: string) => string} */
export function formatDiscardedCommits({ discarded_commit_count: count, unknown_count_reason: reason }, noun) {
  return count == null ? `an unknown number of ${noun}s${reason ? ` (${reason})` : ""}` : formatQuantity(count, noun);
}

/** @param {RowCounts} counts */
export function formatRowCounts({ inserted, updated, deleted }) {
  return Object.entries({ inserted, updated, deleted }).flatMap(([verb, count]) => (count > 0 ? `${formatCount(count)} ${verb}` : [])).join(", ");
}

/** @param {TxidInterval} interval */
export function formatInterval({ first, last }) {
  return first === last ? `transaction ${first}` : `transactions ${first} to ${last}`;
}

/** @type {(interval: TxidInterval, table: string) => string} table is empty for all tables */
export function formatScope(interval, table) {
  return `${formatInterval(interval)}${table && ` in the table “${table}” only`}`;
}

/** @param {number} byteCount */
export function formatBytes(byteCount) {
  const units = ["B", "kB", "MB", "GB", "TB", "PB", "EB"];
  const exponent = Math.floor(Math.log10(Math.max(byteCount, 1)) / 3);
  return `${Number((byteCount / 1000 ** exponent).toPrecision(3))} ${units[exponent]}`;
}

/** @param {number} seconds */
export function formatDuration(seconds) {
  if (seconds < 10) return `${Number(seconds.toFixed(2))} s`;
  if (seconds < 120) return `${Math.round(seconds)} s`;
  if (seconds < 2 * 3600) return `${Math.round(seconds / 60)} min`;
  if (seconds < 2 * 86400) return `${Math.round(seconds / 3600)} h`;
  return `${Math.round(seconds / 86400)} days`;
}

/** @param {unknown} error */
export function formatError(error) {
  const message = error instanceof Error ? error.message : String(error);
  return `${message.charAt(0).toUpperCase()}${message.slice(1).replace(/\.$/, "")}.`;
}
