// The modal dialogs that precede an action.
/** @import { Child, Mark, Plan, Receipt, RecoveryResult, TenantStatus } from "./types.js" */
import { createButton, createFields, createInput, createLabelled, createNotice, createSelect, readFieldValues } from "./components.js";
import { createElement } from "./dom.js";
import { formatDiscardedCommits } from "./format.js";
import { createMarkExpiryNotice, formatMarkExpiry } from "./marks.js";
import { Panel } from "./panel.js";
import { describeCommit } from "./receipt.js";
import { typingDelay } from "./tasks.js";

const maxNameLength = 128;
const maxRepeatedNameLength = 40;

/** @param {string} name of a tenant or mark */
function findNameProblem(name) {
  const character = /[^\w.-]/u.exec(name)?.[0];
  if (character) return `A name cannot contain ${/\s/.test(character) ? "a space" : `“${character}”`}. Use letters, digits, “.”, “_” and “-”.`;
  if (name.length > maxNameLength) return `A name has at most ${maxNameLength} characters. This one has ${name.length}.`;
  return /^[A-Za-z0-9]/.test(name) ? "" : "A name starts with a letter or digit.";
}

/**
 * @param {{title: string, content: Child[], label: string, input?: HTMLInputElement, button: HTMLButtonElement, findProblem(text: string): string}} options
 * @returns {Promise<string>} the text, which is empty if the dialog was cancelled
 */
function promptForText({ title, content, label, input = createInput("answer"), button, findProblem }) {
  input.setAttribute("aria-describedby", "problem");
  const problem = createElement("p", { id: "problem", class: "problem", "aria-live": "polite" });
  const dialog = createElement("dialog", { "aria-label": title });
  const form = createElement("form", "stack", createElement("h2", {}, title), ...content,
    createElement("div", "stack compact", createElement("label", { for: "answer" }, label), input, problem),
    createElement("div", "row", button, createButton("Cancel", "", () => dialog.close())));
  function validateInput() {
    const text = input.value.trim();
    problem.textContent = text && findProblem(text);
    button.disabled = input.disabled || !text || Boolean(problem.textContent);
  }
  input.addEventListener("input", validateInput);
  form.addEventListener("submit", (event) => {
    event.preventDefault();
    dialog.close(input.value.trim());
  });
  validateInput();
  dialog.append(form);
  document.body.append(dialog);
  dialog.showModal();
  if (!input.disabled) input.select();
  return new Promise((resolve) => dialog.addEventListener("close", () => {
    dialog.remove();
    resolve(dialog.returnValue);
  }));
}

/**
 * Returns the options of promptForText for a destructive action.
 * @param {string} expected
 * @param {string} buttonLabel
 */
function requireConfirmation(expected, buttonLabel) {
  return {
    label: `Type ${expected.length > maxRepeatedNameLength ? "the name" : `“${expected}”`} to confirm`,
    button: createElement("button", "primary bad", buttonLabel),
    findProblem: (/** @type {string} */ text) => (text === expected ? "" : "The text does not match yet."),
  };
}

/** @type {(name: string, commit: Receipt) => Promise<string>} */
export function promptForForkName(name, commit) {
  return promptForText({
    title: `Fork ${name}`,
    content: [createElement("p", {}, `The new tenant starts at this commit. ${name} does not change.`), createFields(describeCommit(commit))],
    label: "Name of the new tenant (letters, digits, . _ -)",
    input: createInput("answer", { value: `${name.slice(0, 100)}-at-${commit.txid}` }),
    button: createElement("button", "primary", "Create fork"),
    findProblem: findNameProblem,
  });
}

/** @type {(deleted: TenantStatus) => Promise<boolean>} */
export async function confirmNameReuse({ name, id }) {
  return Boolean(await promptForText({
    title: `Reuse the name ${name}?`,
    content: [createNotice("warning", "A deleted tenant has this name",
      `It can no longer be undeleted or forked afterwards. Until its retention ends, the search finds it, and it can be downloaded as id:${id}.`)],
    ...requireConfirmation(name, "Reuse the name"),
  }));
}

