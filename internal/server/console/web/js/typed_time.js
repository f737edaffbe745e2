// Converts typed text to an instant. The node parses the text, but only the browser's zone rules
// are applied: they also format every time on the page, and may be newer or older than the node's.
import { ApiError, callApi, getServerTime } from "./api.js";
import { getZone } from "./zone.js";
import { findZone } from "./zone_names.js";

const day = 86_400_000;
const maxZoneWordCount = 3;

/**
 * Returns the offset of zone at time, such as +01:00.
 * @type {(zone: string, time: number) => string}
 */
function formatOffset(zone, time) {
  const text = new Intl.DateTimeFormat("en-US", { timeZone: zone, timeZoneName: "longOffset" }).format(time);
  return /GMT([+-]\d\d:\d\d)/.exec(text)?.[1] ?? "+00:00";
}

/** @param {string} offset such as +01:00 */
function parseOffset(offset) {
  return -Date.parse(`1970-01-01T00:00:00${offset}`);
}

/**
 * Returns the one offset with which clocks in zone show wallClock, given as if in UTC.
 * @type {(zone: string, wallClock: number) => string}
 */
function findOffset(zone, wallClock) {
  const candidates = new Set([formatOffset(zone, wallClock - day), formatOffset(zone, wallClock + day)]);
  const offsets = [...candidates].filter((offset) => formatOffset(zone, wallClock - parseOffset(offset)) === offset);
  if (offsets.length === 1) return offsets[0];
  const message = offsets.length === 0
    ? `this time does not exist in ${zone}, whose clocks skip it when they go forward`
    : `this time is ambiguous: it occurs ${offsets.length} times in ${zone} because of daylight saving time; give a UTC offset`;
  throw new ApiError({ code: "invalid_request", message });
}

/**
 * Replaces the zone name or city in text, if any, by "local". The node reads UTC and offsets itself.
 * @type {(text: string) => {localText: string, zone: string}}
 */
function extractZone(text) {
  const words = text.split(/\s+/);
  for (let start = 1; start < words.length; start++) {
    for (let count = maxZoneWordCount; count > 0; count--) {
      const zone = findZone(words.slice(start, start + count).join(" "));
      if (zone && !/^utc$/i.test(words[start])) return { localText: words.toSpliced(start, count, "local").join(" "), zone };
    }
    if (/^[A-Za-z]+\/[A-Za-z_/-]+$/.test(words[start])) throw new ApiError({ code: "invalid_request", message: `“${words[start]}” is not a known time zone` });
  }
  return { localText: text, zone: getZone() };
}

/**
 * Returns an RFC 3339 time.
 * @type {(text: string, signal: AbortSignal) => Promise<string>}
 */
async function parseTypedTime(text, signal) {
  const { localText, zone } = extractZone(text);
  const offset = formatOffset(zone, getServerTime());
  /** @type {{timestamp: string, local?: boolean}} */
  const { timestamp, local } = await callApi("time", { query: { text: localText, offset }, signal });
  if (!local) return timestamp;
  // A Date would drop the digits after the milliseconds.
  const [, seconds, fraction] = /^(.{19})(.*)Z$/.exec(timestamp) ?? [];
  const wallClock = Date.parse(`${seconds}Z`) + parseOffset(offset);
  return new Date(wallClock - parseOffset(findOffset(zone, wallClock))).toISOString().replace(".000", fraction);
}

/**
 * Returns the txid, mark or timestamp of a point, as the API takes it.
 * @type {(text: string, signal: AbortSignal) => Promise<Record<string, string>>}
 */
export async function parseTypedPoint(text, signal) {
  const txid = /^txid *(\d+)$/i.exec(text)?.[1], mark = /^mark[ :]+(\S+)$/i.exec(text)?.[1];
  return txid ? { txid } : mark ? { mark } : { timestamp: await parseTypedTime(text, signal) };
}
