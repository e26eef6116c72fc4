// The view, its search and its place in a list are all in the address, so they survive a reload.

import { withQuery } from "./client.js";

function current() {
  const [path = "", ...query] = location.hash.replace(/^#\/?/, "").split("?");
  return { path, query: new URLSearchParams(query.join("?")) };
}

/** Such as `["flocks", "acme", "shop"]`. Names and ids hold nothing that needs escaping. */
export const parts = () => current().path.split("/").map((part) => part.replace(/[^\w.-]|^\.+$/g, ""));

/** @param {string} name */
export const setting = (name) => current().query.get(name) ?? "";

/** @param {string} name */
export const offset = (name = "offset") => (/^\d{1,9}$/.test(setting(name)) ? Number(setting(name)) : 0);

/** @param {string} path @param {Record<string, string | number>} query */
export const to = (path, query = {}) => withQuery(`#/${path}`, query);

/** The present address with some settings changed. @param {Record<string, string | number>} changes */
export function changed(changes) {
  const { path, query } = current();
  return to(path, { ...Object.fromEntries(query), ...changes });
}

/** Narrows a list, and goes back to its start. @param {string} name @param {string} value */
export const narrow = (name, value) => location.replace(changed({ [name]: value, offset: 0 }));
