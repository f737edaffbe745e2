// The row diff of the selected commit, or of a range that has it at one end.
/** @import { DiffPage, InspectorTab, RowChange, SchemaChange, TenantStatus, Tone, Undo } from "./types.js" */
import { ApiError, hasErrorCode, readTenantResource } from "./api.js";
import { createBadge, createButton, createInput, createLabelled, createPager, createTable, readFieldValues } from "./components.js";
import { createElement } from "./dom.js";
import { formatQuantity, formatScope } from "./format.js";
import { Panel } from "./panel.js";
import { typingDelay } from "./tasks.js";
import { createRowFields, createValue, formatLiteral } from "./values.js";

const pageSize = 50;
/** @type {Record<string, [Tone, string]>} */
const operationBadges = {
  insert: ["good", "Inserted"], update: ["warning", "Updated"], delete: ["bad", "Deleted"],
  create: ["good", "Created"], alter: ["warning", "Altered"], drop: ["bad", "Dropped"],
};

/**
 * Shows only the changed columns of an update. A column may be absent on one side of an altered table.
 * @param {RowChange} change
 */
function createValuesCell({ before, after }) {
  if (!before || !after) return createRowFields(before ?? after ?? {});
  const [former, current] = [new Map(Object.entries(before)), new Map(Object.entries(after))];
  return createElement("div", "row values", ...[...new Set([...former.keys(), ...current.keys()])].map((column) => {
    const [from, to] = [former.get(column), current.get(column)];
    const isEqual = from !== undefined && to !== undefined && formatLiteral(from) === formatLiteral(to);
    return !isEqual && createElement("span", "column", createElement("span", "muted", column),
      from !== undefined && createElement("del", {}, createValue(from, to)), "→", to !== undefined && createElement("ins", {}, createValue(to, from)));
  }));
}

/** @type {(changes: SchemaChange[], onRestore: (table: string) => void) => HTMLElement} */
function createSchemaTable(changes, onRestore) {
  return createTable(changes, "", [
    { title: "Schema", render: (change) => createBadge(...operationBadges[change.operation]) },
    { title: "Object", render: ({ type, name, old_name: oldName, before }) => createElement("div", "row", createElement("span", "wrapped", `${type} ${name}`),
      type === "table" && before && createButton("Restore as before…", { class: "small restore-table writes" }, () => onRestore(oldName ?? name))) },
    { title: "Definition", render: ({ before, after }) => createElement("div", "stack compact definition",
      before && createElement("del", {}, createElement("code", "long", before)), after && createElement("ins", {}, createElement("code", "long", after))) },
  ]);
}

/** @param {RowChange[]} changes */
function createChangeTable(changes) {
  return createTable(changes, "", [
    { title: "Row", render: (change) => createBadge(...operationBadges[change.operation]) },
    { title: "Table", render: (change) => change.table },
    { title: "Key", render: (change) => createRowFields(change.key) },
    { title: "Values", render: createValuesCell },
  ]);
}

/**
 * Skips the pages that have only a cursor.
 * @type {(tenant: TenantStatus, query: Record<string, string>, cursor: string | undefined, signal: AbortSignal) => Promise<DiffPage>}
 */
async function readDiffPage(tenant, query, cursor, signal) {
  for (;;) {
    /** @type {DiffPage} */
    const page = await readTenantResource(tenant, "diff", { ...query, limit: `${pageSize}`, ...(cursor && { cursor }) }, signal);
    cursor = page.next_cursor;
    if (!cursor || page.changes.length > 0 || page.schema_changes.length > 0) return page;
  }
}

/**
 * @param {TenantStatus} tenant
 * @param {AbortSignal} pageSignal
 * @param {Undo} undo
 * @returns {InspectorTab}
 */
export function createChangesTab(tenant, pageSignal, undo) {
  const fields = { end: createInput("range-end", { inputmode: "numeric" }), table: createInput("diff-table", { placeholder: "All" }) };
  const panel = new Panel("diff", "Cannot compare the rows", pageSignal);
  let txid = 0;

  /** @type {(cursors: string[], delay?: number) => void} */
  function showPage(cursors, delay) {
    const { end = `${txid}`, table = "" } = readFieldValues(fields);
    const interval = { first: Math.max(1, Math.min(txid, Number(end))), last: Math.max(txid, Number(end)) };
    panel.loadContent(async (signal) => {
      if (!/^\d{1,15}$/.test(end)) throw new ApiError({ code: "invalid_request", message: `“${end}” is not the number of a transaction` });
      if (interval.last === 0) return [createElement("p", "empty", "This is the tenant’s first state, which no transaction has made.")];
      const query = { from_txid: `${interval.first - 1}`, to_txid: `${interval.last}`, ...(table && { table }) };
      const { schema_changes: schemaChanges, changes, next_cursor: nextCursor } = await readDiffPage(tenant, query, cursors.at(-1), signal).catch((error) => {
        if (!hasErrorCode(error, "point_expired") || tenant.forked_from?.txid !== interval.first) throw error;
        throw new Error(`this fork starts at transaction ${interval.first}, so only its source, ${tenant.forked_from.tenant}, has the changes of that transaction`);
      });
      const isComplete = cursors.length === 0 && !nextCursor, scope = formatScope(interval, table);
      return [
        createElement("div", "row spread",
          createElement("h3", {}, isComplete
            ? `${formatQuantity(changes.length, "row")}${schemaChanges.length > 0 ? " and the schema" : ""} changed by ${scope}`
            : `Page ${cursors.length + 1} of the changes of ${scope}`),
          createButton(`Revert ${scope}…`, { id: "revert", class: "primary writes" }, () => undo.revertCommits(interval, table))),
        schemaChanges.length > 0 && createSchemaTable(schemaChanges, (name) => undo.restoreTableAt(interval.first - 1, name)),
        changes.length > 0 && createChangeTable(changes),
        createPager("diff", ["Previous", "Next"], cursors, nextCursor, showPage),
      ];
    }, delay);
  }

  for (const field of Object.values(fields)) field.addEventListener("input", () => showPage([], typingDelay));
  return {
    element: createElement("div", "stack",
      createElement("div", "filters", createLabelled("Extend to transaction", fields.end), createLabelled("Table", fields.table)), panel.element),
    showCommit(commit) {
      if (commit.txid !== txid) fields.end.value = "";
      txid = commit.txid;
      fields.end.placeholder = `${txid}`;
      showPage([]);
    },
  };
}
