// The record of a finished action, which support can paste into a ticket.
/** @import { Child, Receipt } from "./types.js" */
import { createButton, createCard, createFields } from "./components.js";
import { createElement } from "./dom.js";
import { formatTime } from "./zone.js";

/** @param {Receipt} commit */
export function describeCommit(commit) {
  return {
    Transaction: String(commit.txid),
    Committed: formatTime(commit.timestamp),
    Checksum: createElement("code", {}, commit.checksum),
  };
}

/** @param {Receipt} commit */
export function describeCommitExactly(commit) {
  const fields = describeCommit(commit);
  return { ...fields, Committed: `${fields.Committed} (${commit.timestamp})` };
}

/**
 * appendedLines is the copied form of the elements that the caller appends to the receipt.
 * @type {(title: string, fields: Record<string, string | HTMLElement> | [string, string][], control?: Child, appendedLines?: string[]) => HTMLElement}
 */
export function createReceipt(title, fields, control, appendedLines = []) {
  const list = createFields(fields);
  const lines = (Array.isArray(fields) ? fields : Object.entries(fields)).map(([label, value]) => `${label}: ${typeof value === "string" ? value : value.textContent}`);
  const copyButton = createButton("Copy receipt", { id: "copy", "aria-live": "polite" }, async () => {
    try {
      await navigator.clipboard.writeText([title, ...lines, ...appendedLines].join("\n"));
      copyButton.textContent = "Copied";
    } catch {
      // Browsers deny clipboard access to plaintext origins other than loopback.
      getSelection()?.setBaseAndExtent(list, 0, card, card.childNodes.length);
      copyButton.textContent = "Press Ctrl+C to copy";
    }
  });
  const card = createCard(title, createElement("div", "row", control, copyButton), list);
  card.classList.add("receipt");
  return card;
}
