// The report of the last rehearsal of a failover to this site.

import { ask } from "./client.js";
import { aside, badge, card, figures, flockLink, html, nothing, prose, shown, table } from "./parts.js";
import { ago, clock, count, listed, span } from "./words.js";

const ROWS = 10;

/** @param {Api.Rehearsal} report */
const draw = ({ job, from, to, state, error, started, ended, passed, failed, notes, flocks, project, match, check }) => [
  html`<p>${badge(state)} ${from} → ${to}, ${ended ? `ended ${clock(ended)}, ${ago(ended)}` : `begun ${clock(started)}`}</p>`,
  figures([{ name: "passed", value: passed, tone: "good" }, { name: "failed", value: failed, tone: "bad" }]),
  [!failed && error, ...notes].map((text) => text && html`<p>${prose(text)}</p>`),
  table(flocks, (it) => `${it.project}/${it.flock}`, [
    ["Flock", (it) => flockLink(it.project, it.flock)],
    ["Result", (it) => [badge(it.state), aside(listed([it.error, ...it.notes]) && prose(listed([it.error, ...it.notes], ". ")))], "text"],
    ["Snapshot", (it) => it.snapshot],
    ["Its age", (it) => typeof it.age_s === "number" && span(it.age_s), "number"],
    ["Ready after", (it) => typeof it.ready_s === "number" && span(it.ready_s), "number"],
  ]),
  aside(listed([
    `Job ${job}`, project && `only project ${project}`, match && `only ${match}`, check && `checked by ${check}`,
    flocks.length === ROWS && `the ${count(ROWS)} worst flocks are listed`,
  ])),
];

/** @param {Api.Overview} site */
export function rehearsalCard(site) {
  /** @type {import("./client.js").Feed<Api.Rehearsal>} */
  const feed = ask("rehearsal", `/v1/rehearsals/last?limit=${ROWS}`, 5000);
  const isNone = feed.problem?.code === "not_found";
  if (isNone && !site.flocks.copy) return null;
  return card("rehearsal", "The last rehearsal", isNone ? nothing("No failover to this site has been rehearsed.") : shown(feed, draw));
}
