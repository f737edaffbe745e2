// Presentation elements that the pages share.
/** @import { Child, Column, Tone } from "./types.js" */
import { hasErrorCode } from "./api.js";
import { createElement } from "./dom.js";
import { formatError } from "./format.js";

const maxShownCauseLength = 140;

/** @type {(label: string, attributes: string | Record<string, string>, onClick: (event: MouseEvent) => void) => HTMLButtonElement} */
export function createButton(label, attributes, onClick) {
  const button = createElement("button", attributes, label);
  button.type = "button";
  button.addEventListener("click", onClick);
  return button;
}

/** @type {(title: Child, controls: Child, ...children: Child[]) => HTMLElement} */
export function createCard(title, controls, ...children) {
  return createElement("section", "card", createElement("div", "row spread", createElement("h2", {}, title), controls), ...children);
}

/** @type {(tone: Tone, label: string) => HTMLElement} */
export function createBadge(tone, label) {
  return createElement("span", `badge ${tone}`, label);
}

/** @type {(tone: Tone, title: string, ...paragraphs: string[]) => HTMLElement} */
export function createNotice(tone, title, ...paragraphs) {
  return createElement("div", { class: `notice ${tone}`, role: tone === "bad" ? "alert" : "status" },
    createElement("strong", {}, title), ...paragraphs.map((text) => createElement("p", {}, text)));
}

/**
 * The long cause of an outage, which only an operator can use, is collapsed.
 * @type {(title: string, error: unknown) => HTMLElement}
 */
export function createErrorNotice(title, error) {
  const cause = formatError(error);
  if (!hasErrorCode(error, "unavailable") || cause.length <= maxShownCauseLength) return createNotice("bad", title, cause);
  const notice = createNotice("bad", title, "The object store or a node is unavailable.");
  notice.append(createDisclosure("Technical details", cause));
  return notice;
}

/** @type {(summary: Child, ...children: Child[]) => HTMLElement} */
export function createDisclosure(summary, ...children) {
  return createElement("details", {}, createElement("summary", {}, summary), ...children);
}

/** @type {(label: string, value: string, detail: string, tone?: Tone | false) => HTMLElement} */
export function createStatistic(label, value, detail, tone) {
  return createElement("dl", `card ${tone || ""}`,
    createElement("dt", {}, label), createElement("dd", "value", value), createElement("dd", "muted", detail));
}

/** @param {Record<string, Child> | [string, Child][]} fields values by label */
export function createFields(fields) {
  return createElement("dl", "fields",
    ...(Array.isArray(fields) ? fields : Object.entries(fields)).flatMap(([label, value]) => [createElement("dt", {}, label), createElement("dd", {}, value)]));
}

/** @type {<Row>(rows: Row[], emptyText: string, columns: Column<Row>[]) => HTMLElement} */
export function createTable(rows, emptyText, columns) {
  if (rows.length === 0) return createElement("p", "empty", emptyText);
  const classNames = columns.map((column) => (column.numeric ? "numeric" : ""));
  const head = createElement("tr", {}, ...columns.map((column, index) => createElement("th", classNames[index], column.title)));
  const body = rows.map((row) =>
    createElement("tr", {}, ...columns.map((column, index) => createElement("td", classNames[index], column.render(row)))));
  return createElement("div", { class: "scroll", tabindex: "0" },
    createElement("table", {}, createElement("thead", {}, head), createElement("tbody", {}, ...body)));
}

/** @type {(id: string, attributes?: Record<string, string>) => HTMLInputElement} */
export function createInput(id, attributes) {
  return createElement("input", { id, autocomplete: "off", spellcheck: "false", ...attributes });
}

/** @param {string} [id] */
export function createCheckbox(id) {
  return createElement("input", { type: "checkbox", ...(id && { id }) });
}

/** @type {(id: string, options: Record<string, string>) => HTMLSelectElement} options has the labels by value */
export function createSelect(id, options) {
  return createElement("select", { id }, ...Object.entries(options).map(([value, text]) => createElement("option", { value }, text)));
}

/** @type {(label: string, field: HTMLElement) => HTMLElement} */
export function createLabelled(label, field) {
  return field.matches("[type=checkbox]") ? createElement("label", "checkbox", field, label) : createElement("label", "stack compact", label, field);
}

/**
 * Returns the values that are not empty. That of a checked box is "true".
 * @type {(fields: Record<string, HTMLInputElement | HTMLSelectElement>) => Record<string, string>}
 */
export function readFieldValues(fields) {
  return Object.fromEntries(Object.entries(fields).flatMap(([name, field]) => {
    const value = field.type === "checkbox" ? field.matches(":checked") && "true" : field.value.trim();
    return value ? [[name, value]] : [];
  }));
}

/**
 * cursors has the start of each page after the first, up to the shown one.
 * @type {<Cursor>(id: string, labels: string[], cursors: Cursor[], next: Cursor | undefined, showPage: (cursors: Cursor[]) => void) => Child}
 */
export function createPager(id, [previousLabel, nextLabel], cursors, next, showPage) {
  return (cursors.length > 0 || next !== undefined) && createElement("div", "row",
    cursors.length > 0 && createButton(`← ${previousLabel}`, { id: `${id}-previous`, class: "small" }, () => showPage(cursors.slice(0, -1))),
    next !== undefined && createButton(`${nextLabel} →`, { id: `${id}-next`, class: "small" }, () => showPage([...cursors, next])));
}

/** @param {string} name */
export function getTenantHash(name) {
  return `#${new URLSearchParams({ tenant: name })}`;
}

/**
 * The link opens the tenant with this id, also after another tenant has taken name.
 * @type {(name: string, id: string) => HTMLElement}
 */
export function createTenantLink(name, id) {
  return createElement("a", { href: `${getTenantHash(name)}&${new URLSearchParams({ id })}` }, name);
}
