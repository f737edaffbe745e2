// Read-only SQL on a past point. The owner records the access in its audit log.
/** @import { PipelineResult, TaggedValue, TenantReference } from "./types.js" */
import { ApiError, callApi, reloadStatus } from "./api.js";

// It exceeds the default query_timeout, whose error is more useful.
const queryTimeout = 60_000;
const selectPattern = /^(\s|--.*\n|\/\*([^*]|\*(?!\/))*\*\/)*(select|with|values)\b/i;

/**
 * A node sends no row of a result that exceeds its response limit, so a query of a large table needs a LIMIT.
 * @type {(sql: string, rowCount: number) => string}
 */
function limitRows(sql, rowCount) {
  return selectPattern.test(sql) ? `SELECT * FROM (\n${sql.replace(/;[\s;]*(--[^\n']*\s*)?$/, "")}\n) LIMIT ${rowCount}` : sql;
}

/**
 * @type {(tenant: TenantReference, txid: number, sql: string, maxRowCount: number, signal: AbortSignal)
 *   => Promise<{columns: string[], rows: TaggedValue[][], isTruncated: boolean}>}
 */
export async function queryPoint(tenant, txid, sql, maxRowCount, signal) {
  const body = { requests: [{ type: "execute", stmt: { sql: limitRows(sql, maxRowCount + 1) } }, { type: "close" }] };
  /** @type {{results: PipelineResult[]}} */
  const { results: [outcome] } = await callApi(`query/${encodeURIComponent(tenant.address)}/${txid}`, { method: "POST", body, timeout: queryTimeout, signal });
  // A SQL route has no expected_id, and another tenant may have taken the name.
  await reloadStatus(tenant, signal);
  if (outcome.type === "error") throw new ApiError(outcome.error);
  const { cols, rows } = outcome.response.result;
  return { columns: cols.map((column) => column.name), rows: rows.slice(0, maxRowCount), isTruncated: rows.length > maxRowCount };
}
