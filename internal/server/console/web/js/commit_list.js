// The filterable list of the commits in the timeline's period, newest first.
/** @import { Commit, TenantStatus, TxidInterval } from "./types.js" */
import { readNewestCommits } from "./commit_log.js";
import { createBadge, createButton, createCard, createCheckbox, createInput, createLabelled, createNotice, createPager, createTable, readFieldValues } from "./components.js";
import { createElement } from "./dom.js";
import { formatCount, formatQuantity, formatRowCounts } from "./format.js";
import { Panel } from "./panel.js";
import { typingDelay } from "./tasks.js";
import { formatTime } from "./zone.js";

const pageSize = 50;
const maxListedTableCount = 6;
/** @type {Record<string, string>} */
const originLabels = { import: "Import", rewind: "Restore in place" };

/** @param {Commit} commit */
function createChangesCell(commit) {
  const otherTableCount = commit.tables.length - maxListedTableCount;
  return createElement("div", "row changes",
    commit.origin && createBadge("neutral", originLabels[commit.origin] ?? commit.origin),
    commit.schema_changed && createBadge("warning", "Schema change"),
    commit.schema_tables && createElement("span", {}, commit.schema_tables.slice(0, maxListedTableCount).join(", ")),
    !commit.counted && createBadge("neutral", "No row counts"),
    ...commit.tables.slice(0, maxListedTableCount).map((table) =>
      createElement("span", {}, createElement("strong", {}, table.name), ` ${formatRowCounts(table)}`)),
    otherTableCount > 0 && createElement("span", "muted", `and ${formatQuantity(otherTableCount, "more table")}`),
    commit.counted && commit.tables.length === 0 && !commit.schema_changed && createElement("span", "muted", "No row changed"));
}

/**
 * @param {TenantStatus} tenant
 * @param {AbortSignal} pageSignal
 * @param {(txid: number) => void} onInspect
 */
export function createCommitList(tenant, pageSignal, onInspect) {
  const filters = {
    table: createInput("commit-table", { placeholder: "Any" }),
    min_rows: createInput("commit-rows", { placeholder: "0", inputmode: "numeric" }),
    schema_changed: createCheckbox("commit-schema"),
  };
  const panel = new Panel("commits", "Cannot list the commits", pageSignal);
  const updateButton = createButton("Show newer commits", { id: "newer-commits", class: "small", hidden: "" }, () => showPage([]));
  /** @type {TxidInterval} */
  let period = { first: 1, last: 0 };
  let shownLastTxid = 0, expectedTxid = 0, isLossInPeriod = false;

  /** @type {(pageEnds: number[], delay?: number) => void} pageEnds has the highest txid of each page after the first */
  function showPage(pageEnds, delay) {
    const filter = readFieldValues(filters);
    if (pageEnds.length === 0) [shownLastTxid, updateButton.hidden] = [period.last, true];
    panel.loadContent(async (signal) => {
      const matches = await readNewestCommits(tenant, filter, { ...period, last: pageEnds.at(-1) ?? period.last }, pageSize + 1, signal);
      const commits = matches.slice(0, pageSize), hasFilter = Object.keys(filter).length > 0;
      return [
        isLossInPeriod && createNotice("warning", "The commits of the lost history are not listed"),
        hasFilter && commits.some((commit) => !commit.counted) && createElement("p", "muted", "Commits without row counts are listed too, because they may match."),
        createTable(commits, hasFilter ? "No commit in this period matches." : "This period has no commit.", [
          { title: "Transaction", render: ({ txid }) =>
            createButton(`${txid}`, { class: "link", "data-txid": `${txid}`, "aria-label": `Inspect transaction ${txid}` }, () => onInspect(txid)) },
          { title: "Changes", render: createChangesCell },
          { title: "Committed", render: (commit) => formatTime(commit.timestamp) },
          { title: "Pages", numeric: true, render: (commit) => (commit.page_count === null ? "–" : formatCount(commit.page_count)) },
        ]),
        createPager("commits", ["Newer", "Older"], pageEnds, matches[pageSize]?.txid, showPage),
      ];
    }, delay);
  }

  for (const field of Object.values(filters)) field.addEventListener("input", () => showPage([], typingDelay));
  addEventListener("zonechange", () => showPage([]), { signal: pageSignal });
  return {
    element: createCard("Find the commit", updateButton,
      createElement("p", "muted", "The commits of the timeline’s period, newest first. Select one to see its rows and to revert it."),
      createElement("div", "filters", createLabelled("Table", filters.table), createLabelled("At least this many rows", filters.min_rows),
        createLabelled("Only schema changes", filters.schema_changed)),
      panel.element),
    /** @param {number} txid of a change that the page has made, which the list shows once the period reaches it */
    refreshThrough(txid) {
      expectedTxid = txid;
    },
    /**
     * The rows do not move by themselves when the period only advances.
     * @type {(status: TenantStatus, interval: TxidInterval, isAdvance: boolean) => void}
     */
    setPeriod(status, interval, isAdvance) {
      period = interval;
      isLossInPeriod = status.lost.some((range) => range.from_txid <= period.last && period.first <= range.to_txid);
      if (isAdvance && !(shownLastTxid < expectedTxid && expectedTxid <= period.last)) updateButton.hidden = period.last <= shownLastTxid;
      else showPage([]);
    },
  };
}
