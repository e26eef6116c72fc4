// The charts, drawn by uPlot.

import { Component, createRef } from "../vendor/preact.mjs";
import { html } from "./parts.js";
import { bytes, clockAt, count, now_s, scaled, seconds, span } from "./words.js";

const uPlot = /** @type {{ uPlot: typeof import("uplot") }} */ (/** @type {unknown} */ (globalThis)).uPlot;
const HEIGHT = 220;
/** The link's bytes are recorded this late, so a later step would seem idle. */
const RECORDING_S = 5;
const DASHED = [6, 5];
const TIME_STEPS = [1, 2, 5, 10, 15, 30, 60, 120, 300, 600, 900, 1800, 3600, 7200, 10_800, 21_600, 43_200, 86_400, 172_800, 604_800, 2_592_000];

/** @typedef {import("uplot")} Plot */
/** @typedef {import("uplot").Series} Series */
/** @typedef {(number | null)[]} Column */
/**
 * @typedef {object} Drawing
 * @property {string} name
 * @property {string} label What a screen reader says.
 * @property {[number[], ...Column[]]} data
 * @property {Series[]} series
 * @property {(value: number) => string} unit
 * @property {string[]} [names] For a chart of things, and not of times.
 * @property {{ at: number, text: string }} [mark] An upright line.
 * @property {Partial<import("uplot").Axis>} [axis]
 * @property {import("uplot").Scale} [scale]
 */

/** @param {string} name */
const colour = (name, opacity = "") => () => getComputedStyle(document.body).getPropertyValue(`--${name}`) + opacity;

/** @param {string} label @param {string} tone @param {Series} [more] @returns {Series} */
const line = (label, tone, more) => ({ label, stroke: colour(tone), width: 2, points: { show: false }, spanGaps: true, ...more });

/** @extends {Component<Drawing>} */
class Chart extends Component {
  box = createRef();
  /** @type {Plot | undefined} */
  plot;
  drawn = "";
  sizer = new ResizeObserver(() => this.plot?.setSize({ width: this.box.current.clientWidth, height: HEIGHT }));

  componentDidMount() {
    const { names, series, unit, axis, scale, data } = this.props;
    const look = { stroke: colour("dim"), grid: { stroke: colour("rule"), width: 1 }, ticks: { show: false }, font: "12px system-ui, sans-serif" };
    /** @type {Series} */
    const across = {
      label: names ? "Flock" : "Time",
      value: (_, at) => (at === null ? "–" : names ? this.props.names?.[at] ?? "–" : clockAt(at)),
    };
    this.plot = new uPlot({
      width: this.box.current.clientWidth,
      height: HEIGHT,
      padding: [12, 20, 0, 0],
      cursor: { drag: { x: false, y: false }, y: false },
      scales: {
        x: names ? { time: false, range: (_, min, max) => [min - 0.6, max + 0.6] } : {},
        y: scale ?? { range: (_, __, max) => [0, (max || 1) * 1.08] },
      },
      axes: [
        names ? { ...look, show: false } : { ...look, size: 28, space: 80, incrs: TIME_STEPS, values: timeTicks },
        { ...look, size: 76, values: (_, ticks) => ticks.map(unit), ...axis },
      ],
      series: [across, ...series.map((one) => ({ ...one, value: (/** @type {Plot} */ _, /** @type {number | null} */ it) => (it === null ? "–" : unit(it)) }))],
      hooks: { draw: [(plot) => this.drawMark(plot)] },
    }, data, this.box.current);
    this.sizer.observe(this.box.current);
  }

  componentDidUpdate() {
    const wanted = JSON.stringify(this.props.data);
    if (wanted !== this.drawn) this.plot?.setData(this.props.data);
    this.drawn = wanted;
  }

  componentWillUnmount() {
    this.sizer.disconnect();
    this.plot?.destroy();
  }

  /** @param {Plot} plot */
  drawMark(plot) {
    const [{ mark }, { ctx, bbox }] = [this.props, plot];
    if (!mark) return;
    const x = plot.valToPos(mark.at, "x", true);
    const isLeft = x > bbox.left + bbox.width / 2;
    ctx.save();
    Object.assign(ctx, { fillStyle: colour("bad")(), font: `${12 * devicePixelRatio}px system-ui, sans-serif`, textAlign: isLeft ? "right" : "left" });
    ctx.fillRect(x - devicePixelRatio, bbox.top, 2 * devicePixelRatio, bbox.height);
    ctx.fillText(mark.text, x + (isLeft ? -8 : 8) * devicePixelRatio, bbox.top + bbox.height - 12 * devicePixelRatio);
    ctx.restore();
  }

