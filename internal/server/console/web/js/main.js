// The page frame, and routing by the URL fragment.
import { callApi, hasErrorCode } from "./api.js";
import { clearBulkOutcome } from "./bulk_actions.js";
import { callerElement, loadCaller } from "./caller.js";
import { createButton, createErrorNotice } from "./components.js";
import { createElement, setChildren } from "./dom.js";
import { createFleetPage } from "./fleet_page.js";
import { createLoginForm } from "./login.js";
import { clearOperations } from "./operation.js";
import { createSearch } from "./search.js";
import { createTenantListPage } from "./tenant_list_page.js";
import { createTenantPage } from "./tenant_page.js";
import { createZoneField } from "./zone.js";

const main = createElement("main", { tabindex: "-1" });
const header = createElement("header", { hidden: "" },
  createBrand(), createElement("nav", {}, createElement("a", { href: "#" }, "Fleet"), createElement("a", { href: "#tenants" }, "Tenants")),
  createSearch(), createZoneField(), callerElement, createButton("Sign out", { id: "sign-out" }, signOut));
let pageController = new AbortController();

function createBrand() {
  return createElement("div", "brand", createElement("img", { src: "icon.svg", alt: "" }), "Bilberry");
}

/** @type {(title: string, isSignedIn: boolean, createPage: (signal: AbortSignal) => HTMLElement) => void} */
function showPage(title, isSignedIn, createPage) {
  pageController.abort();
  pageController = new AbortController();
  document.querySelector("dialog")?.close();
  document.title = `${title} · Bilberry`;
  header.hidden = !isSignedIn;
  setChildren(main, createPage(pageController.signal));
  scrollTo(0, 0);
  (document.getElementById("token") ?? main).focus({ preventScroll: true });
}

function showRoute() {
  const route = new URLSearchParams(location.hash.slice(1));
  const name = route.get("tenant");
  if (route.has("tenants")) return showPage("Tenants", true, createTenantListPage);
  showPage(name || "Fleet", true, (signal) => (name ? createTenantPage(name, route.get("id"), signal) : createFleetPage(signal)));
}

function showSession() {
  // Without an answer the page offers everything, and reports what the node refuses.
  loadCaller().then(showRoute, (error) => hasErrorCode(error, "unauthorized") || showRoute());
}

function showLogin() {
  delete document.body.dataset.role;
  setChildren(callerElement);
  showPage("Sign in", false, () => createLoginForm(createBrand(), showSession));
}

function signOut() {
  clearOperations();
  clearBulkOutcome();
  callApi("session", { method: "DELETE" }).then(showLogin, (error) => main.prepend(createErrorNotice("You are still signed in", error)));
}

document.body.append(header, main);
addEventListener("hashchange", showRoute);
addEventListener("sessionend", showLogin);
showSession();
