// The notice of a store outage. A read of history would report one only after 15 s.
import { callApi } from "./api.js";
import { createButton, createNotice } from "./components.js";
import { createElement } from "./dom.js";
import { pollWhileVisible, retryFailedTasks } from "./tasks.js";

const checkPeriod = 5000;

/**
 * Also repeats the page's failed reads while the store is available.
 * @param {AbortSignal} signal aborts when the page is left
 */
export function createOutageNotice(signal) {
  const notice = createNotice("bad", "The object store is unavailable, so the history cannot be read until it returns.");
  const element = createElement("div", { id: "outage", hidden: "" }, notice);

  async function checkStore() {
    /** @type {{store_available?: boolean}} */
    const health = await callApi("healthz", { signal }).catch(() => ({}));
    element.hidden = health.store_available !== false;
    notice.role = element.hidden ? null : "alert";
    if (element.hidden) retryFailedTasks();
  }

  const retryButton = createButton("Retry", { id: "retry", class: "small" }, async () => {
    retryButton.textContent = "Retrying…";
    await checkStore();
    retryButton.textContent = "Retry";
  });
  notice.role = null;
  notice.classList.add("row", "spread");
  notice.append(retryButton);
  pollWhileVisible(checkPeriod, signal, checkStore);
  return element;
}