  render() {
    return html`<div class="chart" data-chart=${this.props.name} role="img" aria-label=${this.props.label} ref=${this.box}></div>`;
  }
}

/** @param {Plot} _ @param {number[]} ticks */
function timeTicks(_, ticks) {
  const gap_s = (ticks[1] ?? Infinity) - (ticks[0] ?? 0);
  return ticks.map((at) => new Date(at * 1000)).map((date) => (gap_s >= 86_400 && gap_s < Infinity
    ? date.toLocaleDateString("en", { month: "short", day: "numeric" }) : date.toTimeString().slice(0, gap_s < 60 ? 8 : 5)));
}

/** @param {Drawing} drawing */
function chart(drawing) {
  // A line with no point would only crowd the legend.
  const [across, ...columns] = drawing.data;
  const hasPoints = (/** @type {unknown} */ _, /** @type {number} */ n) => columns[n]?.some((it) => it !== null);
  const series = drawing.series.filter(hasPoints);
  return html`<${Chart} key=${series.map((it) => it.label).join()} ...${drawing} series=${series} data=${[across, ...columns.filter(hasPoints)]} />`;
}

/** Lines that each have times of their own. @param {[number, number][][]} lines @returns {Drawing["data"]} */
function aligned(lines) {
  const times = [...new Set(lines.flat().map(([at]) => at))].sort((a, b) => a - b);
  return [times, ...lines.map((points) => new Map(points)).map((values) => times.map((at) => values.get(at) ?? null))];
}

const AGE_TICKS = [1, 3, 10, 30, 120, 600, 1800, 7200, 43_200, 172_800, 864_000, 8_640_000];

/** A level line across each bar. @param {Plot} plot @param {number} series */
function ledges(plot, series) {
  const stroke = new Path2D();
  Array.from(plot.data[series] ?? []).forEach((value, n) => {
    const y = plot.valToPos(value ?? 0, "y", true);
    stroke.moveTo(plot.valToPos(n - 0.5, "x", true), y);
    stroke.lineTo(plot.valToPos(n + 0.5, "x", true), y);
  });
  return { stroke };
}

/** @param {Api.CopyAges} copies */
export function ageChart({ ages }) {
  const bars = uPlot.paths.bars?.({ size: [ages.length > 150 ? 1 : 0.75, 40] });
  /** @param {boolean} isLate */
  const column = (isLate) => ages.map((it) => (it.age_s >= it.promise_s === isLate ? it.age_s + 1e-3 : null));
  const late = ages.filter((it) => it.age_s >= it.promise_s).length;
  return chart({
    name: "ages",
    label: `The ages of ${count(ages.length)} copies, of which ${count(late)} are late`,
    names: ages.map((it) => it.flock),
    data: [ages.map((_, n) => n), column(false), column(true), ages.map((it) => it.promise_s)],
    series: [
      line("Fresh", "good", { paths: bars, fill: colour("good", "b0"), width: 0 }),
      line("Late", "warn", { paths: bars, fill: colour("warn", "b0"), width: 0 }),
      line("Promised", "text", { paths: ledges, width: 2 }),
    ],
    unit: span,
    scale: { distr: 3, range: (_, __, max) => [0.5, Math.max(10, max * 1.6)] },
    axis: { splits: (_, __, ___, max) => AGE_TICKS.filter((it) => it <= max), filter: (_, ticks) => ticks },
  });
}

