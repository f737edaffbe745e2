// The read-only parts of the tenant page.
/** @import { Generation, Source, TenantStatus, Tone, TxidRange } from "./types.js" */
import { findLostRange } from "./activity.js";
import { getServerTime } from "./api.js";
import { createBadge, createNotice, createStatistic, createTable, createTenantLink } from "./components.js";
import { createElement } from "./dom.js";
import { formatBytes, formatDuration, formatQuantity } from "./format.js";
import { getLagTone } from "./lag.js";
import { formatTime } from "./zone.js";

/** @type {Record<string, string>} */
const reasonLabels = {
  create: "Created", import: "Imported", fork: "Forked", restore: "Restored in place", repair: "Repaired after damage",
  snapshot: "Requested snapshot", replay_cost: "Automatic snapshot", retention: "Retention snapshot", accepted_loss: "Continued after a loss",
  format_upgrade: "Format upgrade", rewind: "Restored in place",
  recovery: "Recovered point",
};

/** @type {Record<Source["state"], {tone: Tone, title: string}>} */
const sourceStates = {
  copying: { tone: "warning", title: "Copying the source file" },
  following: { tone: "neutral", title: "Following a source file" },
  resyncing: { tone: "warning", title: "Catching up with the source file" },
  silent: { tone: "bad", title: "The agent is silent, so new commits of the source file are not backed up" },
};
const maxListedRangeCount = 5;

/** @param {Generation} generation */
export function describeReason(generation) {
  return reasonLabels[generation.reason] ?? generation.reason;
}

/** @param {TxidRange} range */
export function describeRange(range) {
  return `${formatTime(range.from_time)} to ${formatTime(range.to_time)} (transactions ${range.from_txid} to ${range.to_txid})`;
}

/** @type {(label: string, time: string | null | undefined, absentText: string) => HTMLElement} */
function createAgeStatistic(label, time, absentText) {
  if (!time) return createStatistic(label, "None", absentText);
  const ageSeconds = Math.max(1, Math.round((getServerTime() - Date.parse(time)) / 1000));
  return createStatistic(label, `${formatDuration(ageSeconds)} ago`, formatTime(time));
}

/** @param {TenantStatus} status */
function createStateBadge(status) {
  if (status.deleted_at) return createBadge("neutral", "Deleted");
  if (!status.protected || findLostRange(status, status.backup_txid)) return createBadge("bad", "Unprotected");
  if (status.source && status.source.state !== "following") return createBadge(sourceStates[status.source.state].tone, `Source ${status.source.state}`);
  const lagTone = getLagTone(status.lag_seconds);
  return lagTone ? createBadge(lagTone, "Lagging") : createBadge("good", "Protected");
}

/** @param {TenantStatus} status */
function createBackupStatistic(status) {
  if (findLostRange(status, status.backup_txid)) {
    const lastTxid = status.restorable.at(-1)?.to_txid;
    return createStatistic("Backup", "Latest point lost",
      lastTxid === undefined ? "nothing is restorable" : `restorable up to transaction ${lastTxid} of ${status.commit_txid}`, "bad");
  }
  if (!status.protected) return createStatistic("Backup", "Damaged", `transaction ${status.commit_txid} may not restore`, "bad");
  if (status.source && status.source.state !== "following") {
    return createStatistic("Backup", "Behind the source", `complete up to ${formatTime(status.backup_time)}`, sourceStates[status.source.state].tone);
  }
  return createStatistic("Backup", status.lag_seconds > 0 ? `${formatDuration(status.lag_seconds)} behind` : "Up to date",
    `transaction ${status.backup_txid} of ${status.commit_txid}`, getLagTone(status.lag_seconds));
}

/** @param {Source} source */
function createSourceNotice({ state, host, path, last_contact_at: contactTime, file_removed: isRemoved }) {
  return createNotice(sourceStates[state].tone, isRemoved ? "The source file was removed" : sourceStates[state].title,
    `${path} on ${host}${state === "silent" ? `, last heard at ${formatTime(contactTime)}` : ""}.`,
    "The tenant is read-only. Its points can be inspected, marked, forked and downloaded.");
}

