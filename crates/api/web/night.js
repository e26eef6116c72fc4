// Draws one site's night from its API. Text from the API is only ever added as text.
"use strict";

const CLASSES = ["demand", "boot", "bulk"];
const STALE_MS = 10000;
const SVG_TAGS = new Set(["svg", "rect", "line", "text", "title"]);
const CELL_CLASSES = { "#": "arrived", "+": "begun", ".": "awaited" };

function make(tag, attributes, ...children) {
  const space = SVG_TAGS.has(tag) ? "2000/svg" : "1999/xhtml";
  const element = document.createElementNS(`http://www.w3.org/${space}`, tag);
  for (const [name, value] of Object.entries(attributes)) element.setAttribute(name, value);
  element.append(...children);
  return element;
}

const rangeMenu = /** @type {HTMLSelectElement} */ (document.getElementById("range"));
const searchBox = /** @type {HTMLInputElement} */ (document.getElementById("search"));
const stateMenu = /** @type {HTMLSelectElement} */ (document.getElementById("filter"));
const sum = (numbers) => numbers.reduce((a, b) => a + b, 0);
const clock = (seconds) => new Date(seconds * 1000).toTimeString().slice(0, 5);
const bytes = (count) => scaled(count, "B");
const span = (seconds) => seconds < 90 ? `${Math.ceil(seconds)} s`
  : seconds < 5400 ? `${Math.round(seconds / 60)} min` : `${(seconds / 3600).toFixed(1)} h`;

const fill = (id, children) => update(document.getElementById(id), make("div", {}, ...children));
const keyOf = (node) => node.dataset?.job ?? node.nodeName;

// Gives `shown` the children of `wanted`. What is unchanged stays in place, and so stays selected.
function update(shown, wanted) {
  const selection = getSelection();
  const spares = Map.groupBy(shown.childNodes, keyOf);
  const nodes = [...wanted.childNodes].map((node) => {
    const old = spares.get(keyOf(node))?.shift();
    if (!old || old.isEqualNode(node)) return old ?? node;
    if (old.nodeType === Node.TEXT_NODE) return Object.assign(old, { data: node.data });
    for (const name of old.getAttributeNames()) if (!node.hasAttribute(name)) old.removeAttribute(name);
    for (const { name, value } of node.attributes) old.setAttribute(name, value);
    update(old, node);
    return old;
  });
  for (const spare of [...spares.values()].flat()) spare.remove();
  // Moving a node drops its selection, so the others move around that one.
  const fixed = Math.max(0, nodes.findIndex((node) => node.contains(selection?.anchorNode ?? null)));
  if (nodes.length && nodes[fixed].parentNode !== shown) shown.prepend(nodes[fixed]);
  for (let n = fixed - 1; n >= 0; n--) if (nodes[n + 1].previousSibling !== nodes[n]) nodes[n + 1].before(nodes[n]);
  for (let n = fixed + 1; n < nodes.length; n++) if (nodes[n - 1].nextSibling !== nodes[n]) nodes[n - 1].after(nodes[n]);
}

function scaled(count, unit) {
  const power = Math.max(0, Math.min(5, Math.floor(Math.log10(count) / 3)));
  return `${Number((count / 1000 ** power).toPrecision(3))} ${["", ..."kMGTP"][power]}${unit}`;
}

// Ages go by the site's clock, since the browser's may be wrong.
let siteAhead_ms = 0;
const siteNow = () => Date.now() + siteAhead_ms;

async function get(path) {
  const response = await fetch(location.origin + path, { signal: AbortSignal.timeout(30000) });
  siteAhead_ms = Date.parse(response.headers.get("Date") ?? "") - Date.now() || 0;
  const body = await response.json();
  if (!response.ok) throw Object.assign(new Error(body.error), { code: body.code });
  return body;
}

function drawState(state) {
  document.title = `${document.getElementById("site")?.textContent}: ${state.replace("_", " ")} · Flockshift`;
  fill("state", [make("b", { class: state === "unknown" ? "at_risk" : state }, state.replace("_", " "))]);
}

function drawProblems({ problems, silent_sites }) {
  const age = (since) => `since ${clock(since / 1000)}, ${span(Math.max(1, (siteNow() - since) / 1000))}`;
  fill("problems", [
    ...problems.map(({ text, since }) => make("li", {}, text, make("small", {}, age(Date.parse(since))))),
    ...silent_sites.map((site) => make("li", {}, `Site ${site} does not say what it has queued for this one`)),
  ]);
}

