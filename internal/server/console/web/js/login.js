// The form that exchanges a staff token or the admin token for a session.
import { callApi } from "./api.js";
import { createErrorNotice } from "./components.js";
import { createElement, setChildren } from "./dom.js";

/** @type {(brand: HTMLElement, notice: HTMLElement | undefined, onSignedIn: () => void) => HTMLElement} */
export function createLoginForm(brand, notice, onSignedIn) {
  const input = createElement("input", { id: "token", type: "password", required: "", autocomplete: "current-password" });
  const errorSlot = createElement("div", "stack", notice);
  const form = createElement("form", "card login",
    brand, createElement("h1", {}, "Sign in to the console"),
    createElement("div", "stack compact", createElement("label", { for: "token" }, "Token"), input),
    errorSlot, createElement("button", "primary", "Sign in"),
    createElement("p", "muted", "Use your staff token, or the cluster’s admin_token. A development cluster has that in .bilberry/cluster.json."));
  form.addEventListener("submit", (event) => {
    event.preventDefault();
    callApi("session", { method: "POST", body: { token: input.value.trim() } }).then(onSignedIn, (error) => {
      setChildren(errorSlot, createErrorNotice("Sign-in failed", error));
      input.select();
    });
  });
  return form;
}