/**
 * Until its first copy ends, a tenant has no id and no history.
 * @type {(name: string, source: Source) => HTMLElement[]}
 */
export function createCopySummary(name, { host, path, copied_bytes: copiedBytes = 0, last_contact_at: contactTime }) {
  return [createElement("h1", {}, name), createNotice(sourceStates.copying.tone, sourceStates.copying.title,
    `${formatBytes(copiedBytes)} of ${path} on ${host} had arrived at ${formatTime(contactTime)}.`, "Nothing is backed up until the copy ends.")];
}

/**
 * @param {string} title
 * @param {TxidRange[]} ranges oldest first
 */
function createPeriodNotice(title, ranges = []) {
  const earlierCount = ranges.length - maxListedRangeCount;
  return ranges.length > 0 && createNotice("warning", title,
    ...ranges.slice(-maxListedRangeCount).reverse().map(describeRange), earlierCount > 0 ? `And ${formatQuantity(earlierCount, "earlier period")}.` : "");
}

/** @param {TenantStatus} status */
export function createTenantSummary(status) {
  const isAddressedById = status.address !== status.name;
  return [
    createElement("div", "row spread",
      createElement("div", "row", createElement("h1", {}, status.name), createStateBadge(status)),
      createElement("span", "muted", "Tenant ID ", createElement("code", {}, status.id))),
    createElement("div", "statistics",
      createBackupStatistic(status),
      createAgeStatistic("Oldest restorable point", status.restorable[0]?.from_time, "nothing is restorable"),
      createAgeStatistic("Last successful verification", status.verified_at, "not verified yet"),
      createStatistic("Database size", formatBytes(status.size_bytes), `on ${status.owner}`)),
    status.deleted_at && createNotice("neutral", `Deleted at ${formatTime(status.deleted_at)}`,
      `The backup stays restorable until retention ends.${isAddressedById ? "" : " A restore in place undeletes the tenant."}`),
    status.source && createSourceNotice(status.source),
    createPeriodNotice("The agent did not capture some periods, so no time in them can be selected", status.uncaptured),
    createPeriodNotice("The agent was stopped or delayed, or its clock was wrong, so some commits can be selected only by txid", status.uncertain),
    isAddressedById && createNotice("neutral", "Opened by its ID", "Any point can be downloaded, and its changes shown. The other actions need a tenant that has its name."),
    !status.protected && createNotice("bad", "The backup is damaged",
      "The latest transactions may not be restorable until a repair uploads a new snapshot, which needs an intact database on a node."),
    status.lost.length > 0 && createNotice("warning", "Part of the history is lost and cannot be restored", ...status.lost.map(describeRange)),
  ];
}

/** @param {Generation} generation */
function createReasonCell(generation) {
  const source = generation.reason === "fork" && generation.parent;
  return createElement("span", {}, describeReason(generation),
    ...(source ? [" from ", createTenantLink(source.tenant, source.tenant_id), ` at transaction ${source.txid}`] : []));
}

/** @param {Generation[]} generations oldest first */
export function createGenerationTable(generations) {
  return createTable(generations.toReversed(), "The tenant has no generation.", [
    { title: "Started", render: (generation) => formatTime(generation.created_at) },
    { title: "Reason", render: createReasonCell },
    { title: "Base transaction", numeric: true, render: (generation) => String(generation.base_txid) },
    { title: "Snapshot", numeric: true, render: (generation) =>
      generation.snapshot_pending ? createBadge("neutral", "Uploading") : formatBytes(generation.snapshot_bytes) },
    { title: "Compacted log", numeric: true, render: (generation) =>
      formatBytes(generation.segments.reduce((sum, segment) => sum + segment.size_bytes, 0)) },
  ]);
}
