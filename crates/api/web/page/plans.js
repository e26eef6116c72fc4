// Evacuations, failovers, failbacks and lists of moves.

import { offset, setting, to } from "./address.js";
import { planChart } from "./charts.js";
import { ask, withQuery } from "./client.js";
import { aside, badge, bar, card, controls, figures, flockLink, html, menu, noMatch, nothing, pager, prose, searchBox, shown, table } from "./parts.js";
import { rehearsalCard } from "./rehearsal.js";
import { ago, bytes, clock, count, listed, now_s, seconds, span } from "./words.js";

/** @type {Record<string, string>} */
const KINDS = { evacuate: "Evacuation", failover: "Failover", failback: "Failback", plan: "Plan" };

/** @param {Api.JobView} job */
export const isPlan = (job) => job.kind in KINDS;
/** @param {Api.JobView} job */
export const planTitle = (job) => `${KINDS[job.kind] ?? job.kind} ${job.to ? `${job.from} → ${job.to}` : `from ${job.from}`}`;
/** @param {Api.JobView} job */
export const planLink = (job) => to(`plans/${job.job}`);

/** @param {string} by A job's id, or `schedule`. */
export const mended = (by) => html`<span class="mended">Mended since, by ${
  by === "schedule" ? "its schedule" : html`<a href=${to("jobs", { search: by })}>a later run</a>`}.</span> `;

/** @param {Api.PlanTotals} total */
const left = ({ flocks, done, skipped, failed }) => flocks - done - skipped - failed;

/** @param {Api.PlanTotals} total */
const tally = (total) => listed([
  `${count(total.done)} of ${count(total.flocks)} done`, total.skipped && `${count(total.skipped)} skipped`,
  total.failed && `${count(total.failed)} failed`, left(total) && `${count(left(total))} left`,
]);

/** @param {Api.PlanLine} line @param {Api.PlanTotals} total */
const progressBar = ({ running, stalled }, total) => bar([
  [(total.done + total.skipped) / total.flocks, "good"], [total.failed / total.flocks, "bad"],
  [stalled / total.flocks, "warn"], [running / total.flocks, "busy"],
], tally(total));

/** @param {Api.PlanLine} line */
function badges({ job, mended_by }) {
  const isTimed = job.plan?.by && (job.plan.late || job.plan.forecast || job.state === "done");
  return [
    job.state === "failed" && mended_by ? badge("failed, since mended", "plain") : badge(job.state),
    isTimed && (job.plan?.late ? badge("late", "bad") : badge("on time", "good")),
  ];
}

/** @param {Api.PlanFlockLine} line */
const outcome = ({ flock, ended, mended_by }) => [
  badge(flock.state, mended_by ? "plain" : undefined), ended && html` <time>${clock(ended)}</time>`,
  aside((mended_by || flock.error || flock.note) && [mended_by && mended(mended_by), prose(listed([flock.error, flock.note], " "))]),
];

/** @param {Api.PlanFlockLine[]} failures */
function failuresByCause(failures) {
  const groups = Map.groupBy(failures, ({ flock, mended_by }) => [flock.state, flock.error, flock.note, mended_by].join("\n"));
  return [...groups.values()].map((group) => {
    const [first] = group;
    const names = group.map(({ flock }, n) => [n > 0 && ", ", flockLink(flock.project, flock.flock)]);
    return first && html`<li class=${first.mended_by ? "plain" : first.flock.state === "stalled" ? "warn" : "bad"}><div>${names} ${outcome(first)}</div></li>`;
  });
}

