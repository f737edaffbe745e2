// Finds the commits that the timeline marks: schema changes, and unusually large ones.
/** @import { Commit, Highlights, TenantReference, TxidInterval } from "./types.js" */
import { countRows, readNewestCommits, readOldestCommits } from "./commit_log.js";

const maxHighlightCount = 200;
const sampleSize = 200;
const minPercentileSampleSize = 100;
const largeFactor = 10;

/**
 * A commit is large from ten times the median row count, unless one in twenty commits has as many rows.
 * @param {Commit[]} sample
 */
function chooseLargeRowCount(sample) {
  const counts = sample.map(countRows).filter((count) => count > 0).sort((first, second) => first - second);
  const getQuantile = (/** @type {number} */ fraction) => counts[Math.floor(fraction * (counts.length - 1))] ?? 1;
  return Math.max(largeFactor * getQuantile(0.5), counts.length >= minPercentileSampleSize ? getQuantile(0.95) + 1 : 0);
}

/**
 * If interval continues that of previous, only the later commits are searched.
 * @type {(tenant: TenantReference, interval: TxidInterval, previous: Highlights | undefined, signal: AbortSignal) => Promise<Highlights>}
 */
export async function loadHighlights(tenant, interval, previous, signal) {
  if (previous?.interval.last === interval.last) return previous;
  // A threshold from a small sample is chosen again.
  const kept = previous && previous.interval.last - previous.interval.first >= sampleSize ? previous : undefined;
  const searched = { first: kept ? kept.interval.last + 1 : interval.first, last: interval.last };
  const largeRowCount = kept?.largeRowCount ?? chooseLargeRowCount(await readNewestCommits(tenant, {}, interval, sampleSize, signal));
  /** @type {(filter: Record<string, string>, earlier?: Commit[]) => Promise<Commit[]>} */
  const findCommits = async (filter, earlier = []) =>
    [...(await readNewestCommits(tenant, filter, searched, maxHighlightCount, signal)), ...earlier].slice(0, maxHighlightCount);
  const [schemaChanges, largeCommits, uncounted] = await Promise.all([
    // A commit without row counts may still be known to change the schema.
    findCommits({ schema_changed: "true" }, kept?.schemaChanges).then((commits) => commits.filter((commit) => commit.schema_changed)),
    findCommits({ min_rows: `${largeRowCount}`, skip_uncounted: "true" }, kept?.largeCommits),
    // Only commits without counts pass this filter.
    readOldestCommits(tenant, { min_rows: `${Number.MAX_SAFE_INTEGER}` }, searched, 1, signal),
  ]);
  return {
    interval, largeRowCount, schemaChanges, largeCommits,
    hasUncounted: uncounted.length > 0 || Boolean(kept?.hasUncounted),
    isTruncated: Math.max(schemaChanges.length, largeCommits.length) === maxHighlightCount,
  };
}
