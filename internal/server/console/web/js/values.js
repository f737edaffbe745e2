// The presentation of SQL values, which always stay text.
/** @import { Row, SqlValue } from "./types.js" */
import { createDisclosure } from "./components.js";
import { createElement } from "./dom.js";
import { formatQuantity } from "./format.js";

const maxShownLength = 80;

/** @param {string} base64 */
function formatBlob(base64) {
  return `x'${Array.from(atob(base64), (character) => character.charCodeAt(0).toString(16).padStart(2, "0")).join("")}'`;
}

/**
 * Returns value as a SQL literal, so that 1, 1.0, '1' and NULL differ.
 * @param {SqlValue} value
 * @returns {string}
 */
export function formatLiteral(value) {
  if (typeof value === "string") return `'${value.replaceAll("'", "''")}'`;
  if (typeof value === "number") return `${value}`;
  if (value === null || value.type === "null") return "NULL";
  if (typeof value.value === "object") return formatLiteral(value.value); // callApi has tagged the number of a Hrana float.
  if (value.type === "blob") return formatBlob(value.base64 ?? "");
  if (value.type === "text") return value.base64 ? `CAST(${formatBlob(value.base64)} AS TEXT)` : formatLiteral(value.value ?? "");
  return value.type === "float" && /^-?\d+$/.test(`${value.value}`) ? `${value.value}.0` : `${value.value}`;
}

/** @param {SqlValue} value */
export function createValue(value) {
  const literal = formatLiteral(value);
  if (literal.length <= maxShownLength) return createElement("code", literal === "NULL" ? "sql-null" : "", literal);
  return createDisclosure(`${literal.slice(0, maxShownLength / 2)}… (${formatQuantity(literal.length, "character")})`, createElement("code", "long", literal));
}

/** @param {Row} row */
export function createRowFields(row) {
  return createElement("div", "row values", ...Object.entries(row).map(([column, value]) =>
    createElement("span", "column", createElement("span", "muted", column), createValue(value))));
}

/** @param {string} name of a table or column */
export function quoteIdentifier(name) {
  return `"${name.replaceAll('"', '""')}"`;
}