function drawNodes({ site, state, nodes }) {
  fill("site", [site]);
  drawState(state);
  fill("nodes", nodes.map((node) => {
    const notes = [node.catching_up && "catching up", node.full && "full", node.state !== "active" && node.state];
    const note = node.up ? notes.filter(Boolean).join(", ") : "down";
    const kind = node.up ? (note ? "busy" : "up") : "down";
    const space = node.capacity_bytes ? `${bytes(node.stored_bytes)}, ${bytes(node.free_bytes)} free` : "";
    return make("div", { class: kind, "data-node": node.name },
      make("b", {}, node.name), ` ${note || "up"}`,
      make("div", { class: "dim" }, node.roles.join(" ")), make("div", { class: "dim" }, space));
  }));
}

// The night starts after the last six hours of silence.
function nightStart({ now_s, steps }) {
  const first = steps.findLast((step, n) => n === 0 || step.at_s - steps[n - 1].at_s > 6 * 3600);
  return Math.min(first?.at_s ?? now_s, now_s - 120);
}

function drawLink(history) {
  const { now_s, step_s, steps } = history;
  const [left, top, height] = [76, 8, 180];
  const width = Math.max(100, Number(document.getElementById("link")?.clientWidth) - left - 20);
  const range = Number(rangeMenu.value);
  const start = Math.floor((range ? now_s - range : nightStart(history)) / step_s) * step_s;
  const bar_s = step_s * Math.ceil((now_s - start) / step_s / (width / 4));
  const bars = Array.from({ length: Math.floor((now_s - start) / bar_s) + 1 }, () => [[0, 0, 0], [0, 0, 0]]);
  for (const step of steps) {
    const bar = bars[Math.floor((step.at_s - start) / bar_s)];
    [step.received_bytes, step.sent_bytes].forEach((counts, way) =>
      counts.forEach((count, kind) => bar && (bar[way][kind] += count)));
  }
  const peaks = [0, 1].map((way) => Math.max(...bars.map((bar) => sum(bar[way]))));
  const room = peaks.map((peak) => Math.max(peak, sum(peaks) / 10, 1));
  const scale = height / sum(room);
  const zero = top + room[0] * scale;
  const rate = (count) => scaled(count * 8 / bar_s, "bit/s");
  const shapes = [];

  for (const count of [1, 0.5, 0].map((part) => room[0] * part).concat(-room[1])) {
    const y = zero - count * scale;
    const fits = count === 0 || (sum(peaks) > 0 && Math.abs(y - zero) > 14);
    shapes.push(make("line", { x1: left, x2: left + width, y1: y, y2: y }));
    if (fits) shapes.push(make("text", { x: left - 6, y: y + 4, "text-anchor": "end" }, rate(Math.abs(count))));
  }
  const [length_s, barWidth] = [bars.length * bar_s, width / bars.length];
  const tick_s = [60, 300, 900, 3600, 3 * 3600].find((seconds) => length_s / seconds <= width / 60) ?? 8 * 3600;
  for (let at = Math.ceil(start / tick_s) * tick_s; at <= start + length_s; at += tick_s) {
    const x = left + (at - start) / length_s * width;
    shapes.push(make("text", { x, y: top + height + 17, "text-anchor": "middle" }, clock(at)));
  }
  bars.forEach((bar, n) => bar.forEach((counts, way) => counts.forEach((count, kind) => {
    if (!count) return;
    const below = sum(counts.slice(0, kind));
    const y = zero + (way ? below : -below - count) * scale;
    const box = { x: left + n * barWidth, y, width: barWidth * 0.92, height: count * scale };
    const label = `${clock(start + n * bar_s)} ${CLASSES[kind]} ${way ? "sent" : "received"}: ${rate(count)}`;
    shapes.push(make("rect", { class: CLASSES[kind], ...box }, make("title", {}, label)));
  })));
  fill("link", shapes);
  fill("classes", CLASSES.flatMap((name, kind) => {
    const total = sum(bars.map((bar) => bar[0][kind] + bar[1][kind]));
    return [make("i", { class: name }), ` ${name} ${bytes(total)}`];
  }));
}

// By job. The bytes left count what disks share only once, so they overstate how much of each is here.
let mappedShares = new Map();

// A move that has failed still brings the data of a flock that it handed over.
const isOpen = (job) => !job.ended || job.depends_on_source;
const isUnderWay = (job) => isOpen(job) && job.state !== "queued";
const isTransfer = (job) => job.kind === "copy" || job.kind === "move";
const isStalled = (job) => job.state === "stalled" || job.stalled;

function arrived(job) {
  const share = mappedShares.get(job.job);
  if (!job.bytes_remaining || share === undefined) return job.arrived_bytes;
  return Math.min(job.logical_bytes - job.bytes_remaining, job.logical_bytes * share);
}
const saved = (job, here = arrived(job)) => Math.max(0, here - job.link_bytes);

const toCome = (job) => (isOpen(job) ? job.bytes_remaining : 0);

