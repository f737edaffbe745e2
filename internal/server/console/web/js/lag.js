// The presentation of backup lag.
/** @import { Fleet, Tone } from "./types.js" */
import { createElement } from "./dom.js";
import { formatCount, formatDuration } from "./format.js";

export const lagTargetSeconds = 2;
const criticalLagSeconds = 30;

/** @type {(seconds: number) => Tone | false} */
export function getLagTone(seconds) {
  return seconds > lagTargetSeconds && (seconds > criticalLagSeconds ? "bad" : "warning");
}

/** @param {Fleet["lag"]} buckets */
export function createLagHistogram(buckets) {
  const maxCount = Math.max(1, ...buckets.map((bucket) => bucket.tenant_count));
  return createElement("ol", "histogram", ...buckets.map(({ max_seconds: bound, tenant_count: count }, index) => {
    const bar = createElement("div", `bar ${count === 0 ? "neutral" : getLagTone(bound ?? Infinity) || ""}`);
    bar.style.setProperty("--fraction", String(Math.log1p(count) / Math.log1p(maxCount)));
    const lowerBound = formatDuration(buckets[index - 1]?.max_seconds ?? 0);
    const label = bound === null ? `Over ${lowerBound}` : `${lowerBound} – ${formatDuration(bound)}`;
    return createElement("li", {},
      createElement("strong", count === 0 ? "muted" : "", formatCount(count)), bar,
      createElement("span", "muted", bound === 0 ? "Up to date" : label));
  }));
}
