// The record of a finished action, which support can paste into a ticket.
/** @import { Child, Receipt } from "./types.js" */
import { createButton, createCard, createFields } from "./components.js";
import { createElement } from "./dom.js";
import { formatPreciseTime } from "./zone.js";

/** @param {Receipt} commit */
export function describeCommit(commit) {
  return {
    Transaction: String(commit.txid),
    Committed: formatPreciseTime(commit.timestamp),
    Checksum: createElement("code", {}, commit.checksum),
  };
}

/** @type {(title: string, details: Record<string, string | HTMLElement>, commit: Receipt, control?: Child) => HTMLElement} */
export function createReceipt(title, details, commit, control) {
  const fields = { ...details, ...describeCommit(commit) };
  fields.Committed += ` (${commit.timestamp})`;
  const list = createFields(fields);
  const lines = Object.entries(fields).map(([label, value]) => `${label}: ${typeof value === "string" ? value : value.textContent}`);
  const copyButton = createButton("Copy receipt", { id: "copy", "aria-live": "polite" }, async () => {
    try {
      await navigator.clipboard.writeText([title, ...lines].join("\n"));
      copyButton.textContent = "Copied";
    } catch {
      // Browsers deny clipboard access to plaintext origins other than loopback.
      getSelection()?.selectAllChildren(list);
      copyButton.textContent = "Press Ctrl+C to copy";
    }
  });
  const card = createCard(title, createElement("div", "row", control, copyButton), list);
  card.classList.add("receipt");
  return card;
}