// The last minute's sightings of each unfinished job and of all together, as [seconds, bytes settled].
let sightings = new Map();
const ALL_JOBS = "";
function sight(jobs, totals) {
  const now = performance.now() / 1000;
  const moving = jobs.filter((job) => isTransfer(job) && isUnderWay(job) && !isStalled(job));
  const settled = moving.map((job) => [job.job, job.logical_bytes - job.bytes_remaining]);
  if (totals.bytes_remaining && totals.under_way > totals.stalled) settled.push([ALL_JOBS, totals.settled_bytes]);
  const recent = (id) => (sightings.get(id) ?? []).filter(([at]) => now - at < 60);
  sightings = new Map(settled.map(([id, count]) => [id, [...recent(id), [now, count]]]));
}

// Bytes a second, or 0 until some have been seen to move. This leaves out the wait for the link, the steps
// in which a new round or an expired job lowered the count, and the largest gain, since bytes are settled
// at once when the destination turns out to hold them.
function pace(id) {
  const seen = sightings.get(id) ?? [];
  const steps = seen.slice(1).map(([at, count], n) => ({ seconds: at - seen[n][0], gain: count - seen[n][1] }));
  const begun = steps.slice(steps.findIndex((step) => step.gain > 0)).filter((step) => step.gain >= 0);
  const steady = begun.sort((a, b) => b.gain - a.gain).slice(1);
  return steady.length < 2 ? 0 : sum(steady.map((step) => step.gain)) / sum(steady.map((step) => step.seconds));
}
const timeLeft = (count, perSecond) => (!count ? "" : perSecond ? span(count / perSecond) : "unknown");

let isAnySilent = false;
// The site's sums of all jobs, and of those that it had too many of to list.
let sums, unlisted;
function drawTotals(jobs) {
  // The site's sums go without the maps, which are costly.
  const byMaps = (figure) => sum(jobs.map((job) => figure(job, arrived(job)) - figure(job, job.arrived_bytes)));
  const totals = {
    "done": sums.done,
    "under way": sums.under_way,
    "queued": isAnySilent ? "unknown" : sums.queued,
    "stalled": sums.stalled,
    "failed": sums.failed,
    "depend on their source": sums.depend_on_source,
    "left": bytes(sums.bytes_remaining),
    "time left": timeLeft(sums.bytes_remaining, pace(ALL_JOBS)) || "none",
    "arrived": bytes(sums.arrived_bytes + byMaps((_, here) => here)),
    "over the link": bytes(sums.link_bytes),
    "saved": bytes(sums.saved_bytes + byMaps(saved)),
    ...(unlisted.jobs ? { "not listed; search for them": unlisted.jobs } : {}),
  };
  fill("totals", Object.entries(totals).map(([name, value]) => make("div", { class: "dim", "data-total": name },
    make("b", { class: name === "failed" && value ? "failed" : "total" }, value), name)));
}

function outage({ pause_ms, downtime_s }) {
  if (typeof pause_ms === "number") return `${Math.round(pause_ms)} ms`;
  return downtime_s === null ? "" : `${downtime_s.toFixed(1)} s + boot`;
}

let shownJobs = [];
function drawJobs() {
  const words = searchBox.value.toLowerCase().split(" ");
  fill("jobs", shownJobs.map((job) => {
    const share = job.logical_bytes ? arrived(job) / job.logical_bytes : Number(job.state === "done");
    const live = job.depends_on_source ? "launched, reads from its source" : job.step;
    const still = job.ended && isOpen(job) ? `. It still reads from its source${job.stalled ? ", and is stalled" : ""}` : "";
    const detail = (job.error ?? (job.ended ? clock(Date.parse(job.ended) / 1000) : live)) + still;
    const route = `${job.kind} ${job.from}${job.to ? ` → ${job.to}` : ""}`;
    // A plan's moves and copies have rows of their own.
    const ofTransfer = (shown) => (isTransfer(job) ? shown : "");
    const figures = {
      "Data": ofTransfer(job.logical_bytes || job.state === "done" ? bytes(job.logical_bytes) : "unknown"),
      "Left": toCome(job) ? bytes(toCome(job)) : "",
      "Time left": ofTransfer(timeLeft(toCome(job), pace(job.job))),
      "Over the link": ofTransfer(bytes(job.link_bytes)),
      "Saved": ofTransfer(bytes(saved(job))),
      "Outage": outage(job),
    };
    const text = `${job.from}:${job.flock} ${job.to ?? ""}:${job.flock} ${job.project}/${job.flock} ${job.job} ${route} ${job.state}`.toLowerCase();
    const states = isStalled(job) ? [job.state, "stalled"] : [job.state];
    const matches = words.every((word) => text.includes(word)) && (!stateMenu.value || states.some((state) => stateMenu.value.includes(state)));
    return make("tr", { "data-job": job.job, ...(matches ? {} : { hidden: "" }) },
      make("td", {}, make("b", {}, flockName(job)), make("button", { title: "Copy the job's id" }, job.job)),
      make("td", { class: "dim" }, route),
      make("td", {}, make("span", { class: job.state }, job.state), make("small", {}, detail)),
      make("td", { class: "number" }, ...(isTransfer(job) ? [`${Math.floor(share * 100)}% `, make("progress", { value: share })] : [])),
      ...Object.entries(figures).map(([name, text]) => make("td", { class: "number", "data-name": name }, ...(text ? [text] : []))));
  }));
}

