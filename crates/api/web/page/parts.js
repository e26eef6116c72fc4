// What the views are built from. Preact adds every value as text, so no name or message can become markup.

import htm from "../vendor/htm.mjs";
import { h } from "../vendor/preact.mjs";
import { changed, narrow, setting, to } from "./address.js";
import { isStale } from "./client.js";
import { count, flockName, spaced } from "./words.js";

/** @typedef {import("preact").ComponentChildren} Content */
/** @typedef {"good" | "warn" | "bad" | "busy" | "plain"} Tone */

export const html = htm.bind(h);

/** @type {Record<string, Tone>} */
const TONES = {
  ok: "good", done: "good", fresh: "good", up: "good", serving: "good",
  running: "busy", starting: "busy", checking: "busy", arriving: "busy",
  degraded: "warn", stalled: "warn", unknown: "warn", late: "warn", no_standby: "warn", outrunning: "warn", unfrozen: "warn",
  at_risk: "bad", failed: "bad", down: "bad", no_copy: "bad", failing: "bad", unready: "bad",
};

/** @param {string} state */
export const badge = (state, tone = TONES[state] ?? "plain") => html`<span class="badge ${tone}">${spaced(state)}</span>`;

/** A message of the site's, in which commands stand between backticks. @param {string} text */
export const prose = (text) => text.split("`").map((part, n) => (n % 2 ? html`<code>${part}</code>` : part));

/** @param {Content} content */
export const aside = (content) => (content ? html`<small>${content}</small>` : null);

/** @param {Content} content */
export const nothing = (content) => html`<p class="nothing">${content}</p>`;

/** @param {string} project @param {string} flock */
export const flockLink = (project, flock) => html`<a href=${to(`flocks/${project}/${flock}`)}>${flockName(project, flock)}</a>`;

/** @param {string} id @param {Content} title @param {Content} content @param {Content} [corner] */
export const card = (id, title, content, corner) => html`
  <section class="card" id=${id} key=${id}><header><h2>${title}</h2>${corner}</header>${content}</section>`;

/** @typedef {{ name: string, value: string | number, tone?: Tone | false | 0, href?: string }} Figure */

/** A zero is never coloured. @param {(Figure | false | 0 | null | undefined)[]} all */
export const figures = (all) => html`<div class="figures">${all.map((it) => Boolean(it) && it && html`
  <${it.href ? "a" : "div"} href=${it.href} data-total=${it.name}><b class=${(it.value !== 0 && it.tone) || "plain"}>${
    typeof it.value === "number" ? count(it.value) : it.value}</b>${it.name}<//>`)}</div>`;

/** @param {[share: number, tone: Tone][]} parts @param {string} label */
export const bar = (parts, label) => html`<div class="bar" role="img" aria-label=${label}>${
  parts.map(([share, tone]) => share > 0 && html`<i class=${tone} style=${{ width: `${Math.min(100, share * 100)}%` }}></i>`)}</div>`;

/**
 * A column with nothing in it is left out. On a phone each row is a block, whose cells carry their columns' names.
 * @template Row
 * @param {Row[]} rows
 * @param {(row: Row) => string} key
 * @param {([name: string, cell: (row: Row) => Content, kind?: "number" | "text"] | false)[]} wanted
 */
export function table(rows, key, wanted) {
  const columns = wanted.filter((column) => column !== false).filter(([, cell]) => rows.some(cell));
  return html`<table>
    <thead><tr>${columns.map(([name, , kind]) => html`<th class=${kind}>${name}</th>`)}</tr></thead>
    <tbody>${rows.map((row) => html`<tr key=${key(row)} data-row=${key(row)}>${
      columns.map(([name, cell, kind]) => html`<td class=${kind} data-name=${name}>${cell(row) || null}</td>`)}</tr>`)}</tbody>
  </table>`;
}

/** @param {Api.Slice} slice */
export function pager({ offset, limit, total }, name = "offset") {
  /** @param {string} text @param {number} at */
  const step = (text, at) => (at <= -limit || at >= total ? html`<span>${text}</span>`
    : html`<a href=${changed({ [name]: Math.max(0, at) })}>${text}</a>`);
  return total > limit && html`<nav class="pager" aria-label="Pages">
    ${step("Previous", offset - limit)}
    <b>${count(offset + 1)}–${count(Math.min(total, offset + limit))} of ${count(total)}</b>
    ${step("Next", offset + limit)}
  </nav>`;
}

/** @param {string} name */
const narrowing = (name) => (/** @type {{ currentTarget: { value: string } }} */ event) => narrow(name, event.currentTarget.value);

/** @param {string} hint */
export const searchBox = (hint) => html`
  <input id="search" type="search" placeholder=${hint} aria-label=${hint} value=${setting("search")} onInput=${narrowing("search")} />`;

/** @param {string} name @param {Record<string, string>} choices Their texts, by their values. */
export const menu = (name, choices) => html`
  <select name=${name} aria-label=${name} value=${setting(name)} onChange=${narrowing(name)}>
    ${Object.entries(choices).sort(([a], [b]) => Number(Boolean(a)) - Number(Boolean(b))).map(([value, text]) => html`<option value=${value}>${text}</option>`)}
  </select>`;

/** @param {Content[]} all */
export const controls = (...all) => html`<div class="controls">${all}</div>`;

/** For an empty list. @param {string} noun */
export function noMatch(noun) {
  const isNarrowed = ["search", "state", "safety", "host", "troubled"].some(setting);
  return nothing(!isNarrowed ? `There is no ${noun}.` : `No ${noun} matches${setting("search") && ` “${setting("search")}”`}.`);
}

/**
 * Draws a feed's answer, or says why there is none.
 * @template T @param {import("./client.js").Feed<T>} feed @param {(data: T) => Content} draw
 */
export function shown(feed, draw) {
  const isGone = feed.problem?.code === "not_found";
  return html`
    ${feed.problem && html`<p class="nothing problem">${prose(feed.problem.error)}</p>`}
    ${feed.data === undefined || isGone ? !feed.problem && html`<p class="nothing loading">Loading…</p>`
      : html`<div class="feed ${isStale(feed) ? "stale" : ""}">${draw(feed.data)}</div>`}`;
}
