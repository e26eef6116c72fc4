// The jobs on record, and what has arrived of one job's disks.

import { offset, setting, to } from "./address.js";
import { ask, withQuery } from "./client.js";
import { aside, badge, bar, card, controls, figures, flockLink, html, menu, noMatch, nothing, pager, prose, searchBox, shown, table } from "./parts.js";
import { isPlan, mended, planLink, planTitle } from "./plans.js";
import { bytes, capital, clock, span } from "./words.js";

/** A move that has failed still brings the data of a flock that it handed over. @param {Api.JobView} job */
const isOpen = (job) => !job.ended || job.depends_on_source;
/** @param {Api.JobView} job */
const isTransfer = (job) => job.kind === "copy" || job.kind === "move";
/** @param {Api.JobView} job */
const toCome = (job) => (isTransfer(job) && isOpen(job) ? job.bytes_remaining ?? 0 : 0);

/** Of what has to cross, so that it agrees with the bytes left. @param {Api.JobLine} line */
function progress({ job, landed_bytes }) {
  if (typeof landed_bytes !== "number" || (!isOpen(job) && job.state !== "done")) return null;
  const whole = landed_bytes + (job.bytes_remaining ?? 0);
  const share = whole ? landed_bytes / whole : Number(job.state === "done" || job.logical_bytes > 0);
  const text = `${Math.floor(share * 100)}%`;
  return html`<span data-share=${text}>${text}</span>${toCome(job) > 0 && html` <span class="dim">of ${bytes(whole)}</span>`}${
    isOpen(job) && bar([[share, job.stalled ? "warn" : "busy"]], text)}`;
}

/** @param {Api.JobLine} line */
function state({ job, mended_by }) {
  const doing = job.ended ? "" : job.depends_on_source ? "launched, and reads from its source" : job.step;
  const still = job.ended && isOpen(job) ? ". It still reads from its source" : "";
  const text = (job.error ?? doing) + still;
  return [
    badge(job.state, mended_by ? "plain" : undefined), job.stalled && job.state !== "stalled" && badge("stalled"),
    job.ended && html` <time>${clock(job.ended)}</time>`,
    aside((text || mended_by) && [mended_by && mended(mended_by), prose(text)]),
  ];
}

/** @param {Api.JobView} job */
function outage({ pause_ms, downtime_s }) {
  if (typeof pause_ms === "number") return `${Math.round(pause_ms)} ms`;
  return typeof downtime_s === "number" && `${downtime_s.toFixed(1)} s + boot`;
}

/** @param {Api.JobView} job */
export const jobLink = (job) => (isPlan(job) ? planLink(job) : to(`jobs/${job.job}`));

/** @param {Api.JobView} job */
export function jobTitle(job) {
  if (isPlan(job)) return html`<a href=${planLink(job)}>${planTitle(job)}</a>`;
  const route = job.to && html` <span class="dim route">${job.from} → ${job.to}</span>`;
  if (job.kind === "rehearse") return html`<a href=${to("protection")}>Rehearsal</a>${route}`;
  return html`${capital(job.kind)} ${job.host ?? flockLink(job.project, job.flock)}${route}`;
}

/** @param {Api.JobLine[]} lines @param {Api.Overview} site */
export function jobTable(lines, site) {
  const hasCosts = Boolean(site.whole);
  return table(lines, (it) => it.job.job, [
    ["Job", ({ job }) => [jobTitle(job), aside(html`<a class="id" href=${jobLink(job)}>${job.job}</a>`)]],
    ["State", state, "text"],
    hasCosts && ["Arrived", progress],
    hasCosts && ["Left", ({ job }) => toCome(job) && bytes(toCome(job)), "number"],
    hasCosts && ["Time left", ({ job, time_left_s }) => toCome(job) && job.state !== "queued" && (time_left_s ? span(Math.ceil(time_left_s)) : "unknown"), "number"],
    ["Data", ({ job }) => isTransfer(job) && (job.logical_bytes || job.state === "done" ? bytes(job.logical_bytes) : "unknown"), "number"],
    hasCosts && ["Over the link", ({ job }) => isTransfer(job) && bytes(job.link_bytes ?? 0), "number"],
    ["Outage", ({ job }) => outage(job), "number"],
  ]);
}

