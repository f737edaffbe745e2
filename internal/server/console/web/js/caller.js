// Who is signed in. The node enforces the role; the page only hides what the role may not do.
import { callApi } from "./api.js";
import { clearBulkOutcome } from "./bulk_actions.js";
import { createBadge } from "./components.js";
import { createElement, setChildren } from "./dom.js";
import { clearOperations } from "./operation.js";

export const callerElement = createElement("span", { id: "caller", class: "row" });

/** Shows the caller, and sets the role by which the style sheet hides the classes "needs-support" and "needs-admin". */
export async function loadCaller() {
  /** @type {{name: string, role: string}} */
  const { name, role } = await callApi("v1/caller");
  // The tab may have the receipts of an expired session, and those may show rows.
  if (role === "viewer") {
    clearOperations();
    clearBulkOutcome();
  }
  document.body.dataset.role = role;
  setChildren(callerElement, createElement("span", "wrapped", role === "root" ? "Admin token" : name), role !== "root" && createBadge("neutral", role));
}
