// Keeps the answers that the shown view asks for up to date.

const TIMEOUT_MS = 30_000;
const STALE_MS = 10_000;
/** A browser that was asleep gets this long to catch up before its figures count as stale. */
const GRACE_MS = 3000;

/**
 * @template T
 * @typedef {object} Feed
 * @property {string} path
 * @property {T} [data] The last answer, which may be for the path before.
 * @property {Api.Problem} [problem] Why the last call failed.
 * @property {boolean} [isUnvouched] The site says that its records may be out of date.
 * @property {number} answered_ms
 * @property {number} every_ms
 * @property {number} due_ms
 * @property {{ began_ms: number, abort: AbortController }} [call]
 * @property {boolean} isWanted
 */

/** @type {Map<string, Feed<unknown>>} */
const feeds = new Map();
let redraw = () => {};

/** @param {string} path @param {Record<string, string | number | boolean | null | undefined>} query */
export function withQuery(path, query) {
  const given = Object.entries(query).flatMap(([name, value]) => (value ? [[name, String(value)]] : []));
  return given.length ? `${path}?${new URLSearchParams(given)}` : path;
}

/**
 * What a view calls as it is drawn. A slot keeps its last answer while its path changes, as in a search.
 * @template T @param {string} slot @param {string} path @returns {Feed<T>}
 */
export function ask(slot, path, every_ms = 2000) {
  const feed = feeds.get(slot) ?? { path, every_ms, answered_ms: performance.now(), due_ms: 0, isWanted: true };
  feeds.set(slot, feed);
  if (feed.path !== path) {
    feed.call?.abort.abort();
    Object.assign(feed, { path, call: undefined, due_ms: 0 });
  }
  feed.isWanted = true;
  return /** @type {Feed<T>} */ (feed);
}

/** @param {Feed<unknown>} feed */
export function isStale({ problem, call, answered_ms }) {
  const now = performance.now();
  return Boolean(problem || (call && now - call.began_ms > GRACE_MS && now - answered_ms > STALE_MS));
}

/** Asking again would only make the browser ask for a password again and again. */
export const refusal = () => [...feeds.values()].find((feed) => feed.problem?.code === "unauthorized")?.problem;

/** @param {Feed<unknown>} feed */
async function renew(feed) {
  const call = (feed.call = { began_ms: performance.now(), abort: new AbortController() });
  /** @type {Partial<Feed<unknown>>} */
  let news;
  try {
    const signal = AbortSignal.any([call.abort.signal, AbortSignal.timeout(TIMEOUT_MS)]);
    // The page's own address may hold a password, which `fetch` refuses.
    const response = await fetch(location.origin + feed.path, { signal });
    const body = await response.json();
    const isUnvouched = response.headers.has("flockshift-stale");
    news = response.ok ? { data: body, problem: undefined, isUnvouched, answered_ms: performance.now() } : { problem: body };
  } catch {
    news = { problem: { code: "unavailable", error: "the node does not answer" } };
  }
  if (feed.call !== call) return;
  Object.assign(feed, news, { call: undefined, due_ms: performance.now() + feed.every_ms });
  redraw();
}

/** Draws now, whenever an answer comes, and twice a second. @param {() => void} draw */
export function keepDrawing(draw) {
  redraw = () => {
    feeds.forEach((feed) => (feed.isWanted = false));
    draw();
    for (const [slot, feed] of feeds) {
      if (!feed.isWanted && feed.problem?.code !== "unauthorized") feeds.delete(slot);
      else if (!feed.call && feed.due_ms <= performance.now() && !refusal()) renew(feed);
    }
  };
  addEventListener("hashchange", redraw);
  setInterval(redraw, 500);
  redraw();
}
