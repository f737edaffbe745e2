// Converts typed text to an instant. The node parses the text, but only the browser's zone rules
// are applied: they also format every time on the page, and may be newer or older than the node's.
import { ApiError, callApi, getServerTime } from "./api.js";
import { getZone } from "./zone.js";

const day = 86_400_000;
const zoneNamePattern = /(?<=\s)[A-Za-z]+(\/[A-Za-z_-]+)+(?!\S)/;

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
  throw new ApiError({
    code: "invalid_request", message: `this time is ambiguous: it occurs ${offsets.length} times in ${zone} because of daylight saving time; give a UTC offset`,
  });
}

/**
 * Returns an RFC 3339 time.
 * @type {(text: string, signal: AbortSignal) => Promise<string>}
 */
export async function parseTypedTime(text, signal) {
  const zone = zoneNamePattern.exec(text)?.[0] ?? getZone();
  const offset = formatOffset(zone, getServerTime());
  /** @type {{timestamp: string, local?: boolean}} */
  const { timestamp, local } = await callApi("time", { query: { text: text.replace(zoneNamePattern, "local"), offset }, signal });
  if (!local) return timestamp;
  // A Date would drop the digits after the milliseconds.
  const [, seconds, fraction] = /^(.{19})(.*)Z$/.exec(timestamp) ?? [];
  const wallClock = Date.parse(`${seconds}Z`) + parseOffset(offset);
  return new Date(wallClock - parseOffset(findOffset(zone, wallClock))).toISOString().replace(".000", fraction);
}
