// The list of flocks, and one flock with its VMs, schedule, snapshots and jobs.

import { changed, offset, setting, to } from "./address.js";
import { ask, withQuery } from "./client.js";
import { arrivals, jobTable } from "./jobs.js";
import { aside, badge, bar, card, controls, figures, flockLink, html, menu, noMatch, nothing, pager, prose, searchBox, shown, table } from "./parts.js";
import { ago, bytes, clock, count, counted, flockName, listed, spaced, span } from "./words.js";

/** @param {Api.FlockRow} flock */
export const safetyOf = ({ safety, troubles }) => [
  safety === "waived" ? badge("no copy, by choice") : badge(safety), troubles.filter((it) => it !== "stalled").map((it) => badge(it)),
];

/** @param {Api.FlockRow} flock */
export const copyAge = ({ age_s, promise_s }) => typeof age_s === "number"
  && [span(age_s), promise_s && bar([[age_s / promise_s, age_s < promise_s ? "good" : "warn"]], `${span(age_s)} of ${span(promise_s)}`)];

/** @param {{ state: Api.FlockState, depends_on_source: boolean }} flock @param {string[]} troubles */
const stateOf = ({ state, depends_on_source }, troubles) => [
  badge(state, state === "running" ? "good" : undefined), depends_on_source && badge("arriving"), troubles.includes("stalled") && badge("stalled"),
];

const STATES = { "": "Every state", running: "Running", stopped: "Stopped", unknown: "On a lost host", copy: "Copies" };

/** @param {Api.Overview} site */
export function flocksView({ flocks: counts }) {
  const host = setting("host");
  /** @type {import("./client.js").Feed<Api.FlockRows>} */
  const feed = ask("flocks", withQuery("/v1/overview/flocks", { search: setting("search"), state: setting("state"), host, offset: offset() }));
  const only = (/** @type {Api.FlockState} */ state) => to("flocks", { state });
  return [
    card("counts", "Flocks", figures([
      { name: "running", value: counts.running, tone: "good", href: only("running") },
      { name: "stopped", value: counts.stopped, href: only("stopped") },
      { name: "on a lost host", value: counts.unknown, tone: "bad", href: only("unknown") },
      { name: "copies", value: counts.copy, href: only("copy") },
      { name: "VMs live here", value: counts.vms },
      { name: "in their newest snapshots", value: bytes(counts.logical_bytes) },
    ])),
    card("list", host ? html`With VMs on ${host} <a href=${changed({ host: "", offset: 0 })}>(show all)</a>` : "By name", shown(feed, ({ flocks, slice }) => [
      flocks.length ? table(flocks, (it) => `${it.project}/${it.name}`, [
        ["Flock", (it) => flockLink(it.project, it.name)],
        ["State", (it) => stateOf(it, it.troubles)],
        ["Home", (it) => it.home],
        ["Protection", safetyOf],
        ["Copy's age", copyAge],
        ["VMs", (it) => count(it.vm_count), "number"],
        ["Snapshots", (it) => count(it.snapshot_count), "number"],
        ["Data", (it) => bytes(it.logical_bytes), "number"],
      ]) : noMatch("flock"),
      pager(slice),
    ]), controls(searchBox("Flock, project or VM"), menu("state", STATES))),
  ];
}

/** @param {Api.Protection | null | undefined} protection */
function schedule(protection) {
  if (!protection) return nothing("It has no schedule.");
  const { site, is_local, is_inherited, every_s, keep, snapshot, error } = protection;
  const rules = Object.entries(keep).filter(([, value]) => value)
    .map(([rule, value]) => (rule.endsWith("_s") ? `all ${spaced(rule.slice(0, -2))} ${span(Number(value))}` : `${spaced(rule)} ${value}`));
  return html`
    <p id="schedule">A snapshot every ${span(every_s)}, ${is_local ? "kept only at its home" : `copied to ${site}`}${is_inherited && ", by its project's schedule"}.
      ${rules.length > 0 && ` It keeps: ${rules.join(", ")}.`}${snapshot && ` The newest complete one there is ${snapshot}.`}</p>
    ${error && html`<p class="notice">${prose(error)}</p>`}`;
}

/** @param {Api.Overview} site @param {Api.FlockDetail} detail */
const vmCard = (site, { flock, vms }) => card("vms", counted(vms.total, "VM"), [
  table(flock.vms, (it) => it.name, [
    ["VM", (it) => it.name],
    ["State", (it) => [it.state && badge(it.state, it.state === "running" ? "good" : undefined), it.ready === false && badge("not ready", "warn"), aside(it.error)]],
    ["Host", (it) => it.host && (site.whole ? html`<a href=${to("nodes", { search: it.host })}>${it.host}</a>` : it.host)],
    ["Disks", (it) => it.disks.map((disk) => `${disk.name} ${bytes(disk.size)}`).join(", "), "text"],
  ]),
  pager(vms, "vms"),
]);

/** @param {Api.FlockDetail} detail */
const snapshotCard = ({ flock, snapshots }) => card("snapshots", counted(snapshots.total + flock.arriving.length, "snapshot"), [
  snapshots.total + flock.arriving.length > 0 && table([...flock.arriving, ...flock.snapshots], (it) => it.name, [
    ["Snapshot", (it) => [
      `${it.name} `, flock.arriving.includes(it) && badge("arriving"), it.unfrozen && badge("unfrozen"), Boolean(it.missing_bytes) && badge("has holes", "bad"),
      aside(it.locked_until && `locked until ${clock(it.locked_until)}`),
    ]],
    ["Taken", (it) => html`<time title=${ago(it.created)}>${clock(it.created)}</time>`, "number"],
    ["Data", (it) => bytes(it.logical_bytes), "number"],
  ]),
  pager(snapshots, "snapshots"),
]);

/** @param {Api.Overview} site @param {string} project @param {string} name */
export function flockView(site, project, name) {
  const path = `${project}/${name}`;
  /** @type {import("./client.js").Feed<Api.FlockDetail>} */
  const feed = ask(`flock ${path}`, withQuery(`/v1/overview/flocks/${name}`, { project, vm_offset: offset("vms"), snapshot_offset: offset("snapshots") }));
  /** @type {import("./client.js").Feed<Api.JobLines>} */
  const jobs = ask(`jobs ${path}`, withQuery("/v1/overview/jobs", { flock: path, offset: offset() }));
  return shown(feed, (detail) => {
    const { flock, row } = detail;
    const age_s = flock.protection?.age_s ?? row?.age_s;
    return html`
      ${card("flock", html`${flockName(project, name)} ${stateOf(flock, row?.troubles ?? [])}${row && safetyOf(row)}`, [
        figures([
          { name: "home", value: flock.home },
          { name: "priority", value: flock.priority ?? "normal" },
          row && { name: "in its newest snapshot", value: bytes(row.logical_bytes) },
          typeof age_s === "number" && { name: "copy's age", value: span(age_s), tone: row?.safety === "late" && "warn" },
          row?.promise_s && { name: "promised", value: span(row.promise_s) },
        ]),
        schedule(flock.protection),
        aside(listed([flock.deleted_at_home && "It has been deleted at its home.", flock.missing_bytes && `${bytes(flock.missing_bytes)} never arrived, and read as errors.`], " ")),
      ])}
      ${arrivals(jobs.data?.jobs ?? [], site)}
      <div class="columns" key="parts">${vmCard(site, detail)}${snapshotCard(detail)}</div>
      ${card("list", "Its jobs", shown(jobs, ({ jobs, slice }) => [jobs.length ? jobTable(jobs, site) : nothing("No job of it is on record."), pager(slice)]))}`;
  });
}
