// Read-only SQL on a past point. The owner records the access in its audit log.
/** @import { PipelineResult, TaggedValue, TenantReference } from "./types.js" */
import { ApiError, callApi, hasErrorCode, reloadStatus } from "./api.js";

/** @typedef {{columns: string[], rows: TaggedValue[][]}} ResultSet */

// It exceeds the default query_timeout, whose error is more useful.
const queryTimeout = 60_000;
// The values of an encoded result share this many bytes, which take twice as many in the response.
const maxEncodedResultBytes = 2 << 20;
const tokenPattern = /(?<comment>--[^\n]*|\/\*[^]*?(?:\*\/|$))|'[^']*'|"[^"]*"|`[^`]*`|\[[^\]]*\]|\w+|\S/g;
/** @type {Record<string, string>} the encodings of a database, by the bytes of "a" */
const textEncodings = { 61: "utf-8", 6100: "utf-16le", "0061": "utf-16be" };

/**
 * Returns sql without its trailing semicolons and comments, or undefined unless it is one statement that can be a subquery.
 * @param {string} sql
 */
function extractSelect(sql) {
  const tokens = [...sql.matchAll(tokenPattern)].filter((token) => !token.groups?.comment);
  while (tokens.at(-1)?.[0] === ";") tokens.pop();
  const last = tokens.at(-1);
  const isSelect = last && /^(select|with|values)$/i.test(tokens[0][0]) && tokens.every(([text]) => text !== ";");
  return isSelect ? sql.slice(0, last.index + last[0].length) : undefined;
}

/** @type {(tenant: TenantReference, txid: number, sql: string, signal: AbortSignal) => Promise<ResultSet>} */
async function executeStatement(tenant, txid, sql, signal) {
  const body = { requests: [{ type: "execute", stmt: { sql } }, { type: "close" }] };
  /** @type {{results: PipelineResult[]}} */
  const { results: [outcome] } = await callApi(`query/${encodeURIComponent(tenant.address)}/${txid}`, { method: "POST", body, timeout: queryTimeout, signal });
  // A SQL route has no expected_id, and another tenant may have taken the name.
  await reloadStatus(tenant, signal);
  if (outcome.type === "error") throw new ApiError(outcome.error);
  return { columns: outcome.response.result.cols.map((column) => column.name), rows: outcome.response.result.rows };
}

/**
 * Returns an expression that gives a text or blob as its type, the database's encoding, its length, and up to maxBytes of it in hexadecimal.
 * @type {(column: string, maxBytes: number) => string}
 */
function encodeColumn(column, maxBytes) {
  return `iif(typeof(${column}) IN ('text', 'blob'),
    concat_ws(' ', typeof(${column}), hex('a'), octet_length(${column}), hex(substr(CAST(${column} AS BLOB), 1, ${maxBytes}))), ${column})`;
}

/** @type {(encoded: TaggedValue) => TaggedValue} encoded is a result of encodeColumn */
function decodeValue(encoded) {
  if (encoded.type !== "text") return encoded;
  const [type, encodingKey, byteCount, digits = ""] = `${encoded.value}`.split(" ");
  const bytes = Uint8Array.from(digits.match(/../g) ?? [], (pair) => parseInt(pair, 16));
  const base64 = btoa(Array.from(bytes, (byte) => String.fromCharCode(byte)).join(""));
  const totalByteCount = bytes.length < Number(byteCount) ? Number(byteCount) : undefined;
  if (type === "blob") return { type, base64, totalByteCount };
  const decodeText = (/** @type {boolean} */ fatal) =>
    new TextDecoder(textEncodings[encodingKey], { fatal, ignoreBOM: true }).decode(bytes, { stream: Boolean(totalByteCount) });
  try {
    return { type: "text", value: decodeText(true), totalByteCount };
  } catch {
    return { type: "text", value: decodeText(false), base64, totalByteCount };
  }
}

/**
 * A node sends no row of a result that exceeds its response limit, and replaces invalid UTF-8 by U+FFFD.
 * In either case the query is repeated with encoded values.
 * @type {(execute: (sql: string) => Promise<ResultSet>, select: string, rowCount: number) => Promise<ResultSet>}
 */
async function readFirstRows(execute, select, rowCount) {
  const limitRows = (/** @type {number} */ limit) => `SELECT * FROM (\n${select}\n) LIMIT ${limit}`;
  const plain = await execute(limitRows(rowCount)).catch((error) => {
    if (!hasErrorCode(error, "RESPONSE_TOO_LARGE")) throw error;
  });
  if (plain && !plain.rows.flat().some(({ value }) => `${value}`.includes("\ufffd"))) return plain;
  const { columns } = plain ?? (await execute(limitRows(0)));
  const names = columns.map((_, index) => `c${index}`), rowBytes = maxEncodedResultBytes / (plain?.rows.length ?? rowCount);
  const maxBytes = Math.ceil(rowBytes / columns.length);
  // OFFSET prevents the flattening that would evaluate each expression of select several times.
  const { rows } = await execute(`WITH bilberry_rows(${names}) AS (${limitRows(rowCount)} OFFSET 0)
    SELECT ${names.map((name) => encodeColumn(name, maxBytes))} FROM bilberry_rows`);
  return { columns, rows: rows.map((row) => row.map(decodeValue)) };
}

/** @type {(tenant: TenantReference, txid: number, sql: string, maxRowCount: number, signal: AbortSignal) => Promise<ResultSet & {isTruncated: boolean}>} */
export async function queryPoint(tenant, txid, sql, maxRowCount, signal) {
  const execute = (/** @type {string} */ statement) => executeStatement(tenant, txid, statement, signal);
  const select = extractSelect(sql);
  const { columns, rows } = await (select ? readFirstRows(execute, select, maxRowCount + 1) : execute(sql));
  return { columns, rows: rows.slice(0, maxRowCount), isTruncated: rows.length > maxRowCount };
}
