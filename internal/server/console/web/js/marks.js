// The list of a tenant's marks.
/** @import { Mark, TenantStatus } from "./types.js" */
import { createBadge, createButton, createTable } from "./components.js";
import { createElement } from "./dom.js";
import { formatTime } from "./zone.js";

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
    { title: "Expires", render: (mark) => (mark.expires_at ? formatTime(mark.expires_at) : "Never") },
    { title: "Actions", render: (mark) => tenant.address === tenant.name &&
      createButton("Delete…", { class: "small delete-mark needs-admin", "aria-label": `Delete the mark ${mark.name}` }, () => onDelete(mark)) },
  ]);
}
