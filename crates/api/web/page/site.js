// The first view: are we safe, what is happening, and what needs me?

import { setting, to } from "./address.js";
import { linkChart, spaceChart } from "./charts.js";
import { ask } from "./client.js";
import { jobLink, jobTable, jobTitle } from "./jobs.js";
import { aside, badge, bar, card, figures, html, menu, nothing, prose, shown } from "./parts.js";
import { planCard, planLink, planTitle } from "./plans.js";
import { failoverVerdict, standingBy } from "./protection.js";
import { ago, bytes, capital, clock, count, counted, listed, span } from "./words.js";

/** @typedef {import("./parts.js").Tone} Tone */
/** @typedef {import("./parts.js").Content} Content */
/** @typedef {{ tone: Tone, text: Content, when?: string, href?: string }} Need */

const FORECAST_WARNING_S = 7 * 86_400;
/** A shorter history shows one import, and no trend. */
const FORECAST_BASIS_S = 3600;

/** The view that lists what a problem of this kind is about. @param {string} kind */
function placeOf(kind) {
  if (/^(late copies|outrunning|failing schedules|unprotected|first copies|unready|unfrozen)$/.test(kind)) return to("protection");
  if (/^(stalled jobs|VMs wait)$/.test(kind)) return to("jobs", { state: "stalled" });
  if (kind === "lost host") return to("flocks", { state: "unknown" });
  return /^(down|full|catching up|up, but)/.test(kind) ? to("nodes") : undefined;
}

/** @param {Api.FlockCounts} flocks @returns {Need[]} */
function projectNeeds(flocks) {
  /** @type {[number, string, string][]} */
  const all = [
    [flocks.unknown, "with VMs on a host that is down", to("flocks", { state: "unknown" })],
    [flocks.stalled, "with reads or writes that wait", to("flocks")],
    [flocks.no_copy, "with no complete copy yet", to("protection", { safety: "no_copy" })],
    [flocks.late, "with a late copy", to("protection", { safety: "late" })],
    [flocks.failing, "with a failing schedule", to("protection")],
  ];
  return all.filter(([amount]) => amount).map(([amount, text, href]) => ({ tone: "warn", text: `${counted(amount, "flock")} ${text}`, href }));
}

/** @param {Api.WholeSite} whole @returns {Need[]} */
function siteNeeds({ problems, state, space, space_warning, silent_sites }) {
  /** @type {Need[]} */
  const all = problems.map(({ text, kind, since }, n) => ({
    tone: state === "at_risk" && n === 0 ? "bad" : "warn",
    text: prose(text),
    when: `since ${clock(since)}, ${ago(since)}`,
    href: placeOf(kind),
  }));
  if (space_warning) all.push({ tone: "warn", text: prose(capital(space_warning)), href: to("nodes") });
  else if (space.full_in_s && space.full_in_s < FORECAST_WARNING_S && space.basis_s >= FORECAST_BASIS_S) {
    all.push({ tone: "warn", text: `At its present pace the site is full in ${span(space.full_in_s)}` });
  }
  const unnamed = silent_sites.filter((site) => !problems.some((it) => it.kind === "cut off" && it.text.startsWith(`site ${site} `)));
  return all.concat(unnamed.map((site) => ({ tone: "warn", text: `Site ${site} does not say what it has queued for this one` })));
}

/** What someone should look at. `total` also counts those that the site did not list. @param {Api.Overview} site */
export function needs(site) {
  const { whole, plans, failed_jobs } = site;
  /** @type {Need[]} */
  const all = [];
  for (const { job, mended_by } of plans) {
    const failed = job.plan?.total.failed;
    const text = job.state === "failed" ? !mended_by && (failed ? `${counted(failed, "flock")} failed` : "it failed")
      : !job.ended && listed([failed && `${counted(failed, "flock")} failed`, job.plan?.late && "it is forecast to miss its deadline"], ", and ");
    if (text) all.push({ tone: "bad", text: `${planTitle(job)}: ${text}`, when: job.ended ? `${clock(job.ended)}, ${ago(job.ended)}` : undefined, href: planLink(job) });
  }
  all.push(...(whole ? siteNeeds(whole) : projectNeeds(site.flocks)));
  for (const { job } of failed_jobs) {
    const text = html`${jobTitle(job)} failed: ${prose(job.error ?? "")}`;
    all.push({ tone: "bad", text, when: job.ended ? `${clock(job.ended)}, ${ago(job.ended)}` : undefined, href: jobLink(job) });
  }
  const moreProblems = whole ? whole.problem_count - whole.problems.length : 0;
  const moreJobs = site.failed_job_count - failed_jobs.length;
  const total = all.length + moreProblems + moreJobs;
  if (moreProblems) all.push({ tone: "warn", text: prose(`${counted(moreProblems, "more problem")}, which \`status ${site.site}\` lists`) });
  if (moreJobs) all.push({ tone: "bad", text: `${counted(moreJobs, "more job")} failed`, href: to("jobs", { state: "failed" }) });
  return { all, total };
}

