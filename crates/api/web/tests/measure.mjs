// Times each of the page's calls at a site of 1,000 flocks and 40,000 VMs, at rest and in an evacuation.
// It is no test: run it with FLOCKSHIFT_BIN set, and read what it prints.
import { randomBytes } from "node:crypto";
import fs from "node:fs";
import https from "node:https";
import { loadavg } from "node:os";
import { setTimeout as sleep } from "node:timers/promises";
import { eventually, Lab } from "./harness.mjs";

const [FLOCKS, PROJECTS, LAUNCHED, ROUNDS] = [1000, 50, 20, 15];
const lab = new Lab();
const agent = new https.Agent({ keepAlive: true });

/** @param {string} site @param {string} path @returns {Promise<{ ms: number, body: Buffer }>} */
function call(site, path) {
  const [{ urls, token }, began] = [lab.access(site), performance.now()];
  const options = { agent, ca: fs.readFileSync(`${lab.dir}/lab/${site}-ca.pem`), headers: { Authorization: `Bearer ${token}` } };
  return new Promise((done, fail) => https.get(urls[0] + path, options, async (answer) => {
    const body = Buffer.concat(await answer.toArray());
    if (answer.statusCode === 200) done({ ms: performance.now() - began, body });
    else fail(new Error(`${path}: ${body}`));
  }).on("error", fail));
}

/** @param {string} site @param {string} when @param {string[]} more */
async function measure(site, when, more) {
  console.log(`\n${site}, ${when}. The first call took ${Math.round((await call(site, "/v1/overview")).ms)} ms.`);
  const own = ["", "/flocks?offset=500", "/flocks?search=vm200", "/flocks?by_risk=true", "/flocks/flock-0?project=p0", "/ages", "/jobs", "/jobs?search=flock-77", "/plans", "/nodes", ...more];
  const paths = [...own.map((it) => `/v1/overview${it}`), "/v1/link/history?last_s=86400&step_s=480", "/v1/night"];
  const results = paths.map((path) => ({ path, times: /** @type {number[]} */ ([]), bytes: 0 }));
  for (let round = 0; round < ROUNDS; round++, await sleep(300)) {
    for (const result of results.filter((it) => it.path !== "/v1/night" || round % 5 === 0)) {
      const { ms, body } = await call(site, result.path);
      result.times.push(Math.round(ms));
      result.bytes = Math.max(result.bytes, body.length);
    }
  }
  for (const { path, times, bytes } of results) {
    times.sort((a, b) => a - b);
    console.log(`| \`${path}\` | ${times[times.length >> 1]} ms, at most ${times.at(-1)} | ${Math.round(bytes / 1000)} kB |`);
  }
  console.log(`The load was ${Math.round(loadavg()[0] ?? 0)}.`);
}

try {
  await lab.run("dev up --dir lab --nodes 6 --hosts 6");
  const numbers = Array(FLOCKS).keys();
  await Promise.all(Array.from({ length: 12 }, async () => {
    for (const n of numbers) {
      await lab.load(`p${n % PROJECTS}/flock-${n}`, randomBytes(4096), n ? 2 + (n * 13) % 77 : 256);
      if (n < LAUNCHED) await lab.run(`launch east:flock-${n} --project p${n} --disks-only`);
    }
  }));
  for (let n = 0; n < PROJECTS; n++) await lab.run(`project set east p${n} --protect west --every ${n % 10 ? "15m" : "2m"}`);
  await eventually(async () => {
    const { flocks } = JSON.parse(`${(await call("east", "/v1/overview")).body}`);
    if (flocks.no_copy) throw new Error(`${flocks.no_copy} have no copy`);
    console.log(`${flocks.total} flocks, ${flocks.vms} VMs`);
  });
  await measure("west", "as the standby", []);
  await measure("east", "at rest", []);
  const { job } = await lab.run("site evacuate east west --by 10m --detach");
  await eventually(() => call("west", `/v1/overview/plans/${job}`));
  await measure("west", "in an evacuation", [`/plans/${job}`]);
  const tab = process.env.SHOTS && await lab.open("west");
  if (tab) await tab.fitPhone(["", "protection", `plans/${job}`, "flocks"], "large");
} finally {
  agent.destroy();
  await lab.close();
}
