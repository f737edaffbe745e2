// The interactive timeline: its visible interval, and pointer and keyboard input.
/** @import { Activity, Generation, Highlights, Interval, Mark, TenantStatus, TimelineListener, TxidInterval } from "./types.js" */
import { ActivityCounter } from "./activity.js";
import { getServerTime } from "./api.js";
import { createButton, createCard } from "./components.js";
import { createElement, patchChildren } from "./dom.js";
import { loadHighlights } from "./highlights.js";
import { LatestTask } from "./tasks.js";
import {
  createActivityMarks, createCaption, createHighlightMarks, createHistoryMarks, createLegend, createMark, createTicks, createTooltip, describeHighlights,
} from "./timeline_marks.js";
import { formatTime } from "./zone.js";

const hour = 3600_000;
const presetDurations = { "1 hour": hour, "24 hours": 24 * hour, "7 days": 168 * hour, All: Infinity };
const minViewDuration = 2000;
const minDragPixels = 6;
/** @type {Record<string, number>} */
const keySteps = { ArrowLeft: -1000, ArrowRight: 1000, PageDown: -60_000, PageUp: 60_000, Home: -Infinity, End: Infinity };

export class Timeline {
  #activityLayer = createElement("div", "layer");
  #historyLayer = createElement("div", "layer");
  #cursorLayer = createElement("div", "layer overlay");
  #hoverLayer = createElement("div", "layer overlay");
  #highlightLane = createElement("div", "highlights");
  #highlightNote = createElement("span", { id: "highlight-note" });
  #legend = createElement("div", "row legend muted");
  #axis = createElement("div", "axis");
  #plot = createElement("div", { class: "timeline", tabindex: "0", role: "slider", "aria-label": "Point in time" },
    this.#activityLayer, this.#historyLayer, this.#cursorLayer, this.#hoverLayer);
  #presets = Object.entries(presetDurations).map(([label, duration]) =>
    ({ duration, button: createButton(label, "small", () => this.#showRecent(duration)) }));
  #activityTask;
  #highlightTask;
  #counter = new ActivityCounter();
  /** @type {Interval} */
  #view = { start: 0, end: 1 };
  /** @type {number | undefined} the duration of the selected preset */
  #presetDuration = Infinity;
  /** @type {TenantStatus | undefined} */
  #status;
  /** @type {Generation[]} */
  #generations = [];
  /** @type {Mark[]} */
  #marks = [];
  /** @type {Highlights | undefined} */
  #highlights;
  /** @type {Activity | undefined} */
  #activity;
  /** @type {number | undefined} */
  #cursorTime;
  /** @type {number | undefined} */
  #dragStartX;
  #hasReportedPeriod = false;
  #listener;

  /**
   * @param {AbortSignal} signal aborts when the page is left
   * @param {TimelineListener} listener
   */
  constructor(signal, listener) {
    this.#listener = listener;
    this.element = createCard("Timeline", createElement("div", "row", ...this.#presets.map((preset) => preset.button)),
      createElement("div", "stack compact", this.#highlightLane, this.#plot, this.#axis, this.#legend,
        createElement("div", "row spread muted", this.#highlightNote, "Click to pick a time · drag to zoom · ← → move one second · End is now")));
    this.#activityTask = new LatestTask(signal);
    this.#highlightTask = new LatestTask(signal);
    this.#plot.addEventListener("pointerdown", (event) => {
      if (event.button !== 0) return;
      this.#dragStartX = event.clientX;
      this.#plot.setPointerCapture(event.pointerId);
    });
    this.#plot.addEventListener("pointermove", (event) => this.#showHover(event.clientX));
    this.#plot.addEventListener("pointerup", (event) => this.#finishDrag(event.clientX));
    this.#plot.addEventListener("pointerleave", () => this.#clearHover());
    this.#plot.addEventListener("keydown", (event) => {
      if (!(event.key in keySteps)) return;
      event.preventDefault();
      this.#moveCursor(keySteps[event.key]);
    });
  }

  /**
   * The view of a preset follows the present, except during a drag.
   * @param {TenantStatus} status
   */
  setStatus(status) {
    this.#status = status;
    if (this.#presetDuration && this.#dragStartX === undefined) this.#showRecent(this.#presetDuration);
    else this.#drawHistory(status);
  }

  /** @param {Generation[]} generations */
  setGenerations(generations) {
    this.#generations = generations;
    if (this.#status) this.#drawHistory(this.#status);
  }

  /** @param {Mark[]} marks */
  setMarks(marks) {
    this.#marks = marks;
    if (this.#status) this.#drawHistory(this.#status);
  }

  /** @param {number | undefined} time */
  setCursor(time) {
    this.#cursorTime = time;
    patchChildren(this.#cursorLayer, time !== undefined && createMark(this.#view, "cursor", this.#presetDuration ? Math.min(time, this.#view.end) : time));
    Object.assign(this.#plot, {
      ariaValueMin: this.#view.start, ariaValueMax: this.#view.end, ariaValueNow: time ?? this.#view.end,
      ariaValueText: time === undefined ? "No time selected" : formatTime(time),
    });
  }

  /** @param {TenantStatus} status */
  #drawHistory(status) {
    patchChildren(this.#historyLayer, ...createHistoryMarks(this.#view, status, this.#generations, this.#marks));
    patchChildren(this.#legend, ...createLegend(status));
    patchChildren(this.#axis, ...createTicks(this.#view));
    this.setCursor(this.#cursorTime);
  }

  /** @param {number} duration Infinity shows the whole history */
  #showRecent(duration) {
    if (!this.#status) return;
    const { restorable, lost, backup_time: backupTime } = this.#status;
    const end = Math.max(getServerTime(), Date.parse(backupTime) + 1);
    const oldest = Math.min(end, ...[...restorable, ...lost].map((range) => Date.parse(range.from_time)));
    this.#showInterval({ start: duration === Infinity ? oldest : end - duration, end }, duration);
  }

  /**
   * @param {Interval} interval
   * @param {number} [presetDuration]
   */
  #showInterval({ start, end }, presetDuration) {
    const status = this.#status;
    if (!status) return;
    this.#view = { start: Math.min(start, end - minViewDuration), end };
    const isAdvance = presetDuration !== undefined && presetDuration === this.#presetDuration;
    this.#presetDuration = presetDuration;
    this.#presets.forEach(({ button, duration }) => (button.ariaPressed = String(duration === presetDuration)));
    this.#drawHistory(status);
    if (!isAdvance) {
      this.#highlightTask.abort();
      this.#activity = this.#highlights = undefined;
      this.#hasReportedPeriod = false;
    }
    this.#drawActivity();
    this.#drawHighlights();
    // A count that takes longer than a refresh would otherwise never finish.
    if (isAdvance && this.#activityTask.isRunning) return;
    this.#activityTask.run(0, async (signal) => {
      const view = this.#view, period = await this.#counter.findPeriod(status, view, signal);
      signal.throwIfAborted();
      this.#listener.onPeriodChange(status, period, this.#hasReportedPeriod);
      this.#hasReportedPeriod = true;
      const activity = await this.#counter.loadActivity(status, view, signal);
      signal.throwIfAborted();
      this.#activity = activity;
      this.#drawActivity();
      if (!this.#highlightTask.isRunning) this.#updateHighlights(status, period);
    }, () => {
      this.#activity = undefined;
      patchChildren(this.#activityLayer, createCaption("Cannot count the commits at the moment"));
    });
  }

  /** @type {(status: TenantStatus, period: TxidInterval) => void} */
  #updateHighlights(status, period) {
    this.#highlightTask.run(0, async (signal) => {
      const highlights = await loadHighlights(status, period, this.#highlights, signal);
      signal.throwIfAborted();
      this.#highlights = highlights;
      this.#drawHighlights();
    }, () => (this.#highlightNote.textContent = "Cannot search for schema changes and large commits at the moment."));
  }

  #drawHighlights() {
    const highlights = this.#highlights;
    // A retained button has the same data-txid, so its listener stays right.
    patchChildren(this.#highlightLane, ...(highlights ? createHighlightMarks(this.#view, highlights, this.#listener.onInspect) : []));
    this.#highlightNote.textContent = highlights ? describeHighlights(highlights) : "Searching for schema changes and large commits…";
  }

  #drawActivity() {
    patchChildren(this.#activityLayer, ...(this.#activity ? createActivityMarks(this.#view, this.#activity) : [createCaption("Counting commits…")]));
  }

  /** @param {number} clientX */
  #getTimeAt(clientX) {
    const { left, width } = this.#plot.getBoundingClientRect();
    return Math.round(this.#view.start + (this.#view.end - this.#view.start) * Math.min(1, Math.max(0, (clientX - left) / width)));
  }

  /** @param {number} clientX */
  #getDraggedInterval(clientX) {
    const times = [this.#getTimeAt(clientX), this.#getTimeAt(this.#dragStartX ?? clientX)];
    return { start: Math.min(...times), end: Math.max(...times) };
  }

  /** @param {number} clientX */
  #showHover(clientX) {
    const { start, end } = this.#getDraggedInterval(clientX);
    patchChildren(this.#hoverLayer, createMark(this.#view, "hover", start, end), createTooltip(this.#view, this.#getTimeAt(clientX), this.#activity?.buckets ?? []));
  }

  #clearHover() {
    this.#dragStartX = undefined;
    patchChildren(this.#hoverLayer);
  }

  /** @param {number} clientX */
  #finishDrag(clientX) {
    if (this.#dragStartX === undefined) return;
    if (Math.abs(clientX - this.#dragStartX) < minDragPixels) this.#selectTime(this.#getTimeAt(clientX));
    else this.#showInterval(this.#getDraggedInterval(clientX));
    this.#clearHover();
  }

  /** @param {number} step in milliseconds. The first step without a cursor selects the end of the view. */
  #moveCursor(step) {
    if (this.#presetDuration) this.#showRecent(this.#presetDuration);
    const time = this.#cursorTime === undefined && step !== -Infinity ? Infinity : (this.#cursorTime ?? 0) + step;
    if (this.#presetDuration && time >= this.#view.end) this.#listener.onSelect(Infinity);
    else this.#selectTime(time);
  }

  /** @param {number} time is rounded to the nearest whole second in the view */
  #selectTime(time) {
    const second = Math.max(Math.ceil((this.#view.start + 1) / 1000), Math.round(time / 1000));
    this.#listener.onSelect(1000 * Math.min(second, Math.floor(this.#view.end / 1000)));
  }
}