/** @param {string} id @param {string} question @param {Tone} tone @param {string} verdict @param {Content[]} lines */
const answer = (id, question, tone, verdict, lines) => html`
  <section class="card answer ${tone}" id=${id}>
    <h2>${question}</h2><p>${verdict}</p>
    <ul>${lines.map((line) => Boolean(line) && html`<li>${line}</li>`)}</ul>
  </section>`;

/** @param {Api.Overview} site */
function safety(site) {
  const { whole, flocks, oldest } = site;
  const scheduled = flocks.fresh + flocks.late + flocks.no_copy;
  const failovers = standingBy(site);
  const unready = failovers.find((it) => !it.ready);
  /** @type {[unknown, Tone, string][]} */
  const verdicts = [
    [whole?.state === "at_risk", "bad", "No: data is at risk"],
    [flocks.no_copy, "bad", `No: ${counted(flocks.no_copy, "flock has", "flocks have")} no copy`],
    [flocks.late, "warn", `No: ${counted(flocks.late, "copy is", "copies are")} late`],
    [unready, "warn", `Not ready to take over from ${unready?.from}`],
    [flocks.no_standby, "warn", `${counted(flocks.no_standby, "flock has", "flocks have")} no standby`],
    [flocks.arriving, "warn", `${counted(flocks.arriving, "flock still needs", "flocks still need")} another site`],
    [whole && whole.state !== "ok", "warn", "The site is degraded"],
    [whole && !whole.failovers, "plain", "Checking…"],
  ];
  const [, tone, verdict] = verdicts.find(([holds]) => holds) ?? [true, "good", "Yes"];
  const oldest_s = oldest[0]?.age_s;
  return answer("safe", "Are we safe?", tone, verdict, [
    html`<a href=${to("protection")}>${scheduled ? `${count(flocks.fresh)} of ${counted(scheduled, "copy", "copies")} fresh` : "No flock has a standby"}</a>${
      typeof oldest_s === "number" && `, the oldest ${span(oldest_s)}`}`,
    ...failovers.map(failoverVerdict),
    whole && html`<a href=${to("nodes")}>${count(whole.nodes.total - whole.nodes.down)} of ${counted(whole.nodes.total, "node")} up</a>, ${
      whole.repair_chunks ? `${counted(whole.repair_chunks, "chunk")} to repair` : `${counted(whole.copies, "copy", "copies")} of the data`}`,
  ]);
}

/** @param {Api.Overview} site */
function activity({ totals, flocks, plans, time_left_s, whole }) {
  const plan = plans.find((it) => !it.job.ended);
  const verdict = plan ? planTitle(plan.job) : totals.stalled ? `${counted(totals.stalled, "job")} stalled`
    : totals.under_way ? `${counted(totals.under_way, "job")} under way`
    : totals.queued ? `${counted(totals.queued, "job")} queued` : whole?.rebalancing ? "Rebalancing" : "No job is under way";
  return answer("happening", "What is happening?", totals.stalled ? "warn" : plan || totals.under_way ? "busy" : "plain", verdict, [
    html`<a href=${to("flocks")}>${listed([
      `${counted(flocks.running, "flock")} running`, flocks.stopped && `${count(flocks.stopped)} stopped`,
      flocks.unknown && `${count(flocks.unknown)} unknown`, flocks.copy && counted(flocks.copy, "copy", "copies"),
    ])}</a>`,
    totals.under_way + totals.queued > 0 && html`<a href=${to("jobs")}>${listed([
      `${counted(totals.under_way, "job")} under way`, totals.stalled && `${count(totals.stalled)} of them stalled`, totals.queued && `${count(totals.queued)} queued`,
    ])}</a>`,
    // A plan's card has its own figures, which leave out the other jobs.
    !plan && totals.bytes_remaining > 0 && listed([`${bytes(totals.bytes_remaining)} left to bring`, time_left_s && `about ${span(Math.ceil(time_left_s))}`]),
  ]);
}