/** @param {Api.PlanDetail} detail */
export function planChart({ plan: { job }, progress }) {
  if (!job.plan) return null;
  const { total, at, by, forecast } = job.plan;
  const [began, done] = [Math.max(seconds(job.created), at ? seconds(at) : 0), total.done + total.skipped];
  const until = Math.max(began + 1, job.ended ? seconds(job.ended) : now_s());
  /** @type {[number, number][]} */
  const steps = progress.map((it) => [Math.min(until, Math.max(began, it.at_s)), it.done]);
  // A far deadline would squeeze the work into a sliver.
  const end = forecast ? seconds(forecast) : until;
  const deadline = by && (!job.ended || seconds(by) - began < 20 * (end - began)) ? seconds(by) : null;
  return chart({
    name: "plan",
    label: `${done} of ${total.flocks} flocks done over time${by ? ", against the deadline" : ""}`,
    data: aligned([
      [[began, 0], ...steps, [until, done]],
      forecast ? [[until, done], [Math.max(until + 1, end), total.flocks - total.failed]] : [],
      deadline ? [[began, 0], [deadline, total.flocks]] : [],
      [[began, total.flocks], [Math.max(until, end, deadline ?? 0), total.flocks]],
    ]),
    series: [
      line("Done", "good", { paths: uPlot.paths.stepped?.({ align: 1 }), fill: colour("good", "22") }),
      line("Forecast", "busy", { dash: DASHED }),
      line("Pace needed", "bad", { dash: [2, 4], width: 1.5 }),
      line("All flocks", "dim", { width: 1 }),
    ],
    unit: (value) => count(Math.round(value)),
    axis: { size: 50, incrs: [1, 2, 5, 10, 20, 25, 50, 100, 200, 250, 500, 1000, 2000, 5000, 10_000] },
    mark: deadline ? { at: deadline, text: `deadline ${clockAt(deadline)}` } : undefined,
  });
}

/** @param {Api.SpaceTrend} trend */
export function spaceChart({ samples, full_in_s }) {
  const [first, last] = [samples[0], samples.at(-1)];
  if (!first || !last || first === last) return null;
  const used = (/** @type {Api.SpaceSample} */ it) => it.capacity_bytes - it.free_bytes;
  const ahead_s = full_in_s ? Math.min(full_in_s, 4 * (last.at_s - first.at_s)) : 0;
  const end = last.at_s + ahead_s;
  return chart({
    name: "space",
    label: `Space in use over time, now ${bytes(used(last))} of ${bytes(last.capacity_bytes)}`,
    data: aligned([
      samples.map((it) => [it.at_s, used(it)]),
      full_in_s ? [[last.at_s, used(last)], [end, used(last) + (last.free_bytes * ahead_s) / full_in_s]] : [],
      [...samples, { ...last, at_s: end }].map((it) => [it.at_s, it.capacity_bytes]),
    ]),
    series: [line("In use", "busy", { fill: colour("busy", "22") }), line("Forecast", "warn", { dash: DASHED }), line("Capacity", "dim", { width: 1 })],
    unit: bytes,
    mark: full_in_s && ahead_s === full_in_s ? { at: end, text: `full at ${clockAt(end)}` } : undefined,
  });
}

/** @param {Api.LinkHistory} history @param {number} last_s */
export function linkChart({ now_s, step_s, steps }, last_s) {
  const byTime = new Map(steps.map((step) => [step.at_s, step]));
  const length = Math.min(400, Math.ceil(last_s / step_s));
  const times = Array.from({ length }, (_, n) => (Math.floor((now_s - RECORDING_S) / step_s) - length + n) * step_s);
  /** @param {(step: Api.LinkStep) => (number | undefined)[]} counts */
  const rates = (counts) => times.map((at) => {
    const step = byTime.get(at);
    return step ? (counts(step).reduce((/** @type {number} */ sum, it) => sum + (it ?? 0), 0) * 8) / step_s : 0;
  });
  return chart({
    name: "link",
    label: "Use of the link over time",
    data: [
      times,
      rates((it) => it.received_bytes),
      rates((it) => it.sent_bytes),
      ...[1, 0].map((kind) => rates((it) => [it.received_bytes[kind], it.sent_bytes[kind]]).map((it) => it || null)),
    ],
    series: [
      line("Received", "busy", { fill: colour("busy", "22") }),
      line("Sent", "good", { fill: colour("good", "22") }),
      line("For boots", "warn", { spanGaps: false, width: 1.5 }),
      line("For waiting guests", "bad", { spanGaps: false, width: 1.5 }),
    ],
    unit: (value) => scaled(value, "bit/s"),
    scale: { range: (_, __, max) => [0, Math.max(1000, max * 1.08)] },
  });
}
