// The dialogs that show the dry run of a revert or a table restore.
/** @import { Receipt, RestoreTableResult, RevertResult, TenantReference, TxidInterval } from "./types.js" */
import { createCheckbox, createFields, createInput, createLabelled, createNotice, createTable, readFieldValues } from "./components.js";
import { confirmPlan } from "./dialogs.js";
import { createElement } from "./dom.js";
import { formatCount, formatInterval, formatQuantity, formatRowCounts } from "./format.js";
import { runDryRun } from "./operation.js";
import { describeCommit } from "./receipt.js";
import { createRowFields } from "./values.js";

/** @type {Record<string, string>} */
const conflictReasons = {
  changed: "Written again", deleted: "Deleted since", key_reused: "Another row has its key",
  constraint: "The former row violates a constraint", foreign_key: "It would break a foreign key",
  rewritten: "Written again with the same values", unverified: "It may have been written again with the same values",
};

/** @param {RevertResult} report */
export function createConflictList({ conflicts, conflict_count: count }) {
  return count > 0 && createElement("div", { id: "conflicts", class: "stack compact" },
    createElement("h3", {}, count > conflicts.length ? `The first ${conflicts.length} of ${formatCount(count)} conflicts` : "Conflicts"),
    createTable(conflicts, "", [
      { title: "Table", render: (conflict) => conflict.table },
      { title: "Row", render: (conflict) => createRowFields(conflict.key) },
      { title: "Reason", render: ({ reason, txid }) =>
        createElement("p", {}, conflictReasons[reason] ?? reason, Boolean(txid) && ` (transaction ${txid})`) },
    ]));
}

/**
 * Returns the body of the confirmed request.
 * @type {(tenant: TenantReference, interval: TxidInterval, table: string) => Promise<object | undefined>}
 */
export function confirmRevert(tenant, interval, table) {
  const mergeColumns = createCheckbox("merge-columns"), valuesOnly = createCheckbox("values-only");
  const skipNewConflicts = createCheckbox("skip-new-conflicts");
  return confirmPlan({
    title: `Revert ${formatInterval(interval)} of ${tenant.name}?`,
    content: [
      createElement("p", {}, `One new transaction sets the changed rows${table && ` of “${table}”`} back. Later writes are kept, and triggers do not fire.`),
      createLabelled("Also revert rows in which only other columns have changed since", mergeColumns),
      createLabelled("Compare only with the current values, without reading the later commits (values_only)", valuesOnly),
      createLabelled("Also skip rows that get a conflict after this dry run", skipNewConflicts),
    ],
    confirmation: tenant.name,
    label: "Revert",
    async loadPlan(signal) {
      const body = { from_txid: interval.first, to_txid: interval.last, ...(table && { table }), merge_columns: mergeColumns.checked, values_only: valuesOnly.checked };
      /** @type {RevertResult} */
      const report = await runDryRun(tenant, "revert", body, signal);
      const rowCount = report.inserted + report.updated + report.deleted, conflictCount = report.conflict_count;
      const limit = skipNewConflicts.checked ? {} : { max_conflict_count: conflictCount };
      return {
        request: rowCount > 0 ? { ...body, on_conflict: "skip", ...limit } : undefined,
        label: `Revert ${formatQuantity(rowCount, "row")}${conflictCount > 0 ? ` and skip ${formatCount(conflictCount)}` : ""}`,
        content: [
          createTable(report.tables, "No row can be reverted.", [
            { title: "Table", render: (counts) => counts.name },
            { title: "Rows that will be", render: (counts) => createElement("p", {}, formatRowCounts(counts)) },
          ]),
          conflictCount > 0 && createNotice("warning", `${formatQuantity(conflictCount, "row")} cannot be reverted`, "A row with a conflict stays as it is now."),
          createConflictList(report),
        ],
      };
    },
  });
}

/**
 * Returns the body of the confirmed request.
 * @type {(tenant: TenantReference, commit: Receipt, table: string) => Promise<object | undefined>}
 */
export function confirmTableRestore(tenant, commit, table) {
  const fields = { new_name: createInput("table-name", { placeholder: table }) };
  return confirmPlan({
    title: `Restore the table “${table}” of ${tenant.name}?`,
    content: [createFields(describeCommit(commit)), createLabelled("Under another name (optional)", fields.new_name)],
    confirmation: tenant.name,
    label: "Restore table",
    async loadPlan(signal) {
      const body = { table, txid: commit.txid, ...readFieldValues(fields) };
      /** @type {RestoreTableResult} */
      const report = await runDryRun(tenant, "restore-table", { ...body, replace: true, allow_orphans: true }, signal);
      const { replaced_row_count: replacedCount, orphan_count: orphanCount = 0 } = report;
      const summary = `It gets the ${formatQuantity(report.row_count, "row")} of this point. Other tables do not change.`;
      return {
        request: { ...body, replace: replacedCount !== undefined, allow_orphans: orphanCount > 0 || report.broken_triggers !== undefined },
        label: replacedCount === undefined ? "Create table" : "Replace table",
        content: [
          replacedCount === undefined
            ? createNotice("neutral", `This creates the table “${report.table}”`, summary)
            : createNotice("warning", `This replaces the live table “${report.table}” and its ${formatQuantity(replacedCount, "row")}`, summary),
          orphanCount > 0 && createNotice("bad", `This leaves ${formatQuantity(orphanCount, "row")} whose foreign key has no parent, or may have another one`),
          report.broken_triggers !== undefined &&
            createNotice("bad", "These triggers will fail writes until their tables and columns exist again", report.broken_triggers.join(", ")),
          createFields({ Indexes: [...report.indexes, ...report.search_indexes].join(", ") || "None", Triggers: report.triggers.join(", ") || "None" }),
        ],
      };
    },
  });
}
