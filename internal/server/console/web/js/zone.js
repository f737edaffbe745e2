// The selected time zone, and the text form of times in it.
import { createElement } from "./dom.js";

const browserZone = Intl.DateTimeFormat().resolvedOptions().timeZone;
const zones = [...new Set(["UTC", browserZone, ...Intl.supportedValuesOf("timeZone")])];
let selectedZone = zones.find((zone) => zone === sessionStorage.getItem("zone")) ?? browserZone;
let timeFormat = createTimeFormat();

function createTimeFormat() {
  return new Intl.DateTimeFormat("en-US", {
    timeZone: selectedZone, timeZoneName: "longOffset", hourCycle: "h23", fractionalSecondDigits: 3,
    year: "numeric", month: "2-digit", day: "2-digit", hour: "2-digit", minute: "2-digit", second: "2-digit",
  });
}

export function getZone() {
  return selectedZone;
}

/** Returns the control that selects the zone. It dispatches "zonechange" on window. */
export function createZoneSelect() {
  const select = createElement("select", { id: "zone" }, ...zones.map((zone) => createElement("option", {}, zone)));
  select.value = selectedZone;
  select.addEventListener("change", () => {
    selectedZone = select.value;
    timeFormat = createTimeFormat();
    sessionStorage.setItem("zone", selectedZone);
    dispatchEvent(new Event("zonechange"));
  });
  return createElement("div", "row", createElement("label", { for: "zone", class: "muted" }, "Time zone"), select);
}

/** @param {string | number} time */
export function splitTime(time) {
  const parts = Object.fromEntries(timeFormat.formatToParts(new Date(time)).map((part) => [part.type, part.value]));
  return {
    date: `${parts.year}-${parts.month}-${parts.day}`,
    clock: `${parts.hour}:${parts.minute}:${parts.second}`,
    milliseconds: parts.fractionalSecond,
    offset: parts.timeZoneName.replace(/^GMT(\+00:00)?/, "") || "UTC",
  };
}

/** @param {string | number} time */
export function formatTime(time) {
  const { date, clock, offset } = splitTime(time);
  return `${date} ${clock} ${offset}`;
}

/**
 * Keeps every digit of time, so that the text of a commit's time selects that commit.
 * @param {string} time in RFC 3339
 */
export function formatPreciseTime(time) {
  const { date, clock, milliseconds, offset } = splitTime(time);
  const laterDigits = /\.\d{3}(\d+)/.exec(time)?.[1] ?? "";
  return `${date} ${clock}.${milliseconds}${laterDigits} ${offset}`;
}
