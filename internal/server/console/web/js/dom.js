// Element construction. Strings become text nodes; nothing is parsed as HTML.
/** @import { Child } from "./types.js" */

/**
 * @template {keyof HTMLElementTagNameMap} Tag
 * @param {Tag} tag
 * @param {string | Record<string, string>} attributes a string is the class
 * @param {...Child} children
 */
export function createElement(tag, attributes, ...children) {
  const element = document.createElement(tag);
  for (const [name, value] of Object.entries(typeof attributes === "string" ? { class: attributes } : attributes)) {
    element.setAttribute(name, value);
  }
  setChildren(element, ...children);
  return element;
}

/**
 * Makes the characters visible that would vanish or reorder the text around them, as in a table's name.
 * @param {string} text
 */
function escapeControlCharacters(text) {
  return text.replace(/(?![\t\n\r])[\p{Cc}\p{Bidi_Control}]/gu, (character) => `\\u${character.charCodeAt(0).toString(16).padStart(4, "0")}`);
}

/** @type {(parent: Element, ...children: Child[]) => void} */
export function setChildren(parent, ...children) {
  parent.replaceChildren(...children.flatMap((child) => (child ? [typeof child === "string" ? escapeControlCharacters(child) : child] : [])));
}

/**
 * Changes only the nodes that differ, which preserves focus, selection and scroll
 * positions. A retained element keeps its listeners, so children must have none.
 * @type {(parent: Node, ...children: Child[]) => void}
 */
export function patchChildren(parent, ...children) {
  const previousNodes = [...parent.childNodes];
  const nextNodes = [...createElement("div", {}, ...children).childNodes];
  nextNodes.forEach((next, index) => {
    const previous = previousNodes[index];
    if (!previous) parent.appendChild(next);
    else if (previous.isEqualNode(next)) return;
    else if (previous.cloneNode().isEqualNode(next.cloneNode())) patchChildren(previous, ...next.childNodes);
    else previous.replaceWith(next);
  });
  previousNodes.slice(nextNodes.length).forEach((node) => node.remove());
}
