// A part of a page that shows the result of its latest request.
/** @import { Child } from "./types.js" */
import { createErrorNotice } from "./components.js";
import { createElement, setChildren } from "./dom.js";
import { LatestTask } from "./tasks.js";

export class Panel {
  #task;
  #errorTitle;
  #loadingText;

  /**
   * @param {string} id
   * @param {string} errorTitle
   * @param {AbortSignal} pageSignal
   * @param {string} loadingText
   */
  constructor(id, errorTitle, pageSignal, loadingText = "Loading…") {
    this.element = createElement("div", { id, class: "stack panel", tabindex: "-1" });
    this.#task = new LatestTask(pageSignal);
    this.#errorTitle = errorTitle;
    this.#loadingText = loadingText;
  }

  /**
   * The previous content stays, without accepting input, until createContent resolves. That keeps the page from jumping.
   * @param {(signal: AbortSignal) => Promise<Child[]>} createContent
   * @param {number} delay in milliseconds
   */
  loadContent(createContent, delay = 0) {
    if (this.element.contains(document.activeElement)) this.element.focus({ preventScroll: true });
    if (!this.element.hasChildNodes()) setChildren(this.element, createElement("p", "empty", this.#loadingText));
    for (const child of this.element.children) child.toggleAttribute("inert", true);
    this.element.ariaBusy = "true";
    return this.#task.run(delay, async (signal) => {
      const children = await createContent(signal);
      signal.throwIfAborted();
      this.#setChildren(...children);
    }, (error) => this.#setChildren(createErrorNotice(this.#errorTitle, error)));
  }

  /** @param {Child[]} children */
  setContent(...children) {
    this.#task.abort();
    this.#setChildren(...children);
  }

  /** @param {Child[]} children */
  #setChildren(...children) {
    this.element.ariaBusy = null;
    setChildren(this.element, ...children);
  }
}
