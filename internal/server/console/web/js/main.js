// The page frame, and routing by the URL fragment.
import { callApi, hasErrorCode } from "./api.js";
import { callerElement, clearReceipts, loadCaller } from "./caller.js";
import { createButton, createErrorNotice, createNotice } from "./components.js";
import { createElement, setChildren } from "./dom.js";
import { createFleetPage } from "./fleet_page.js";
import { createLoginForm } from "./login.js";
import { createSearch } from "./search.js";
import { pollWhileVisible } from "./tasks.js";
import { createTenantListPage } from "./tenant_list_page.js";
import { createTenantPage } from "./tenant_page.js";
import { createZoneField } from "./zone.js";

const sessionCheckPeriod = 5000;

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
  if (route.has("tenants")) showPage("Tenants", true, (signal) => createTenantListPage(route, signal));
  else showPage(name || "Fleet", true, (signal) => (name ? createTenantPage(name, route.get("id"), signal) : createFleetPage(signal)));
  // A page may make no other request that would reveal the end of its session.
  const { signal } = pageController;
  pollWhileVisible(sessionCheckPeriod, signal, () => callApi("session", { signal }).catch(() => {}));
}

/** @param {HTMLElement} [notice] is shown if there is no valid session */
function showSession(notice) {
  const { signal } = pageController;
  loadCaller().then(showRoute, (error) => {
    if (!signal.aborted) showLogin(hasErrorCode(error, "unauthorized") ? notice : createErrorNotice("Cannot check the session", error));
  });
}

/** @param {HTMLElement} [notice] */
function showLogin(notice) {
  showPage("Sign in", false, () => createLoginForm(createBrand(), notice, () => showSession()));
}

/** Another tab may have signed in, so the browser may have a valid session. */
function replaceSession() {
  if (header.hidden) return;
  showPage("Sign in", false, () => createElement("p", "empty", "Loading…"));
  showSession(createNotice("warning", "The session has ended", "It has expired, its token was revoked, or another tab has signed out.",
    "An action that had started continues. Sign in as the same user to see its receipt."));
}

function signOut() {
  clearReceipts();
  callApi("session", { method: "DELETE" }).then(() => showLogin(), (error) => main.prepend(createErrorNotice("You are still signed in", error)));
}

document.body.append(header, main);
addEventListener("hashchange", () => header.hidden || showRoute());
addEventListener("sessionend", replaceSession);
showSession();
