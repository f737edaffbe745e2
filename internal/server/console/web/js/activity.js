// Counts commits per interval, from the txids that the interval's two ends resolve to.
/** @import { Activity, Bucket, Interval, TenantStatus, TxidInterval, TxidRange } from "./types.js" */
import { hasErrorCode, resolvePoint } from "./api.js";

const maxBucketCount = 80;
const concurrency = 4;
const day = 86_400_000;
const bucketDurations = [0.05, 0.1, 0.2, 0.5, 1, 2, 5, 10, 20, 30, 60, 120, 300, 600, 1200, 1800, 3600, 7200, 10_800, 21_600, 43_200]
  .map((seconds) => seconds * 1000);
const maxCachedTxidCount = 10_000;
// An accepted loss skips at least this many txids, which no real history has.
const gapTxidCount = 1e12;

/**
 * Returns the number of commits above the txid after, up to through.
 * @type {(status: TenantStatus, after: number, through: number) => number}
 */
function countCommitsBetween(status, after, through) {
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

/** @param {TenantStatus} status */
function getOldestTxid(status) {
  return Math.min(status.backup_txid, ...[...status.restorable, ...status.lost].map((range) => range.from_txid));
}

/** Buckets start at multiples of their duration, so a view that advances reuses the txids of their ends. */
export class ActivityCounter {
  /** @type {Map<number, number>} */
  #txidsByTime = new Map();

  /**
   * Returns the txid at time, or NaN if it is lost, uncertain or expired.
   * @type {(status: TenantStatus, time: number, signal: AbortSignal) => Promise<number>}
   */
  async #findTxid(status, time, signal) {
    const ranges = [...status.restorable, ...status.lost];
    if (time > Date.parse(status.backup_time)) return status.backup_txid;
    if (ranges.every((range) => time <= Date.parse(range.from_time))) return getOldestTxid(status);
    // The commits of an uncaptured period become one, at its end.
    const uncaptured = status.uncaptured?.find((range) => containsTime(range, time));
    if (uncaptured) return uncaptured.from_txid;
    if (!status.restorable.some((range) => containsTime(range, time))) return NaN;
    try {
      const txid = this.#txidsByTime.get(time) ?? (await resolvePoint(status, { timestamp: new Date(time).toISOString() }, signal)).txid;
      this.#txidsByTime.set(time, txid);
      return txid;
    } catch (error) {
      if (hasErrorCode(error, "timestamp_uncertain")) this.#txidsByTime.set(time, NaN);
      if (hasErrorCode(error, "point_expired", "object_missing", "object_corrupt", "timestamp_uncertain", "not_captured")) return NaN;
      throw error;
    }
  }

  /**
   * Returns the txids of the commits in view. An end whose txid is unknown extends to that end of the history.
   * @type {(status: TenantStatus, view: Interval, signal: AbortSignal) => Promise<TxidInterval>}
   */
  async findPeriod(status, view, signal) {
    const [before, last] = await Promise.all([view.start, view.end].map((time) => this.#findTxid(status, time, signal)));
    return { first: (Number.isNaN(before) ? getOldestTxid(status) : before) + 1, last: Number.isNaN(last) ? status.backup_txid : last };
  }

  /** @type {(status: TenantStatus, view: Interval, signal: AbortSignal) => Promise<Activity>} */
  async loadActivity(status, view, signal) {
    if (this.#txidsByTime.size > maxCachedTxidCount) this.#txidsByTime.clear();
    const minDuration = (view.end - view.start) / maxBucketCount;
    const bucketDuration = bucketDurations.find((duration) => duration >= minDuration) ?? Math.ceil(minDuration / day) * day;
    const firstIndex = Math.floor(view.start / bucketDuration), bucketCount = Math.ceil(view.end / bucketDuration) - firstIndex;
    /** @type {Promise<number>[]} */
    const txids = [];
    const getTime = (/** @type {number} */ index) => Math.min(view.end, Math.max(view.start, (firstIndex + index) * bucketDuration));
    const getTxid = (/** @type {number} */ index) => (txids[index] ??= this.#findTxid(status, getTime(index), signal));

    /**
     * Bisection needs no request inside an idle period.
     * @type {(startIndex: number, endIndex: number) => Promise<Bucket[]>}
     */
    async function countCommits(startIndex, endIndex) {
      const commitCount = countCommitsBetween(status, await getTxid(startIndex), await getTxid(endIndex));
      if (commitCount === 0 || endIndex - startIndex <= 1) {
        return commitCount > 0 ? [{ start: getTime(startIndex), end: getTime(endIndex), commitCount }] : [];
      }
      const middleIndex = Math.floor((startIndex + endIndex) / 2);
      return [...(await countCommits(startIndex, middleIndex)), ...(await countCommits(middleIndex, endIndex))];
    }

    const getPartStart = (/** @type {number} */ part) => Math.round((part * bucketCount) / concurrency);
    const parts = await Promise.all(Array.from({ length: concurrency }, (_, part) => countCommits(getPartStart(part), getPartStart(part + 1))));
    return { buckets: parts.flat(), bucketDuration };
  }
}
