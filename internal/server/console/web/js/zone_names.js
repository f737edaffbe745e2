// Finds time zones by their name or city, in any case.

// Browsers list these zones by their former names.
/** @type {Record<string, string>} */
const currentNames = {
  "Africa/Asmera": "Africa/Asmara", "America/Coral_Harbour": "America/Atikokan", "America/Godthab": "America/Nuuk",
  "Asia/Calcutta": "Asia/Kolkata", "Asia/Katmandu": "Asia/Kathmandu", "Asia/Rangoon": "Asia/Yangon", "Asia/Saigon": "Asia/Ho_Chi_Minh",
  "Atlantic/Faeroe": "Atlantic/Faroe", "Europe/Kiev": "Europe/Kyiv", "Pacific/Enderbury": "Pacific/Kanton",
  "Pacific/Ponape": "Pacific/Pohnpei", "Pacific/Truk": "Pacific/Chuuk",
};

const getCurrentName = (/** @type {string} */ zone) => currentNames[zone] ?? zone;
const normalizeName = (/** @type {string} */ text) => text.trim().toLowerCase().normalize("NFD").replace(/\p{M}/gu, "").replace(/\s+/g, "_");

export const browserZone = getCurrentName(Intl.DateTimeFormat().resolvedOptions().timeZone);
export const zones = [...new Set(["UTC", ...[browserZone, ...Intl.supportedValuesOf("timeZone").map(getCurrentName)].sort()])];

const zonesByName = new Map([...Object.keys(currentNames), ...zones].flatMap((zone) =>
  [zone, zone.slice(zone.lastIndexOf("/") + 1)].map((name) => [normalizeName(name), getCurrentName(zone)])));

/**
 * @param {string} text such as Asia/Kolkata, kolkata or New York
 * @returns {string | undefined}
 */
export function findZone(text) {
  const zone = zonesByName.get(normalizeName(text));
  // The sign in a name such as Etc/GMT+1 is inverted, so only letters are accepted.
  if (zone || !/^[A-Za-z]+(\/[A-Za-z_-]+)+$/.test(text)) return zone;
  try {
    return getCurrentName(new Intl.DateTimeFormat("en-US", { timeZone: text }).resolvedOptions().timeZone);
  } catch {
    return undefined;
  }
}
