// The presentation of SQL values, which always stay text.
/** @import { Row, SqlValue } from "./types.js" */
import { createDisclosure } from "./components.js";
import { createElement } from "./dom.js";
import { formatQuantity } from "./format.js";

const maxShownLength = 80;
const previewLength = 40;
const contextLength = 10;
// These are invisible, look like a space, or reorder text. A line feed is shown as it is.
const escapedCharacterPattern = /((?:(?![ \n])[\p{Cc}\p{Cf}\p{Z}\p{Default_Ignorable_Code_Point}]){1,100})/u;

/** @param {string} bytes has one character for each byte */
function formatBlob(bytes) {
  return `x'${Array.from(bytes, (character) => character.charCodeAt(0).toString(16).padStart(2, "0")).join("")}'`;
}

/** @param {string} text */
function formatText(text) {
  const terms = text.split(escapedCharacterPattern).map((part, index) => (index % 2 === 0
    ? part && `'${part.replaceAll("'", "''")}'`
    : `char(${Array.from(part, (character) => character.codePointAt(0)).join(", ")})`));
  return terms.filter(Boolean).join(" || ") || "''";
}

/**
 * Returns the characters or bytes of a text or blob, with the function that formats a part of them.
 * @type {(value: SqlValue | undefined) => {content: string, unit: string, format(part: string): string} | undefined}
 */
function getContent(value) {
  if (typeof value === "string") return { content: value, unit: "character", format: formatText };
  if (typeof value !== "object" || (value?.type !== "blob" && value?.type !== "text")) return undefined;
  if (value.type === "text" && !value.base64) return getContent(`${value.value ?? ""}`);
  return { content: atob(value.base64 ?? ""), unit: "byte", format: value.type === "blob" ? formatBlob : (part) => `CAST(${formatBlob(part)} AS TEXT)` };
}

/**
 * Returns value as a SQL literal, so that 1, 1.0, '1' and NULL differ.
 * @param {SqlValue} value
 * @returns {string}
 */
export function formatLiteral(value) {
  const sequence = getContent(value);
  if (sequence) return sequence.format(sequence.content);
  if (typeof value !== "object") return `${value}`;
  if (value === null || value.type === "null") return "NULL";
  if (typeof value.value === "object") return formatLiteral(value.value); // callApi has tagged the number of a Hrana float.
  return value.type === "float" && /^-?\d+$/.test(`${value.value}`) ? `${value.value}.0` : `${value.value}`;
}

/** @type {(first: string[], second: string[]) => number} */
function getCommonPrefixLength(first, second) {
  const index = first.findIndex((item, itemIndex) => item !== second[itemIndex]);
  return index < 0 ? first.length : index;
}

/**
 * The preview of a long value starts just before its first difference from counterpart.
 * @type {(value: SqlValue, counterpart?: SqlValue) => HTMLElement}
 */
export function createValue(value, counterpart) {
  const literal = formatLiteral(value), sequence = getContent(value);
  const totalByteCount = typeof value === "object" && value?.totalByteCount;
  if (!sequence || (literal.length <= maxShownLength && !totalByteCount)) return createElement("code", literal === "NULL" ? "sql-null" : "", literal);
  const items = [...sequence.content];
  const start = Math.max(0, getCommonPrefixLength(items, [...(getContent(counterpart)?.content ?? "")]) - contextLength), end = start + previewLength;
  const preview = `${start > 0 ? "…" : ""}${sequence.format(items.slice(start, end).join(""))}${end < items.length || totalByteCount ? "…" : ""}`;
  const length = totalByteCount ? `${formatQuantity(totalByteCount, "byte")}, of which only the start was read` : formatQuantity(items.length, sequence.unit);
  return createDisclosure(createElement("span", {}, createElement("code", "wrapped-value", preview), ` (${length})`), createElement("code", "long", literal));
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
