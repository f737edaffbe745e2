// Counts commits per interval, from the txids that the interval's two ends resolve to.
/** @import { Bucket, Interval, TenantStatus, TxidRange } from "./types.js" */
import { hasErrorCode, resolvePoint } from "./api.js";

const bucketCount = 64;
const concurrency = 4;
// An accepted loss skips at least this many txids, which no real history has.
const gapTxidCount = 1e12;

/**
 * Returns the number of commits above the txid after, up to through.
 * @type {(status: TenantStatus, after: number, through: number) => number}
 */
export function countCommitsBetween(status, after, through) {
  const getLength = (/** @type {TxidRange} */ range) => range.to_txid - range.from_txid + 2;
  const gaps = status.lost.filter((range) => getLength(range) >= gapTxidCount && after < range.from_txid && range.to_txid < through);
  return gaps.reduce((count, gap) => count - getLength(gap), through - after);
}

/** @type {(range: TxidRange, time: number) => boolean} */
export function containsTime(range, time) {
  return Date.parse(range.from_time) < time && time <= Date.parse(range.to_time);
}

/** @type {(status: TenantStatus, txid: number) => TxidRange | undefined} */
export function findLostRange(status, txid) {
  return status.lost.find((range) => range.from_txid <= txid && txid <= range.to_txid);
}

/**
 * Returns the txid at time, or NaN if it is lost or has expired.
 * @type {(status: TenantStatus, time: number, signal: AbortSignal) => Promise<number>}
 */
async function findTxid(status, time, signal) {
  const ranges = [...status.restorable, ...status.lost];
  if (time > Date.parse(status.backup_time)) return status.backup_txid;
  if (ranges.every((range) => time <= Date.parse(range.from_time))) return Math.min(status.backup_txid, ...ranges.map((range) => range.from_txid));
  if (!status.restorable.some((range) => containsTime(range, time))) return NaN;
  try {
    return (await resolvePoint(status, { timestamp: new Date(time).toISOString() }, signal)).txid;
  } catch (error) {
    if (hasErrorCode(error, "point_expired", "object_missing", "object_corrupt")) return NaN;
    throw error;
  }
}

/**
 * Returns the buckets of view that have commits.
 * @type {(status: TenantStatus, view: Interval, signal: AbortSignal) => Promise<Bucket[]>}
 */
export async function loadActivity(status, view, signal) {
  /** @type {Promise<number>[]} */
  const txids = [];
  const getTime = (/** @type {number} */ index) => Math.round(view.start + ((view.end - view.start) * index) / bucketCount);
  const getTxid = (/** @type {number} */ index) => (txids[index] ??= findTxid(status, getTime(index), signal));

  /**
   * Bisection needs no request inside an idle period.
   * @type {(startIndex: number, endIndex: number) => Promise<Bucket[]>}
   */
  async function countCommits(startIndex, endIndex) {
    const commitCount = countCommitsBetween(status, await getTxid(startIndex), await getTxid(endIndex));
    if (commitCount === 0 || endIndex - startIndex === 1) {
      return commitCount > 0 ? [{ start: getTime(startIndex), end: getTime(endIndex), commitCount }] : [];
    }
    const middleIndex = (startIndex + endIndex) / 2;
    return [...(await countCommits(startIndex, middleIndex)), ...(await countCommits(middleIndex, endIndex))];
  }

  const partSize = bucketCount / concurrency;
  return (await Promise.all(Array.from({ length: concurrency }, (_, part) => countCommits(part * partSize, (part + 1) * partSize)))).flat();
}
