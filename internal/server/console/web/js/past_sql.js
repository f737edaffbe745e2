// Read-only SQL on a past point. The owner records the access in its audit log.
/** @import { CursorEntry, TaggedValue, TenantReference } from "./types.js" */
import { ApiError, reloadStatus, sendRequest } from "./api.js";

// It exceeds the default query_timeout, whose error is more useful.
const queryTimeout = 60_000;

/** @param {Response} response has one JSON value on each line */
async function* readEntries(response) {
  const reader = (response.body ?? new ReadableStream()).pipeThrough(new TextDecoderStream()).getReader();
  try {
    for (let rest = "", chunk = await reader.read(); !chunk.done; chunk = await reader.read()) {
      const lines = chunk.value.split("\n");
      lines[0] = rest + lines[0];
      rest = lines.pop() ?? "";
      for (const line of lines) yield /** @type {CursorEntry} */ (JSON.parse(line));
    }
  } finally {
    reader.cancel().catch(() => {});
  }
}

/**
 * Stops reading after maxRowCount rows, so a statement needs no LIMIT.
 * @type {(tenant: TenantReference, txid: number, sql: string, maxRowCount: number, signal: AbortSignal)
 *   => Promise<{columns: string[], rows: TaggedValue[][], isTruncated: boolean}>}
 */
export async function queryPoint(tenant, txid, sql, maxRowCount, signal) {
  const response = await sendRequest(`query/${encodeURIComponent(tenant.address)}/${txid}`,
    { method: "POST", body: { baton: null, batch: { steps: [{ stmt: { sql } }] } }, timeout: queryTimeout, signal });
  const result = { columns: /** @type {string[]} */ ([]), rows: /** @type {TaggedValue[][]} */ ([]), isTruncated: false };
  for await (const entry of readEntries(response)) {
    if (entry.error) throw new ApiError(entry.error);
    if (entry.cols) result.columns = entry.cols.map((column) => column.name);
    result.isTruncated = Boolean(entry.row) && result.rows.length === maxRowCount;
    if (result.isTruncated || entry.type === "step_end") {
      // A SQL route has no expected_id, and another tenant may have taken the name.
      await reloadStatus(tenant, signal);
      return result;
    }
    if (entry.row) result.rows.push(entry.row);
  }
  throw new ApiError({ code: "outcome_unknown", message: "the response ended before the last row" });
}
