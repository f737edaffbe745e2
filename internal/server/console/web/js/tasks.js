// Scheduling of repeated and superseded requests.
import { hasErrorCode } from "./api.js";

/** The milliseconds between the last keystroke and the request. */
export const typingDelay = 300;

/** @type {(milliseconds: number) => Promise<void>} */
export function sleep(milliseconds) {
  return new Promise((resolve) => setTimeout(resolve, milliseconds));
}

/**
 * Calls refresh now, and periodically while the tab is visible, until signal aborts.
 * @type {(periodMilliseconds: number, signal: AbortSignal, refresh: () => Promise<void>) => Promise<void>}
 */
export async function pollWhileVisible(periodMilliseconds, signal, refresh) {
  let endWait = () => {};
  document.addEventListener("visibilitychange", () => endWait(), { signal });
  for (let isFirst = true; !signal.aborted; isFirst = false) {
    if (isFirst || !document.hidden) await refresh();
    await new Promise((resolve) => setTimeout((endWait = () => resolve(undefined)), periodMilliseconds));
  }
}

/** Repeats each LatestTask of the page whose last run failed for a transient cause. */
export function retryFailedTasks() {
  dispatchEvent(new Event("retry"));
}

/** Runs one task at a time, so that a late response never replaces a newer one. */
export class LatestTask {
  #controller = new AbortController();
  /** @type {(() => void) | undefined} */
  #retry;
  #pageSignal;
  isRunning = false;

  /** @param {AbortSignal} [pageSignal] aborts every run. Without it, retryFailedTasks has no effect. */
  constructor(pageSignal) {
    this.#pageSignal = pageSignal;
    pageSignal?.addEventListener("abort", () => this.abort());
    if (pageSignal) addEventListener("retry", () => this.#retry?.(), { signal: pageSignal });
  }

  /**
   * Aborts the previous task. onError is not called for an aborted one.
   * @param {number} delayMilliseconds
   * @param {(signal: AbortSignal) => Promise<void>} task
   * @param {(error: unknown) => void} onError
   */
  async run(delayMilliseconds, task, onError) {
    this.abort();
    if (this.#pageSignal?.aborted) return;
    const { signal } = (this.#controller = new AbortController());
    this.isRunning = true;
    await sleep(delayMilliseconds);
    try {
      if (!signal.aborted) await task(signal);
    } catch (error) {
      if (signal.aborted) return;
      if (hasErrorCode(error, "unavailable", "outcome_unknown", "not_backed_up")) this.#retry = () => this.run(0, task, onError);
      onError(error);
    }
    if (!signal.aborted) this.isRunning = false;
  }

  abort() {
    this.#retry = undefined;
    this.isRunning = false;
    this.#controller.abort();
  }
}
