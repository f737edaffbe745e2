// Marks the figures of a page as stale while their refresh fails or is overdue.
import { getServerTime } from "./api.js";
import { createErrorNotice, createNotice } from "./components.js";
import { createElement, patchChildren } from "./dom.js";
import { formatTime } from "./zone.js";

// It exceeds the 3 s for which a fleet summary waits for a silent node.
const overdueDelay = 4000;

/**
 * @param {HTMLElement[]} figures get the class "stale"
 * @param {(error: unknown) => string} getErrorTitle
 */
export function createFreshnessNotice(figures, getErrorTitle) {
  const element = createElement("div", { id: "freshness", class: "stack" });
  /** @type {number | undefined} */
  let updateTime;

  /** @param {HTMLElement} notice */
  function markStale(notice) {
    if (updateTime !== undefined) notice.append(createElement("p", {}, `The figures below are stale. They are from ${formatTime(updateTime)}.`));
    figures.forEach((figure) => figure.classList.add("stale"));
    patchChildren(element, notice);
  }

  return {
    element,
    /**
     * Returns the result of load, or undefined if it fails.
     * @type {<Result>(signal: AbortSignal, load: () => Promise<Result>) => Promise<Result | undefined>}
     */
    async trackRefresh(signal, load) {
      const timer = setTimeout(() => element.hasChildNodes() || markStale(createNotice("warning", "Waiting for an answer")), overdueDelay);
      try {
        const result = await load();
        updateTime = getServerTime();
        figures.forEach((figure) => figure.classList.remove("stale"));
        patchChildren(element);
        return result;
      } catch (error) {
        if (!signal.aborted) markStale(createErrorNotice(getErrorTitle(error), error));
        return undefined;
      } finally {
        clearTimeout(timer);
      }
    },
  };
}