/** @param {Api.PlanLine} line @param {boolean} isBrief It stands in for the plan's own view. */
export function planCard(line, isBrief) {
  const { job, site, is_unheard, stalled, failures, left_out } = line;
  if (!job.plan) return null;
  const { total, by, forecast, late, project, match, unlisted } = job.plan;
  const more = total.failed + stalled - failures.length;
  return card(`plan-${job.job}`, html`${planTitle(job)} ${badges(line)}`, html`
    ${is_unheard && html`<p class="notice">Site ${site} runs this plan and does not answer. This is what it said last.</p>`}
    <div class=${is_unheard ? "stale" : undefined}>
      <p class="tally">${tally(total)}</p>
      ${progressBar(line, total)}
      ${figures([
        !job.ended && { name: "under way", value: line.running },
        stalled && { name: "stalled", value: stalled, tone: "warn" },
        !job.ended && job.kind !== "failover" && typeof job.bytes_remaining === "number" && { name: "left to bring", value: bytes(job.bytes_remaining) },
        !job.ended && { name: "time left", value: forecast ? span(Math.max(1, Math.ceil(seconds(forecast) - now_s()))) : "unknown" },
        forecast ? { name: "forecast", value: clock(forecast), tone: late && "bad" } : null,
        by ? { name: "deadline", value: clock(by) } : null,
        job.ended ? { name: "its job took", value: span(seconds(job.ended) - seconds(job.plan.at ?? job.created)) } : null,
        typeof total.downtime_s_max === "number" && { name: job.kind === "failover" ? "longest outage, from the command" : "longest outage", value: span(total.downtime_s_max) },
        typeof total.work_lost_s_max === "number" && { name: "of work lost, at most", value: span(total.work_lost_s_max) },
        total.link_bytes && { name: "crossed", value: bytes(total.link_bytes) },
      ])}
      ${job.error && !failures.length && html`<p>${prose(job.error)}</p>`}
      ${unlisted && html`<p>Site ${job.from} has not listed its flocks, or not since a restore, so those with no copy here are not counted.</p>`}
      ${isBrief && failures.length > 0 && html`<ul class="needs">
        ${failuresByCause(failures)}
        ${more > 0 && html`<li class="plain"><a href=${planLink(job)}>${count(more)} more</a></li>`}
      </ul>`}
      ${aside(listed([
        `Job ${job.job} of ${site}`, job.state === "queued" ? job.step : `begun ${clock(job.created)}`,
        job.ended && `ended ${clock(job.ended)} (${ago(job.ended)})`, project && `only project ${project}`, match && `only ${match}`,
        left_out && `${count(left_out)} left out`,
      ]))}
    </div>`, isBrief && html`<a href=${planLink(job)}>Its flocks and chart</a>`);
}

const STATES = { "": "Every state", "failed,cancelled,unknown": "Failed", stalled: "Stalled", running: "Running", queued: "Queued", "done,skipped": "Done" };

/** @param {string} id */
export function planView(id) {
  /** @type {import("./client.js").Feed<Api.PlanDetail>} */
  const feed = ask(`plan ${id}`, withQuery(`/v1/overview/plans/${id}`, { search: setting("search"), state: setting("state"), offset: offset() }));
  return shown(feed, (detail) => {
    const { plan, flocks, slice } = detail;
    const [isFailover, leftOut] = [plan.job.kind === "failover", plan.job.plan?.left_out ?? []];
    return [
      planCard(plan, false),
      card("progress", "Progress", planChart(detail)),
      card("list", "Its flocks", [
        flocks.length ? table(flocks, ({ flock }) => `${flock.project}/${flock.flock}`, [
          ["Flock", ({ flock }) => flockLink(flock.project, flock.flock)],
          ["State", outcome, "text"],
          ["Priority", ({ flock }) => flock.priority !== "normal" && flock.priority],
          ["Outage", ({ flock }) => typeof flock.downtime_s === "number" && span(flock.downtime_s), "number"],
          isFailover && ["Work lost", ({ flock }) => typeof flock.work_lost_s === "number" && span(flock.work_lost_s), "number"],
          !isFailover && ["Crossed", ({ flock }) => flock.link_bytes && bytes(flock.link_bytes), "number"],
        ]) : noMatch("flock"),
        pager(slice),
      ], controls(searchBox("Flock or cause"), menu("state", STATES))),
      leftOut.length > 0 && card("left-out", `Left out${plan.left_out > leftOut.length ? `: the first of ${count(plan.left_out)}` : ""}`,
        table(leftOut, (it) => `${it.project}/${it.flock}`, [["Flock", (it) => flockLink(it.project, it.flock)], ["Why", (it) => prose(it.reason), "text"]])),
    ];
  });
}

/** @param {Api.Overview} site */
export function plansView(site) {
  /** @type {import("./client.js").Feed<Api.PlanLines>} */
  const feed = ask("plans", withQuery("/v1/overview/plans", { offset: offset() }));
  return [
    site.plans.map((plan) => planCard(plan, true)),
    card("list", "The latest plans", shown(feed, ({ plans, slice }) => [
      plans.length ? table(plans, (it) => it.job.job, [
        ["Plan", ({ job }) => html`<a href=${planLink(job)}>${planTitle(job)}</a>`],
        ["State", badges],
        ["Flocks", (it) => it.job.plan && [tally(it.job.plan.total), progressBar(it, it.job.plan.total)], "text"],
        ["Begun", ({ job }) => clock(job.created), "number"],
        ["Ended", ({ job }) => job.ended && clock(job.ended), "number"],
      ]) : nothing("No evacuation, failover, failback or plan is on record."),
      pager(slice),
    ])),
    rehearsalCard(site),
  ];
}
