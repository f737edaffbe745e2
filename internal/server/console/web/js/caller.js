// Who is signed in. The node enforces the role; the page only hides what the role may not do.
import { bindSession, callApi, hasErrorCode } from "./api.js";
import { clearBulkOutcome } from "./bulk_actions.js";
import { createBadge } from "./components.js";
import { createElement, setChildren } from "./dom.js";
import { clearOperations, recordKeyPrefix } from "./operation.js";

/** @typedef {{sessionId: string, name?: string, role?: string}} Caller name and role are absent if the node could not tell them */

const ownerKey = `${recordKeyPrefix}owner`;

export const callerElement = createElement("span", { id: "caller", class: "row" });

export function clearReceipts() {
  clearOperations();
  clearBulkOutcome();
}

/**
 * Removes the tab's receipts and selection, unless they belong to the token of caller, or to its holder in the same role.
 * @param {Caller} caller
 */
function adoptReceipts(caller) {
  /** @type {Partial<Caller>} */
  const owner = JSON.parse(sessionStorage.getItem(ownerKey) ?? "{}");
  const isSameToken = caller.sessionId && caller.sessionId === owner.sessionId;
  const isSameHolder = caller.role && caller.role === owner.role && caller.name === owner.name;
  if (!isSameToken && !isSameHolder) clearReceipts();
  sessionStorage.setItem(ownerKey, JSON.stringify(caller));
}

/** It is also true while the role is unknown. */
export function hasAdminRole() {
  return !["viewer", "support"].includes(document.body.dataset.role ?? "");
}

/**
 * Binds the page to the browser's session, shows its caller, and sets the role by which the style sheet
 * hides the classes "needs-support" and "needs-admin". It fails without a valid session.
 */
export async function loadCaller() {
  const { id: sessionId = "" } = await callApi("session", { isUnbound: true });
  /** @type {Partial<Caller>} */
  const { name, role } = await callApi("v1/caller", { isUnbound: true }).catch((error) => {
    if (hasErrorCode(error, "unauthorized")) throw error;
    return {}; // The page then offers everything, and reports what the node refuses.
  });
  adoptReceipts({ sessionId, name, role });
  bindSession(sessionId);
  document.body.dataset.role = role ?? "";
  setChildren(callerElement, createElement("span", "wrapped", role === "root" ? "Admin token" : name), role && role !== "root" && createBadge("neutral", role));
}
