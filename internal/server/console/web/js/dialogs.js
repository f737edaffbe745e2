// The modal dialogs that precede a fork or a restore.
/** @import { Child, Receipt, TenantStatus } from "./types.js" */
import { createButton, createFields, createNotice } from "./components.js";
import { createElement } from "./dom.js";
import { formatQuantity } from "./format.js";
import { describeCommit } from "./receipt.js";

const maxNameLength = 128;

/** @param {string} name of a tenant or mark */
export function findNameProblem(name) {
  const character = /[^\w.-]/u.exec(name)?.[0];
  if (character) return `A name cannot contain ${/\s/.test(character) ? "a space" : `“${character}”`}. Use letters, digits, “.”, “_” and “-”.`;
  if (name.length > maxNameLength) return `A name has at most ${maxNameLength} characters. This one has ${name.length}.`;
  return /^[A-Za-z0-9]/.test(name) ? "" : "A name starts with a letter or digit.";
}

/**
 * @param {{title: string, content: Child[], label: string, value?: string, button: HTMLButtonElement, findProblem(text: string): string}} options
 * @returns {Promise<string>} the text, which is empty if the dialog was cancelled
 */
function promptForText({ title, content, label, value = "", button, findProblem }) {
  const input = createElement("input", { id: "answer", value, autocomplete: "off", spellcheck: "false", "aria-describedby": "problem" });
  const problem = createElement("p", { id: "problem", class: "problem", "aria-live": "polite" });
  const dialog = createElement("dialog", { "aria-label": title });
  const form = createElement("form", "stack", createElement("h2", {}, title), ...content,
    createElement("div", "stack compact", createElement("label", { for: "answer" }, label), input, problem),
    createElement("div", "row", button, createButton("Cancel", "", () => dialog.close())));
  function validateInput() {
    const text = input.value.trim();
    problem.textContent = text && findProblem(text);
    button.disabled = !text || Boolean(problem.textContent);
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
  input.select();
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
    label: `Type “${expected}” to confirm`,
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
    value: `${name.slice(0, 100)}-at-${commit.txid}`,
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

/** @type {(status: TenantStatus, commit: Receipt, laterCommitCount: number, warning?: string) => Promise<boolean>} */
export async function confirmRestore({ name, deleted_at: deletedAt }, commit, laterCommitCount, warning) {
  return Boolean(await promptForText({
    title: deletedAt ? `Undelete and restore ${name}?` : `Restore ${name} in place?`,
    content: [
      deletedAt && createNotice("warning", "The tenant is deleted, and this undeletes it", "It serves SQL again. The console cannot delete it."),
      warning && createNotice("warning", warning),
      createNotice("warning", `This reverts ${formatQuantity(laterCommitCount, "later commit")} in the live database`,
        "Commits made before the restore finishes are reverted too. All of them stay in the backup, so you can undo the restore."),
      createFields(describeCommit(commit)),
    ],
    ...requireConfirmation(name, deletedAt ? "Undelete and restore" : "Restore in place"),
  }));
}
