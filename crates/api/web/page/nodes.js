// The site's nodes, with those that need a look first.

import { offset, setting, to } from "./address.js";
import { ask, withQuery } from "./client.js";
import { aside, badge, bar, card, controls, figures, html, menu, noMatch, pager, searchBox, shown, table } from "./parts.js";
import { bytes, count, counted, listed } from "./words.js";

/** @param {Api.NodeHealth} node */
function state(node) {
  const notes = [node.unreached && "unreached", node.catching_up && "catching up", node.full && "full", node.state !== "active" && node.state];
  const work = listed([
    node.repair_chunks && `${counted(node.repair_chunks, "chunk")} to repair`, node.lost_chunks && `${counted(node.lost_chunks, "chunk")} lost`,
    node.moving_partitions && `${counted(node.moving_partitions, "partition")} moving`, node.last_error,
  ]);
  return [badge(node.up ? "up" : "down"), notes.map((note) => note && badge(note, "warn")), aside(work)];
}

/** @param {Api.NodeHealth} node */
function space({ capacity_bytes, free_bytes }) {
  const share = 1 - free_bytes / capacity_bytes;
  const text = `${Math.round(share * 100)}%`;
  return capacity_bytes > 0 && [`${text} of ${bytes(capacity_bytes)}`, bar([[share, share > 0.85 ? "warn" : "busy"]], text)];
}

export function nodesView() {
  /** @type {import("./client.js").Feed<Api.NodeRows>} */
  const feed = ask("nodes", withQuery("/v1/overview/nodes", { search: setting("search"), troubled: Boolean(setting("troubled")), offset: offset() }));
  return shown(feed, ({ nodes, slice, roles }) => [
    card("counts", "Nodes that are up", figures(Object.entries(roles).map(([role, { total, down, troubled }]) => ({
      name: role,
      value: `${count(total - down)} of ${count(total)}`,
      tone: down ? "bad" : troubled ? "warn" : "good",
      href: to("nodes", { search: role }),
    })))),
    card("list", "Troubled first", [
      nodes.length ? table(nodes, (it) => it.name, [
        ["Node", (it) => it.name],
        ["State", state],
        ["Roles", (it) => listed([...it.roles, it.votes && "votes"])],
        ["Rack", (it) => it.rack],
        ["Full", space],
        ["Stored", (it) => it.capacity_bytes && bytes(it.stored_bytes), "number"],
        ["VMs", (it) => it.vms && html`<a href=${to("flocks", { host: it.name })}>${count(it.vms)}</a>`, "number"],
      ]) : noMatch("node"),
      pager(slice),
    ], controls(searchBox("Node, rack or role"), menu("troubled", { "": "Every node", yes: "Down or troubled" }))),
  ]);
}
