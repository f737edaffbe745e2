// The elements that the timeline draws for a visible interval.
/** @import { Activity, Bucket, Commit, Generation, Highlights, Interval, Mark, TenantStatus, TxidRange } from "./types.js" */
import { countRows } from "./commit_log.js";
import { createButton } from "./components.js";
import { createElement } from "./dom.js";
import { formatCount, formatDuration, formatQuantity } from "./format.js";
import { describeReason } from "./tenant_summary.js";
import { formatTime, splitTime } from "./zone.js";

const maxTickCount = 8;
const maxBarHeight = 88;
const daySeconds = 86400;
const tickSteps = [1, 2, 5, 15, 30, 60, 120, 300, 600, 1800, 3600, 3 * 3600, 6 * 3600, 12 * 3600];

/** @type {(view: Interval, time: number) => number} */
function getPercentage(view, time) {
  return Math.min(100, Math.max(0, (100 * (time - view.start)) / (view.end - view.start)));
}

/** @type {(view: Interval, className: string, start: number, end?: number) => HTMLElement} */
export function createMark(view, className, start, end) {
  const mark = createElement("span", className);
  mark.hidden = start > view.end || (end ?? start) < view.start;
  mark.style.left = `${getPercentage(view, start)}%`;
  if (end !== undefined) mark.style.width = `${getPercentage(view, end) - getPercentage(view, start)}%`;
  return mark;
}

/** @type {(view: Interval, time: number, buckets: Bucket[]) => HTMLElement} */
export function createTooltip(view, time, buckets) {
  const bucket = buckets.find(({ start, end }) => start <= time && time < end);
  const tooltip = createMark(view, "tooltip", time);
  tooltip.textContent = formatTime(time) + (bucket ? ` · ${formatQuantity(bucket.commitCount, "commit")}` : "");
  tooltip.style.translate = `-${getPercentage(view, time)}%`;
  return tooltip;
}

/** @type {(view: Interval, status: TenantStatus, generations: Generation[], marks: Mark[]) => HTMLElement[]} */
export function createHistoryMarks(view, status, generations, marks) {
  // backup_time stops on an idle node, although every later time is restorable. That of a followed tenant is exact.
  const getEnd = (/** @type {TxidRange} */ range) => (status.protected && !status.source && range.to_txid >= status.commit_txid ? Infinity : Date.parse(range.to_time));
  // view.end can be one second behind the node's clock.
  const getMarkTime = (/** @type {number} */ time) => (time - view.end < 1000 ? Math.min(time, view.end) : time);
  return [
    ...status.restorable.map((range) => createMark(view, "restorable", Date.parse(range.from_time), getEnd(range))),
    ...status.lost.map((range) => createMark(view, "lost", Date.parse(range.from_time), Date.parse(range.to_time))),
    ...[...status.uncaptured ?? [], ...status.uncertain ?? []].map((range) =>
      createMark(view, "uncaptured", Date.parse(range.from_time), Date.parse(range.to_time))),
    ...marks.map((mark) => Object.assign(createMark(view, "named-point", Date.parse(mark.receipt.timestamp)), { title: `Mark ${mark.name}` })),
    ...generations.map((generation) =>
      Object.assign(createMark(view, "generation", getMarkTime(Date.parse(generation.created_at))), { title: describeReason(generation) })),
  ];
}

/**
 * The commit list has the same commits, so the buttons are not in the tab order.
 * @type {(view: Interval, highlights: Highlights, onInspect: (txid: number) => void) => HTMLElement[]}
 */
export function createHighlightMarks(view, { schemaChanges, largeCommits }, onInspect) {
  /** @type {(className: string, commit: Commit, description: string) => HTMLElement} */
  function createHighlight(className, { txid, timestamp }, description) {
    const title = `Transaction ${txid}: ${description}`, mark = createMark(view, "", Date.parse(timestamp));
    mark.append(createButton("", { class: className, title, "aria-label": title, "data-txid": `${txid}`, tabindex: "-1" }, () => onInspect(txid)));
    return mark;
  }
  return [
    ...schemaChanges.toReversed().map((commit) => createHighlight("schema-change", commit, "schema change")),
    ...largeCommits.toReversed().map((commit) => createHighlight("large-commit", commit, formatQuantity(countRows(commit), "row"))),
  ];
}

/** @param {Highlights} highlights */
export function describeHighlights({ largeRowCount, hasUncounted, isTruncated }) {
  return [
    `A large commit changes ${formatCount(largeRowCount)} rows or more.`,
    isTruncated && "Only the latest ones of a kind are shown; zoom in for others.",
    hasUncounted && "Some commits in this period have no row counts, so their size is unknown.",
  ].filter(Boolean).join(" ");
}

/** @param {string} text */
export function createCaption(text) {
  return createElement("span", "caption muted", text);
}

/** @type {(view: Interval, activity: Activity) => HTMLElement[]} */
export function createActivityMarks(view, { buckets, bucketDuration }) {
  if (buckets.length === 0) return [createCaption("No restorable commits in this period")];
  const peakCount = Math.max(...buckets.map((bucket) => bucket.commitCount));
  const bars = buckets.map(({ start, end, commitCount }) => {
    const bar = createMark(view, "activity", start, end);
    bar.style.height = `${Math.max(3, (maxBarHeight * commitCount) / peakCount)}px`;
    return bar;
  });
  const totalCount = buckets.reduce((sum, bucket) => sum + bucket.commitCount, 0);
  return [...bars, createCaption(`${formatQuantity(totalCount, "commit")} shown · ${formatDuration(bucketDuration / 1000)} per bar`)];
}

/** @param {Interval} view */
export function createTicks(view) {
  const minSeconds = (view.end - view.start) / 1000 / maxTickCount;
  const stepSeconds = tickSteps.find((seconds) => seconds >= minSeconds) ?? Math.ceil(minSeconds / daySeconds) * daySeconds;
  const { clock: startClock, milliseconds } = splitTime(view.start);
  const sinceMidnight = Date.parse(`1970-01-01T${startClock}.${milliseconds}Z`);
  const ticks = [];
  for (let time = view.start - (sinceMidnight % (stepSeconds * 1000)); getPercentage(view, time) < 98; time += stepSeconds * 1000) {
    if (getPercentage(view, time) < 2) continue;
    const { date, clock } = splitTime(time);
    const textContent = stepSeconds >= daySeconds || clock === "00:00:00" ? date : clock.slice(0, stepSeconds < 60 ? 8 : 5);
    ticks.push(Object.assign(createMark(view, "muted", time), { textContent }));
  }
  return ticks;
}

/** @param {TenantStatus} status */
export function createLegend(status) {
  const labels = {
    activity: "Commits", "schema-change": "Schema change", "large-commit": "Large commit", "named-point": "Mark", generation: "New generation",
    restorable: "Restorable", lost: "Lost",
    ...((status.source || status.uncaptured?.length) && { uncaptured: "Not captured" }),
    ...(status.uncertain?.length && { uncaptured: "Not captured or not timed" }),
  };
  return Object.entries(labels).map(([className, label]) => createElement("span", {}, createElement("i", className), label));
}
