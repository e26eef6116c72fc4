// The frame around the views: the site's state, the way to each view, and how fresh the figures are.

import { render } from "../vendor/preact.mjs";
import { parts, to } from "./address.js";
import { ask, isStale, keepDrawing, refusal } from "./client.js";
import { flocksView, flockView } from "./flocks.js";
import { jobsView, jobView } from "./jobs.js";
import { nodesView } from "./nodes.js";
import { badge, html, nothing, prose } from "./parts.js";
import { plansView, planView } from "./plans.js";
import { protectionView } from "./protection.js";
import { needs, siteView } from "./site.js";
import { clockAt, count, now_s, setNow, spaced, span } from "./words.js";

/** The node renews its figures every few seconds. Older ones mean that it cannot. */
const GATHERED_S_MAX = 20;

/** @param {Api.Overview} site */
function view(site) {
  const [name, first, second] = parts();
  switch (name) {
    case "": return siteView(site);
    case "protection": return protectionView(site);
    case "plans": return first ? planView(first) : plansView(site);
    case "flocks": return first && second ? flockView(site, first, second) : flocksView(site);
    case "jobs": return first ? jobView(site, first) : jobsView(site);
    case "nodes": return nodesView();
    default: return nothing(html`There is no such view. Go to <a href="#/">the first</a>.`);
  }
}

/** @param {Api.Overview} site */
function tabs(site) {
  const all = { "": site.whole ? "Site" : "Project", protection: "Protection", plans: "Plans", flocks: "Flocks", jobs: "Jobs", ...(site.whole && { nodes: "Nodes" }) };
  return html`<nav id="views" aria-label="Views">${Object.entries(all).map(([path, text]) => html`
    <a href=${to(path)} aria-current=${parts()[0] === path ? "page" : undefined}>${text}</a>`)}</nav>`;
}

/** Why the figures cannot be trusted, if so. @param {import("./client.js").Feed<Api.Overview>} feed */
function warning(feed) {
  const [refused, site] = [refusal(), feed.data];
  if (refused) {
    return html`<b>Signed out.</b> ${prose(refused.error)}. <button onClick=${() => location.reload()}>Sign in again</button>`;
  }
  if (!isStale(feed) && (!site || site.age_s < GATHERED_S_MAX)) return null;
  const cause = feed.problem ? prose(feed.problem.error) : isStale(feed) ? "the node has gone quiet" : "the node is slow to gather its figures";
  if (!site) return html`<b>No figures yet:</b> ${cause}.`;
  const age_s = site.age_s + (performance.now() - feed.answered_ms) / 1000;
  const others = site.other_urls.slice(0, 3).map((url) => html` <a href=${`${url}/${location.hash}`}>${new URL(url).host}</a>`);
  return html`<b>Not up to date:</b> ${cause}. These figures are ${site.node}'s, from ${clockAt(now_s() - site.age_s)}, ${span(Math.ceil(age_s))} ago.
    ${others.length > 0 && html` Try${others}`}`;
}

/** @param {Api.Overview} site @param {boolean} isOld */
function state(site, isOld) {
  if (isOld) return { word: "unknown", badges: badge("unknown", "bad") };
  const [word, waiting] = [site.whole?.state, needs(site).total];
  const call = waiting > 0 && html`<a class="badge warn" href="#/">${count(waiting)} to look at</a>`;
  // `status` can be ok beside a full disk or a failed plan, which must not look green.
  return {
    word: word && word !== "ok" ? spaced(word) : waiting ? `${waiting} to look at` : "ok",
    badges: [word ? badge(word, word === "ok" && waiting ? "plain" : undefined) : !waiting && badge("ok"), call],
  };
}

/** A browser drops the selection when its row moves, as it may while someone copies an id. @param {() => void} change */
function keepingSelection(change) {
  const selection = getSelection();
  if (!selection || selection.isCollapsed) return change();
  const { anchorNode, anchorOffset, focusNode, focusOffset } = selection;
  const text = selection.toString();
  change();
  const fits = (/** @type {Node} */ node, /** @type {number} */ at) => node.isConnected && at <= (node.nodeValue ?? node.childNodes).length;
  if (selection.toString() !== text && anchorNode && focusNode && fits(anchorNode, anchorOffset) && fits(focusNode, focusOffset)) {
    selection.setBaseAndExtent(anchorNode, anchorOffset, focusNode, focusOffset);
  }
}

function draw() {
  /** @type {import("./client.js").Feed<Api.Overview>} */
  const feed = ask("site", "/v1/overview");
  const site = feed.data;
  if (site) setNow(site.now);
  const alarm = warning(feed);
  const name = site && (site.project ? `${site.project} at ${site.site}` : site.site);
  const verdict = site && state(site, Boolean(alarm));
  document.title = verdict ? `${name}: ${verdict.word} · Flockshift` : "Flockshift";
  keepingSelection(() => render(html`
    <header id="top">
      <div>
        <h1><small>Flockshift</small> ${name}</h1>
        <span id="state">${verdict?.badges}</span>
        ${site && tabs(site)}
      </div>
      <p id="offline" role="alert">${alarm}</p>
    </header>
    <main class=${alarm ? "stale" : undefined}>
      ${feed.isUnvouched && html`<p class="notice">Too few storage nodes vouch for this site's records, so they may be out of date.</p>`}
      ${site ? view(site) : !alarm && html`<p class="nothing loading">Loading…</p>`}
    </main>`, document.body));
}

let place = "";
addEventListener("hashchange", () => {
  if (place !== parts().join("/")) scrollTo(0, 0);
  place = parts().join("/");
});
place = parts().join("/");
keepDrawing(draw);
