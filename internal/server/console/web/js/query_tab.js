// A read-only statement on the selected point.
/** @import { InspectorTab, SqlValue, TenantStatus } from "./types.js" */
import { createLabelled, createTable } from "./components.js";
import { createElement } from "./dom.js";
import { formatQuantity } from "./format.js";
import { Panel } from "./panel.js";
import { queryPoint } from "./past_sql.js";
import { createValue } from "./values.js";

const maxRowCount = 200;

/** @type {(tenant: TenantStatus, pageSignal: AbortSignal) => InspectorTab & {setStatement(sql: string): void}} */
export function createQueryTab(tenant, pageSignal) {
  const input = createElement("textarea", { id: "sql", rows: "3", spellcheck: "false", placeholder: "SELECT * FROM orders WHERE id = 7" });
  const panel = new Panel("query-result", "The query failed", pageSignal);
  const form = createElement("form", "stack compact", createLabelled("One read-only statement", input),
    createElement("div", "row", createElement("button", { id: "run-query", class: "primary" }, "Run query"),
      createElement("span", "muted", "Ctrl+Enter also runs it. The audit log records that this point was read.")));
  let txid = 0;
  // The submitted statement runs again when the point changes.
  let statement = "";

  function runStatement() {
    if (!statement.trim()) return panel.setContent();
    panel.loadContent(async (signal) => {
      const { columns, rows, isTruncated } = await queryPoint(tenant, txid, statement, maxRowCount, signal);
      return [
        createElement("p", "muted", `${isTruncated ? "The first " : ""}${formatQuantity(rows.length, "row")} at transaction ${txid}`),
        rows.length > 0 && createTable(rows, "", columns.map((title, index) => ({ title, render: (/** @type {SqlValue[]} */ row) => createValue(row[index]) }))),
      ];
    });
  }

  form.addEventListener("submit", (event) => {
    event.preventDefault();
    statement = input.value;
    runStatement();
  });
  input.addEventListener("keydown", (event) => event.key === "Enter" && (event.ctrlKey || event.metaKey) && form.requestSubmit());
  return {
    element: createElement("div", "stack", form, panel.element),
    showCommit(commit) {
      txid = commit.txid;
      runStatement();
    },
    setStatement(sql) {
      input.value = statement = sql;
    },
  };
}
