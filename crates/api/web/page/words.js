// Figures as text. Times go by the site's clock, since the browser's may be wrong.

let now_ms = 0;

/** @param {string} time */
export const setNow = (time) => void (now_ms = Date.parse(time));
export const now_s = () => now_ms / 1000;
/** @param {string} time */
export const seconds = (time) => Date.parse(time) / 1000;

/** @param {number} amount @param {string} unit */
export function scaled(amount, unit) {
  const rounded = Number(amount.toPrecision(3));
  const power = Math.max(0, Math.min(5, Math.floor(Math.log10(rounded) / 3)));
  return `${Number((rounded / 1000 ** power).toPrecision(3))} ${["", ..."kMGTP"][power]}${unit}`;
}

/** @param {number} amount */
export const bytes = (amount) => scaled(amount, "B");

/** @param {number} amount */
export const count = (amount) => amount.toLocaleString("en");

/** @param {number} amount @param {string} one */
export const counted = (amount, one, many = `${one}s`) => `${count(amount)} ${amount === 1 ? one : many}`;

/** @param {number} length_s */
export function span(length_s) {
  if (length_s < 10) return `${Number(Math.max(0, length_s).toFixed(1))} s`;
  if (length_s < 120) return `${Math.round(length_s)} s`;
  if (length_s < 7200) return `${Math.round(length_s / 60)} min`;
  return length_s < 172_800 ? `${Number((length_s / 3600).toFixed(1))} h` : `${Math.round(length_s / 86_400)} days`;
}

/** With its date, unless that is today. @param {number} at_s */
export function clockAt(at_s) {
  const date = new Date(at_s * 1000);
  const time = date.toTimeString().slice(0, 8);
  if (date.toDateString() === new Date(now_ms).toDateString()) return time;
  return `${date.toLocaleDateString("en", { year: "numeric", month: "short", day: "numeric" })} ${time.slice(0, 5)}`;
}

/** @param {string} time */
export const clock = (time) => clockAt(seconds(time));

/** @param {string} time */
export const ago = (time) => `${span(Math.max(1, Math.round(now_s() - seconds(time))))} ago`;

/** @param {string} word */
export const spaced = (word) => word.replaceAll("_", " ");

/** @param {string} text */
export const capital = (text) => text.charAt(0).toUpperCase() + text.slice(1);

/** Joins those that are there. @param {(string | false | 0 | null | undefined)[]} items */
export const listed = (items, between = ", ") => items.filter(Boolean).join(between);

/** @param {string} project @param {string} flock */
export const flockName = (project, flock) => (project === "default" ? flock : `${project}/${flock}`);
