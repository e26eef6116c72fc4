// How old the copies are, and whether a failover would work now.

import { offset, setting, to } from "./address.js";
import { ageChart } from "./charts.js";
import { ask, withQuery } from "./client.js";
import { copyAge, safetyOf } from "./flocks.js";
import { aside, badge, card, controls, figures, flockLink, html, menu, noMatch, nothing, pager, prose, searchBox, shown, table } from "./parts.js";
import { rehearsalCard } from "./rehearsal.js";
import { ago, count, counted, span } from "./words.js";

/** The dry runs from the paired sites that have flocks. @param {Api.Overview} site */
export const standingBy = (site) => site.whole?.failovers?.filter((it) => it.flocks > 0 || it.ready === null) ?? [];

/** @param {Api.FailoverOutlook} outlook */
export function failoverVerdict({ from, ready, flocks, would_fail }) {
  if (ready === null) return `A failover from ${from} could not be checked`;
  if (ready) return `A failover from ${from} would work now`;
  return would_fail ? `A failover from ${from} is not ready for ${count(would_fail)} of ${counted(flocks, "flock")}` : `A failover from ${from} is not ready`;
}

/** Joins the problems that differ only in the flock that they begin with. @param {string[]} problems */
function byCause(problems) {
  const split = problems.map((text) => ({ flock: text.match(/^\S+\/\S+(?=: )/)?.[0] ?? "", text }));
  const groups = Map.groupBy(split, ({ flock, text }) => text.slice(flock.length));
  return [...groups].map(([cause, group]) => group.map((it) => it.flock).join(", ") + cause);
}

/** @param {Api.Overview} site @param {Api.FailoverOutlook} outlook */
function failoverCard(site, outlook) {
  const { from, ready, flocks, would_fail, age_s_max, problems, problem_count, checked } = outlook;
  const command = `site failover ${from} ${site.site} --dry-run`;
  return card(`failover-${from}`, html`${badge(ready ? "ready" : "not ready", ready ? "good" : "bad")} ${failoverVerdict(outlook)}`, [
    ready !== null && figures([
      { name: "ready", value: flocks - would_fail, tone: "good" },
      { name: "not ready", value: would_fail, tone: "bad" },
      typeof age_s_max === "number" && { name: "oldest copy, when checked", value: span(age_s_max) },
    ]),
    problems.length > 0 && html`<ul class="needs">${byCause(problems).map((text) => html`<li class="bad"><div>${prose(text)}</div></li>`)}</ul>`,
    !ready && site.flocks.late > 0 && html`<p>A flock whose copy is late counts as not ready, but a failover still takes it.</p>`,
    aside(prose(`By \`${command}\`, ${ago(checked)}.${problem_count > problems.length ? ` It lists ${count(problem_count - problems.length)} more.` : ""}`)),
  ]);
}

const SAFETIES = { "": "Every flock", late: "Late", no_copy: "No copy yet", no_standby: "No standby", fresh: "Fresh", waived: "No copy, by choice", unscheduled: "Unscheduled copies" };

/** @param {Api.Overview} site */
export function protectionView(site) {
  const { flocks, oldest: [oldest] } = site;
  /** @type {import("./client.js").Feed<Api.CopyAges>} */
  const ages = ask("ages", "/v1/overview/ages");
  /** @type {import("./client.js").Feed<Api.FlockRows>} */
  const rows = ask("risks", withQuery("/v1/overview/flocks", { by_risk: true, search: setting("search"), safety: setting("safety"), offset: offset() }));
  const only = (/** @type {Api.Safety} */ safety) => to("protection", { safety });
  return html`
    ${site.whole && !site.whole.failovers && card("checking", "Would a failover work now?", html`<p class="nothing loading">Checking…</p>`)}
    ${standingBy(site).map((outlook) => failoverCard(site, outlook))}
    ${card("ages", "Copies' ages, against their promises", [
      figures([
        { name: "fresh", value: flocks.fresh, tone: "good", href: only("fresh") },
        { name: "late", value: flocks.late, tone: "warn", href: only("late") },
        { name: "no copy yet", value: flocks.no_copy, tone: "bad", href: only("no_copy") },
        { name: "no standby", value: flocks.no_standby, tone: "warn", href: only("no_standby") },
        flocks.waived && { name: "no copy, by choice", value: flocks.waived, href: only("waived") },
        oldest && { name: `oldest (${oldest.name})`, value: span(oldest.age_s ?? 0), href: to(`flocks/${oldest.project}/${oldest.name}`) },
      ]),
      shown(ages, (copies) => (copies.ages.length
        ? [ageChart(copies), aside(`One bar for ${copies.stride > 1 ? `the latest of every ${copies.stride} flocks` : "each flock"}. A copy is promised within two intervals, or one and 10 s if that is longer.`)]
        : nothing("No schedule has made a copy."))),
    ])}
    ${rehearsalCard(site)}
    ${card("list", "Least protected first", shown(rows, ({ flocks, slice }) => [
      flocks.length ? table(flocks, (it) => `${it.project}/${it.name}`, [
        ["Flock", (it) => flockLink(it.project, it.name)],
        ["Protection", safetyOf],
        ["Route", (it) => (it.standby ? `${it.home} → ${it.standby}` : it.home)],
        ["Priority", (it) => it.priority !== "normal" && it.priority],
        ["Copy's age", copyAge],
        ["Promised", (it) => it.promise_s && span(it.promise_s), "number"],
      ]) : noMatch("flock"),
      pager(slice),
    ]), controls(searchBox("Flock, project or VM"), menu("safety", SAFETIES)))}`;
}
