// Scheduling of repeated and superseded requests.

/** @type {(milliseconds: number) => Promise<void>} */
export function sleep(milliseconds) {
  return new Promise((resolve) => setTimeout(resolve, milliseconds));
}

/**
 * Calls refresh now, and periodically while the tab is visible, until signal aborts.
 * @type {(periodMilliseconds: number, signal: AbortSignal, refresh: () => Promise<void>) => Promise<void>}
 */
export async function pollWhileVisible(periodMilliseconds, signal, refresh) {
  for (let isFirst = true; !signal.aborted; isFirst = false) {
    if (isFirst || !document.hidden) await refresh();
    await sleep(periodMilliseconds);
  }
}

/** Runs one task at a time, so that a late response never replaces a newer one. */
export class LatestTask {
  #controller = new AbortController();

  /**
   * Aborts the previous task. onError is not called for an aborted one.
   * @param {number} delayMilliseconds
   * @param {(signal: AbortSignal) => Promise<void>} task
   * @param {(error: unknown) => void} onError
   */
  async run(delayMilliseconds, task, onError) {
    this.abort();
    const { signal } = (this.#controller = new AbortController());
    await sleep(delayMilliseconds);
    try {
      if (!signal.aborted) await task(signal);
    } catch (error) {
      if (!signal.aborted) onError(error);
    }
  }

  abort() {
    this.#controller.abort();
  }
}
