// The selected time zone, and the text form of times in it.
import { createElement } from "./dom.js";
import { browserZone, findZone, zones } from "./zone_names.js";

let selectedZone = findZone(sessionStorage.getItem("zone") ?? "") ?? browserZone;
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

/** @param {string} zone */
function selectZone(zone) {
  if (zone === selectedZone) return;
  selectedZone = zone;
  timeFormat = createTimeFormat();
  sessionStorage.setItem("zone", selectedZone);
  dispatchEvent(new Event("zonechange"));
}

/** Returns the field that selects the zone by its name or city. It dispatches "zonechange" on window. */
export function createZoneField() {
  const input = createElement("input", { id: "zone", list: "zones", value: selectedZone, autocomplete: "off", spellcheck: "false" });
  // The browser suggests only the zones that contain the text, so editing starts with none.
  input.addEventListener("focus", () => Object.assign(input, { value: "", placeholder: selectedZone }));
  input.addEventListener("blur", () => (input.value = selectedZone));
  input.addEventListener("input", () => {
    input.setCustomValidity("");
    selectZone(findZone(input.value) ?? selectedZone);
  });
  input.addEventListener("keydown", (event) => {
    if (event.key !== "Enter" || !input.value) return;
    if (findZone(input.value)) input.value = selectedZone;
    else input.setCustomValidity(`“${input.value}” is not a time zone. Type a name from the list, or its city, such as Berlin.`);
    input.reportValidity();
  });
  return createElement("div", "row", createElement("label", { for: "zone", class: "muted" }, "Time zone"), input,
    createElement("datalist", { id: "zones" }, ...zones.map((value) => createElement("option", { value }))));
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

/**
 * Keeps every digit of a time from the node, so that the text of a commit's time selects that commit.
 * @param {string | number} time in RFC 3339, or in Unix milliseconds, which are shown to the second
 */
export function formatTime(time) {
  const { date, clock, milliseconds, offset } = splitTime(time);
  const fraction = typeof time === "string" ? `.${milliseconds}${/\.\d{3}(\d+)/.exec(time)?.[1] ?? ""}` : "";
  return `${date} ${clock}${fraction} ${offset}`;
}