/** @param {Api.Overview} site @param {Api.WholeSite} whole */
function space({ flocks }, { space: trend, space_warning, copies }) {
  const now = trend.samples.at(-1);
  if (!now?.capacity_bytes) return card("space", "Space", nothing("No storage node answers."));
  const share = 1 - now.free_bytes / now.capacity_bytes;
  const once = now.stored_bytes / Math.max(1, copies);
  const saved = Math.max(0, flocks.history_bytes - once);
  return card("space", "Space", [
    figures([
      { name: "full", value: `${Math.round(share * 100)}%`, tone: space_warning ? "warn" : "plain" },
      { name: "free", value: bytes(now.free_bytes) },
      { name: "stored", value: bytes(now.stored_bytes) },
      { name: "in snapshots", value: bytes(flocks.history_bytes) },
      { name: "saved", value: bytes(saved), tone: saved > 0 && "good" },
    ]),
    spaceChart(trend) ?? bar([[share, space_warning ? "warn" : "busy"]], "Space in use"),
    aside(listed([
      saved > 0 && `Deduplication and compression keep ${bytes(flocks.history_bytes)} of snapshots in ${bytes(once)}, of which the site stores ${counted(copies, "copy", "copies")}.`,
      trend.full_in_s ? `The forecast goes by the last ${span(trend.basis_s)}.` : "The site is not filling, or it is too soon to tell.",
    ], " ")),
  ], trend.full_in_s ? badge(`full in ${span(trend.full_in_s)}`, trend.full_in_s < FORECAST_WARNING_S ? "warn" : "plain") : null);
}

/** @param {Api.WholeSite} whole */
function link({ paired_sites, round_trip_ms }) {
  const ranges = { "": "15 minutes", hour: "1 hour", night: "12 hours", day: "24 hours" };
  const last_s = { hour: 3600, night: 43_200, day: 86_400 }[setting("range")] ?? 900;
  /** @type {import("./client.js").Feed<Api.LinkHistory>} */
  const feed = ask(`link ${last_s}`, `/v1/link/history?last_s=${last_s}&step_s=${last_s / 180}`, 10_000);
  return card("link", `Link to ${paired_sites.join(", ")}`, shown(feed, (history) => {
    const sum = (/** @type {"received_bytes" | "sent_bytes"} */ way) => history.steps.flatMap((it) => it[way]).reduce((a, b) => a + b, 0);
    return [
      figures([
        { name: "received", value: bytes(sum("received_bytes")) },
        { name: "sent", value: bytes(sum("sent_bytes")) },
        { name: "round trip", value: typeof round_trip_ms === "number" ? `${Math.round(round_trip_ms)} ms` : "unknown" },
      ]),
      linkChart(history, last_s),
    ];
  }), menu("range", ranges));
}

/** @param {Api.Overview} site */
export function siteView(site) {
  const [{ whole, plans, open_jobs }, { all, total }] = [site, needs(site)];
  const isPressing = (/** @type {Api.PlanLine} */ it) => !it.job.ended || (it.job.state === "failed" && !it.mended_by);
  const worst = all.some((it) => it.tone === "bad") ? "bad" : "warn";
  return html`
    ${plans.filter(isPressing).map((plan) => planCard(plan, true))}
    <div class="columns three" key="answers">
      ${safety(site)}${activity(site)}
      ${answer("needed", "What needs me?", total ? worst : "good", total ? counted(total, "thing") : "Nothing", [
        ...plans.filter((it) => isPressing(it) && (it.job.ended || it.job.plan?.late || it.job.plan?.total.failed)).map(({ job }) => html`
          <a href=${planLink(job)}>${planTitle(job)}</a>`),
        whole?.problem_count ? `${counted(whole.problem_count, "problem")} in status` : null,
        site.failed_job_count > 0 && html`<a href=${to("jobs", { state: "failed" })}>${counted(site.failed_job_count, "failed job")} not yet mended</a>`,
        whole?.space_warning && "Space is running out",
        !total && "No problem stands, and no failure is unmended",
      ])}
    </div>
    ${total > 0 && card("problems", "To look at", html`<ul class="needs">${all.map(({ tone, text, when, href }) => html`
      <li class=${tone}><div>${text}${aside(when)}</div>${href && html`<a href=${href}>Show</a>`}</li>`)}</ul>`)}
    ${plans.filter((plan) => !isPressing(plan)).map((plan) => planCard(plan, true))}
    ${whole && html`<div class="columns" key="charts">${space(site, whole)}${whole.paired_sites.length > 0 && link(whole)}</div>`}
    ${open_jobs.length > 0 && card("open", "Under way", jobTable(open_jobs, site), html`<a href=${to("jobs")}>All jobs</a>`)}`;
}