async function copyId({ target }) {
  if (!(target instanceof HTMLButtonElement)) return;
  await navigator.clipboard.writeText(target.innerText);
  target.className = "copied";
}

const flockName = (job) => (job.project === "default" ? job.flock : `${job.project}/${job.flock}`);

function diskMap({ vm, disk, size, cells }) {
  const runs = [...cells.matchAll(/#+|\++|\.+/g)].map((run) =>
    make("rect", { class: CELL_CLASSES[run[0][0]], x: run.index, width: run[0].length, height: 1 }));
  return make("div", { class: "disk", title: `${vm}/${disk}, ${bytes(size)}` },
    make("span", {}, `${vm}/${disk}`),
    make("svg", { viewBox: `0 0 ${cells.length} 1`, preserveAspectRatio: "none" }, ...runs));
}

// One job at a time, since each map costs the site some look-ups.
async function drawMaps(jobs) {
  const drawn = [];
  for (const job of jobs) {
    // A job may end, or not have its snapshot yet.
    const { share, disks } = await get(`/v1/jobs/${job.job}/map`).catch((error) => {
      if (error.code !== "conflict") throw error;
      return {};
    });
    if (typeof share === "number") mappedShares.set(job.job, share);
    if (!disks?.length) continue;
    drawn.push(make("h3", {}, flockName(job)), make("div", { class: "disks" }, ...disks.map(diskMap)));
  }
  mappedShares = new Map(shownJobs.map(({ job }) => [job, mappedShares.get(job)]));
  fill("maps", drawn.length ? drawn : [make("span", { class: "dim" }, "Nothing is arriving at this site.")]);
}

const failures = new Map();
let answered;

// What was last heard says nothing of a site that no longer answers.
function drawStaleness() {
  const isLate = answered && performance.now() - answered.at_ms > STALE_MS;
  const isStale = Boolean(isLate) || failures.has(refreshSite);
  if (isStale) drawState("unknown");
  document.body.classList.toggle("stale", isStale);
  const last = isStale && answered ? [`the last answer came at ${answered.time}`] : [];
  const causes = [...new Set(failures.values()), ...last];
  fill("offline", causes.length ? [`Not up to date: ${causes.join("; ")}.`] : []);
}
setInterval(drawStaleness, 1000);

// Runs `work` again and again. While it fails, the page says that what it shows is old.
async function repeat(pause_ms, work) {
  await work().then(() => failures.delete(work), (error) => failures.set(work, error.message));
  drawStaleness();
  setTimeout(() => repeat(pause_ms, work), pause_ms);
}

function drawFigures() {
  drawTotals(shownJobs);
  drawJobs();
}

// Apart from the site's state, which must not wait for many jobs' maps.
let arrivingJobs;
const refreshMaps = () => drawMaps(arrivingJobs).then(drawFigures);

async function refreshSite() {
  const wanted = new URLSearchParams({ search: searchBox.value, state: stateMenu.value.split(" ").join(",") });
  const night = await get(unlisted?.jobs ? `/v1/night?${wanted}` : "/v1/night");
  const { status } = night;
  answered = { at_ms: performance.now(), time: new Date(siteNow()).toTimeString().slice(0, 8) };
  const urgency = (job) => ["stalled", "failed", "unknown", "running", "queued", "done", "cancelled"].indexOf(job.state);
  const jobs = night.jobs.reverse().sort((a, b) => urgency(a) - urgency(b));
  sight(shownJobs = jobs, sums = night.totals);
  unlisted = night.unlisted;
  isAnySilent = night.silent_sites.length > 0;
  drawProblems(night);
  drawNodes(status);
  drawFigures();
  if (!arrivingJobs) setTimeout(() => repeat(3000, refreshMaps));
  arrivingJobs = jobs.filter((job) => isTransfer(job) && job.offered && isUnderWay(job));
}
searchBox.addEventListener("input", drawJobs);
stateMenu.addEventListener("change", drawJobs);
document.getElementById("jobs")?.addEventListener("click", copyId);
repeat(3000, refreshSite);

const refreshLink = async () => drawLink(await get("/v1/link/history"));
rangeMenu.addEventListener("change", refreshLink);
addEventListener("resize", refreshLink);
repeat(10000, refreshLink);