/** @type {Record<string, string>} */
const CELLS = { "#": "arrived", "+": "begun", ".": "awaited" };

/** @param {Api.DiskMap} disk */
const diskMap = ({ vm, disk, size, cells }) => html`
  <div class="disk" title=${bytes(size)}><span>${vm}/${disk}</span>
    <svg viewBox=${`0 0 ${cells.length} 1`} preserveAspectRatio="none">${[...cells.matchAll(/#+|\++|\.+/g)].map((run) => html`
      <rect class=${CELLS[run[0].charAt(0)]} x=${run.index} width=${run[0].length} height="1" />`)}</svg>
  </div>`;

/** The disks of the first of these jobs that is bringing some here. @param {Api.JobLine[]} lines @param {Api.Overview} site */
export function arrivals(lines, site) {
  const job = lines.map((it) => it.job).find((it) => toCome(it) > 0 && it.offered && it.to === site.site);
  if (!job || !site.whole) return null;
  /** @type {import("./client.js").Feed<Api.JobMap>} */
  const feed = ask(`map ${job.job}`, `/v1/jobs/${job.job}/map`, 3000);
  // A job may have ended, or not have its snapshot yet.
  if (feed.problem?.code === "conflict") return null;
  return card("maps", "Arriving disks", shown(feed, ({ disks }) => html`<div class="disks">${disks.map(diskMap)}</div>`),
    html`<small class="key"><i class="arrived"></i> here <i class="begun"></i> arriving <i class="awaited"></i> at the source</small>`);
}

/** @param {Api.Overview} site @param {string} id */
export function jobView(site, id) {
  /** @type {import("./client.js").Feed<Api.JobLines>} */
  const feed = ask(`job ${id}`, withQuery("/v1/overview/jobs", { search: id }));
  return shown(feed, ({ jobs }) => {
    const own = jobs.filter((it) => it.job.job === id);
    const copy = html`<button id="copy" onClick=${() => navigator.clipboard.writeText(id)}>Copy its id</button>`;
    return own.length ? [card("list", `Job ${id}`, jobTable(own, site), copy), arrivals(own, site)] : nothing(`No job ${id} is on record.`);
  });
}

const STATES = { "": "Every state", "stalled,failed": "Stalled or failed", "running,stalled": "Under way", stalled: "Stalled", failed: "Failed", queued: "Queued", done: "Done", cancelled: "Cancelled", unknown: "Unknown" };

/** @param {Api.Overview} site */
export function jobsView(site) {
  const { totals, whole, time_left_s } = site;
  /** @type {import("./client.js").Feed<Api.JobLines>} */
  const feed = ask("jobs", withQuery("/v1/overview/jobs", { search: setting("search"), state: setting("state"), offset: offset() }));
  const only = (/** @type {string} */ state) => to("jobs", { state });
  return [
    card("totals", "Jobs on record", [figures([
      { name: "under way", value: totals.under_way, tone: "busy", href: only("running,stalled") },
      { name: "queued", value: whole?.silent_sites.length ? "unknown" : totals.queued, href: only("queued") },
      { name: "stalled", value: totals.stalled, tone: "warn", href: only("stalled") },
      { name: "failed", value: totals.failed, tone: "bad", href: only("failed") },
      { name: "done", value: totals.done, href: only("done") },
      { name: "depend on their source", value: totals.depend_on_source },
      whole && { name: "left", value: bytes(totals.bytes_remaining) },
      whole && { name: "time left", value: !totals.bytes_remaining ? "none" : typeof time_left_s === "number" ? span(Math.max(1, Math.ceil(time_left_s))) : "unknown" },
      whole && { name: "arrived", value: bytes(totals.arrived_bytes) },
      whole && { name: "over the link", value: bytes(totals.link_bytes) },
      whole && { name: "saved", value: bytes(totals.saved_bytes) },
    ]), whole && site.plans.some((it) => it.job.plan?.forecast) && aside("The time left is until the plans end.")]),
    card("list", "Most urgent first", shown(feed, ({ jobs, slice }) => [jobs.length ? jobTable(jobs, site) : noMatch("job"), pager(slice)]),
      controls(searchBox("Flock, job or site"), menu("state", STATES))),
  ];
}
