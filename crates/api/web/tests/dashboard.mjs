// Has Prometheus run each query of packaging/grafana.json over a real site's metrics.
import assert from "node:assert/strict";
import { execFileSync } from "node:child_process";
import fs from "node:fs";

/** @typedef {{ panels: { targets?: { expr: string }[] }[] }} Dashboard */

/** @param {import("./harness.mjs").Lab} lab @param {string} site */
export function checkDashboard(lab, site) {
  const { urls, token } = lab.access(site);
  const trust = ["--noproxy", "*", "--cacert", `${lab.dir}/lab/${site}-ca.pem`];
  const metrics = execFileSync("curl", ["-sSf", ...trust, "-H", `Authorization: Bearer ${token}`, `${urls[0]}/metrics`], { encoding: "utf8" });
  const text = fs.readFileSync(new URL("../../../../packaging/grafana.json", import.meta.url), "utf8");
  for (const [name] of text.matchAll(/flockshift_\w+/g)) assert.ok(metrics.includes(`# TYPE ${name} `), `there is no metric ${name}`);

  // Two link nodes are scraped, with the labels that the manual gives.
  const input_series = ["a", "b"].flatMap((instance) => [...metrics.matchAll(/^(\w+)(?:\{(.*)\})? (\S+)$/gm)].map(([, name, labels, value]) => ({
    series: `${name}{${labels ? `${labels},` : ""}site="${site}",job="flockshift",instance="${instance}"}`,
    values: `${value}+${name?.endsWith("_link_bytes") ? 60 : 0}x30`,
  })));
  /** @type {Dashboard} */
  const dashboard = JSON.parse(text);
  const queries = dashboard.panels.flatMap((panel) => panel.targets ?? []).map(({ expr }) => expr.replaceAll("$site", site).replaceAll("$__rate_interval", "5m"));
  assert.ok(queries.length > 15);
  // Each gives something, and nothing once for each node that is scraped.
  const promql_expr_test = queries.map((query) => ({
    expr: `group(count by (instance) (${query}) and on (instance) vector(1))`,
    eval_time: "20m",
    exp_samples: [{ labels: "{}", value: 1 }],
  }));
  fs.writeFileSync(`${lab.dir}/dashboard.yml`, JSON.stringify({ tests: [{ interval: "1m", input_series, promql_expr_test }] }));
  execFileSync("promtool", ["test", "rules", `${lab.dir}/dashboard.yml`], { stdio: ["ignore", "inherit", "inherit"] });
}
