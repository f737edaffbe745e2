// The tables and views of the selected point.
/** @import { InspectorTab, TenantStatus } from "./types.js" */
import { createButton, createDisclosure, createTable } from "./components.js";
import { createElement } from "./dom.js";
import { formatCount } from "./format.js";
import { Panel } from "./panel.js";
import { queryPoint } from "./past_sql.js";

const maxTableCount = 2000;
// It reads no row of a table, so it takes as long at any size.
const tableQuery = `SELECT name, list.type, sql FROM sqlite_schema JOIN pragma_table_list AS list USING (name)
  WHERE sqlite_schema.type IN ('table', 'view') AND schema = 'main' AND list.type != 'shadow' AND substr(name, 1, 7) != 'sqlite_' ORDER BY name`;

/**
 * @param {TenantStatus} tenant
 * @param {AbortSignal} pageSignal
 * @param {(table: string) => void} onBrowse
 * @param {(txid: number, table: string) => void} onRestore
 * @returns {InspectorTab}
 */
export function createTablesTab(tenant, pageSignal, onBrowse, onRestore) {
  const panel = new Panel("tables", "Cannot list the tables", pageSignal);
  return {
    element: panel.element,
    showCommit: (commit) => panel.loadContent(async (signal) => {
      const { rows, isTruncated } = await queryPoint(tenant, commit.txid, tableQuery, maxTableCount, signal);
      const tables = rows.map((row) => row.map((value) => `${value.value}`)).map(([name, type, sql]) => ({ name, type, sql }));
      return [
        isTruncated && createElement("p", "muted", `The first ${formatCount(maxTableCount)} tables`),
        createTable(tables, "The database has no table at this point.", [
          { title: "Name", render: ({ name }) => createElement("strong", "wrapped", name) },
          { title: "Actions", render: ({ name, type }) => createElement("div", "row",
            createButton("Show rows", { class: "small browse", "aria-label": `Show the rows of ${name}` }, () => onBrowse(name)),
            type !== "view" && createButton("Restore table…", { class: "small restore-table writes", "aria-label": `Restore the table ${name}` },
              () => onRestore(commit.txid, name))) },
          { title: "Definition", render: ({ type, sql }) => createDisclosure(`SQL of the ${type === "virtual" ? "virtual table" : type}`, createElement("code", "long", sql)) },
        ]),
      ];
    }),
  };
}
