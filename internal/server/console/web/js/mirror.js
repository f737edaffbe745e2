// The line of the fleet page about the mirror.
/** @import { FleetMirror, MirrorStatus } from "./types.js" */
import { createNotice } from "./components.js";
import { createElement } from "./dom.js";
import { formatDuration, formatQuantity } from "./format.js";

// The limit of the alert BilberryMirrorLagHigh.
const maxLagSeconds = 60;

/** @param {FleetMirror[]} mirrors has one entry for each shard */
export function createMirrorLine(mirrors) {
  if (mirrors.length === 0) {
    return createElement("p", "muted", "Mirror: none is listed in mirror_urls.");
  }
  const statuses = mirrors.flatMap((mirror) => mirror.status ?? []);
  const describeTotal = (/** @type {keyof MirrorStatus} */ field, /** @type {string} */ noun, /** @type {string} */ text) => {
    const total = statuses.reduce((sum, status) => sum + status[field], 0);
    return total > 0 ? [`${formatQuantity(total, noun)} ${text}.`] : [];
  };
  const problems = [
    ...mirrors.flatMap((mirror) => (mirror.error ? [`${mirror.url} did not answer.`] : [])),
    ...describeTotal("failed_count", "tenant", "could not be mirrored"),
    ...describeTotal("source_behind_count", "tenant", "lost or rolled back in the original bucket"),
    ...describeTotal("damaged_object_count", "object", "damaged in both buckets"),
  ];
  const lagSeconds = Math.max(0, ...statuses.map((status) => status.lag_seconds));
  const title = statuses.length < mirrors.length ? "Mirror: lag unknown" : `Mirror: ${formatDuration(lagSeconds)} behind`;
  return problems.length > 0 || lagSeconds > maxLagSeconds
    ? createNotice("warning", title, ...problems)
    : createElement("p", "muted", title);
}
