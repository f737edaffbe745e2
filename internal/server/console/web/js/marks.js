// The list of a tenant's marks.
/** @import { Mark, TenantStatus } from "./types.js" */
import { createBadge, createButton, createNotice, createTable } from "./components.js";
import { createElement } from "./dom.js";
import { formatTime } from "./zone.js";

/** @type {Record<string, number>} */
const unitMilliseconds = { h: 3600_000, m: 60_000, s: 1000, ms: 1 };

/**
 * Returns the Unix milliseconds at which the backup of a deleted or expiring tenant ends, with its marks.
 * It is Infinity for any other tenant, and NaN while the retention is unknown.
 * @param {TenantStatus} status
 */
function getBackupExpiry({ deleted_at: deletedAt, expires_at: expiresAt, settings }) {
  const deletionTime = deletedAt ?? expiresAt;
  if (!deletionTime) return Infinity;
  if (!settings?.retention) return NaN;
  return [...settings.retention.matchAll(/([\d.]+)(ms|h|m|s)/g)].reduce((time, [, count, unit]) => time + Number(count) * unitMilliseconds[unit], Date.parse(deletionTime));
}

/** @type {(status: TenantStatus, mark?: Mark) => string} */
export function formatMarkExpiry(status, mark) {
  const backupExpiry = getBackupExpiry(status), markExpiry = mark?.expires_at ? Date.parse(mark.expires_at) : Infinity;
  if (markExpiry <= backupExpiry) return markExpiry === Infinity ? "Never" : formatTime(markExpiry);
  if (!Number.isNaN(backupExpiry)) return `${formatTime(backupExpiry)}, with the tenant’s backup`;
  return `With the tenant’s backup${markExpiry === Infinity ? "" : `, by ${formatTime(markExpiry)}`}`;
}

/** @param {TenantStatus} status */
export function createMarkExpiryNotice(status) {
  return getBackupExpiry(status) !== Infinity && createNotice("warning", `A mark does not outlast the backup of ${status.deleted_at ? "a deleted tenant" : "an expiring fork"}`,
    "To keep its point for longer, fork it or download it.");
}

/**
 * @param {TenantStatus} tenant
 * @param {Mark[]} marks oldest first
 * @param {(mark: Mark) => void} onSelect
 * @param {(mark: Mark) => void} onDelete
 */
export function createMarkTable(tenant, marks, onSelect, onDelete) {
  return createTable(marks.toReversed(), "No marks. A mark names a point, and keeps it restorable beyond retention.", [
    { title: "Name", render: (mark) => createElement("div", "row",
      createButton(mark.name, { class: "link wrapped select-mark", "aria-label": `Select the mark ${mark.name}` }, () => onSelect(mark)),
      !mark.restorable && createBadge("bad", "Lost")) },
    { title: "Transaction", numeric: true, render: (mark) => `${mark.receipt.txid}` },
    { title: "Committed", render: (mark) => formatTime(mark.receipt.timestamp) },
    { title: "Expires", render: (mark) => createElement("p", {}, formatMarkExpiry(tenant, mark)) },
    { title: "Actions", render: (mark) => tenant.address === tenant.name &&
      createButton("Delete…", { class: "small delete-mark needs-admin", "aria-label": `Delete the mark ${mark.name}` }, () => onDelete(mark)) },
  ]);
}
