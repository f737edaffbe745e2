// Searches a tenant's commit log from its newest end. The API lists commits oldest first.
/** @import { Commit, CommitPage, TenantReference, TxidInterval } from "./types.js" */
import { readTenantResource } from "./api.js";

const maxPageSize = 1000;
const windowGrowthFactor = 8;

/** @param {Commit} commit */
export function countRows(commit) {
  return commit.tables.reduce((sum, table) => sum + table.inserted + table.updated + table.deleted, 0);
}

/**
 * Returns the matches in interval, oldest first. It stops once it has maxCount of them.
 * @type {(tenant: TenantReference, filter: Record<string, string>, interval: TxidInterval, maxCount: number, signal: AbortSignal) => Promise<Commit[]>}
 */
export async function readOldestCommits(tenant, filter, { first, last }, maxCount, signal) {
  /** @type {Commit[]} */
  const commits = [];
  const query = { ...filter, from_txid: `${first}`, to_txid: `${last}`, limit: `${maxCount}` };
  for (let cursor = /** @type {string | undefined} */ (""); cursor !== undefined && first <= last && commits.length < maxCount;) {
    /** @type {CommitPage} */
    const page = await readTenantResource(tenant, "commits", { ...query, ...(cursor && { cursor }) }, signal);
    commits.push(...page.commits);
    cursor = page.next_cursor;
  }
  return commits;
}

/**
 * Returns the last count matches in interval, newest first. count is at most maxPageSize. It reads windows
 * that grow towards the past. Once one has more matches than a page, it bisects that window.
 * @type {(tenant: TenantReference, filter: Record<string, string>, interval: TxidInterval, count: number, signal: AbortSignal) => Promise<Commit[]>}
 */
export async function readNewestCommits(tenant, filter, { first, last }, count, signal) {
  /** @type {Commit[]} */
  const commits = [];
  let windowSize = Object.keys(filter).length > 0 ? maxPageSize : count, isBisecting = false;
  while (first <= last && commits.length < count) {
    const window = { first: Math.max(first, last - windowSize + 1), last };
    const matches = await readOldestCommits(tenant, filter, window, maxPageSize, signal);
    if (matches.length >= maxPageSize && windowSize > maxPageSize) {
      [first, isBisecting] = [matches[matches.length - count].txid, true];
    } else {
      commits.push(...matches.reverse());
      last = window.first - 1;
    }
    windowSize = isBisecting ? Math.max(maxPageSize, Math.ceil((last - first) / 2)) : windowSize * windowGrowthFactor;
  }
  return commits.slice(0, count);
}