/** @type {(status: TenantStatus, commit: Receipt, plan: RecoveryResult, warning?: string) => Promise<boolean>} */
export async function confirmRestore({ name, deleted_at: deletedAt }, commit, plan, warning) {
  return Boolean(await promptForText({
    title: deletedAt ? `Undelete and restore ${name}?` : `Restore ${name} in place?`,
    content: [
      deletedAt && createNotice("warning", "The tenant is deleted, and this undeletes it", "It serves SQL again. The console cannot delete it."),
      warning && createNotice("warning", warning),
      createNotice("warning", `This discards ${formatDiscardedCommits(plan, "later commit")} in the live database`,
        "Commits made before the restore finishes are discarded too. All of them stay in the backup, so you can undo the restore."),
      createFields(describeCommit(commit)),
    ],
    ...requireConfirmation(name, deletedAt ? "Undelete and restore" : "Restore in place"),
  }));
}

/**
 * Returns the name and lifetime of a new mark, as the API takes them.
 * @type {(title: string, point?: {status: TenantStatus, commit: Receipt}) => Promise<{name: string} | undefined>}
 */
export async function promptForMark(title, point) {
  const lifetimes = { "": point ? formatMarkExpiry(point.status) : "Never", "24h": "After 1 day", "168h": "After 7 days", "720h": "After 30 days", "8760h": "After 1 year" };
  const fields = { expires_in: createSelect("mark-lifetime", lifetimes) };
  const name = await promptForText({
    title,
    content: [
      (point && createMarkExpiryNotice(point.status))
        || createElement("p", {}, "A marked point stays restorable until its mark expires or is deleted, beyond retention too."),
      point && createFields(describeCommit(point.commit)), createLabelled("Expires", fields.expires_in),
    ],
    label: "Name of the mark (letters, digits, . _ -)",
    button: createElement("button", "primary", "Create mark"),
    findProblem: findNameProblem,
  });
  return name ? { name, ...readFieldValues(fields) } : undefined;
}

/** @param {Mark} mark */
export async function confirmMarkDeletion({ name, receipt }) {
  return Boolean(await promptForText({
    title: `Delete the mark ${name}?`,
    content: [createNotice("warning", "If its point is older than the retention period, that point is lost for good"), createFields(describeCommit(receipt))],
    ...requireConfirmation(name, "Delete mark"),
  }));
}

/**
 * Shows a dry run, again after each change of a field in content. Only the shown plan can be confirmed.
 * @template Request
 * @param {{title: string, content: Child[], confirmation: string, label: string, loadPlan(signal: AbortSignal): Promise<Plan<Request>>}} options
 * @returns {Promise<Request | undefined>} the request of the confirmed plan
 */
export async function confirmPlan({ title, content, confirmation, label, loadPlan }) {
  const controller = new AbortController();
  const panel = new Panel("plan", "This cannot be done", controller.signal, "A dry run is in progress. It changes nothing.");
  const fields = createElement("div", "stack", ...content);
  const options = { ...requireConfirmation(confirmation, label), input: createInput("answer") };
  /** @type {Request | undefined} */
  let request;

  /** @param {Plan<Request>} [plan] */
  function setPlan(plan) {
    request = plan?.request;
    options.button.textContent = (request && plan?.label) || label;
    options.input.disabled = !request;
    options.input.dispatchEvent(new Event("input"));
  }

  /** @param {number} delay */
  function updatePlan(delay) {
    setPlan();
    panel.loadContent(async (signal) => {
      const plan = await loadPlan(signal);
      signal.throwIfAborted();
      setPlan(plan);
      return plan.content;
    }, delay);
  }

  fields.addEventListener("input", () => updatePlan(typingDelay));
  updatePlan(0);
  const answer = await promptForText({ title, content: [fields, panel.element], ...options });
  controller.abort();
  return answer ? request : undefined;
}
