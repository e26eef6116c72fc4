// The page in Chromium, watching west while flocks move to it. Each test starts where the last ended.
import assert from "node:assert/strict";
import { execFileSync } from "node:child_process";
import { randomBytes } from "node:crypto";
import fs from "node:fs";
import { tmpdir } from "node:os";
import { after, before, test } from "node:test";
import puppeteer from "puppeteer-core";

const dir = fs.mkdtempSync(`${tmpdir()}/page-`);
const env = { ...process.env, FLOCKSHIFT_CONFIG: `${dir}/lab/config.toml` };
const run = (line) => JSON.parse(execFileSync(env.FLOCKSHIFT_BIN, [...line.split(" "), "--json"], { env, cwd: dir }));
const jobs = {};
let browser, page, url, token;

const row = (flock) => `tr[data-job="${jobs[flock]}"]`;
const shows = (selector, pattern) => page.waitForFunction(
  (selector, pattern) => new RegExp(pattern).test(document.querySelector(selector)?.textContent ?? ""),
  { polling: 100 }, selector, pattern.source,
).catch(async () => assert.fail(`${selector} never matched ${pattern} in:\n${await page.$eval("body", (body) => body.innerText)}`));
const listed = () => page.$$eval("#jobs tr", (rows) => rows.filter((row) => row.checkVisibility()).map((row) => row.querySelector("b").textContent));
const kill = (name, signal = "SIGKILL") => process.kill(run("dev status --dir lab").nodes.find((node) => node.name === name).pid, signal);

function load(name, image, vms = 1) {
  fs.writeFileSync(`${dir}/disk.raw`, image);
  const vm = (_, n) => `[[vm]]\nname = "vm${n}"\ndisks = [{ name = "root", image = "disk.raw" }]`;
  fs.writeFileSync(`${dir}/flock.toml`, [`name = "${name}"`, ...Array.from({ length: vms }, vm)].join("\n"));
  run("import flock.toml east");
}

async function open(password) {
  const tab = await (await browser.createBrowserContext()).newPage();
  tab.setDefaultTimeout(120_000);
  await tab.setViewport({ width: 1280, height: 800 });
  await tab.setExtraHTTPHeaders({ Authorization: `Basic ${btoa(`anyone:${password}`)}` });
  return tab;
}

before(async () => {
  run("dev up --dir lab --nodes 3 --hosts 1 --rtt 2ms");
  url = fs.readFileSync(env.FLOCKSHIFT_CONFIG, "utf8").split("[sites.west]")[1].match(/https:[^"]*/)[0];
  token = run("credential create west watcher --role read-only").token;
  run("link cap east west 500kbit");
  for (const [name, megabytes] of [["shop", 40], ["mail", 2], ["wiki", 3]]) {
    load(name, randomBytes(megabytes * 1e6));
    if (name === "shop") run("launch east:shop --disks-only");
    jobs[name] = run(`move east:${name} west --disks-only${name === "shop" ? "" : " --detach"}`).job;
    run("job limits east --moves 0");
  }
  const args = ["--no-sandbox", "--no-proxy-server", "--host-resolver-rules=MAP * ~NOTFOUND, EXCLUDE 127.*"];
  browser = await puppeteer.launch({ executablePath: "/usr/bin/chromium", acceptInsecureCerts: true, args });
  page = await open(token);
  // The browser's clock is an hour ahead.
  await page.evaluateOnNewDocument(() => Object.assign(Date, { now: () => Number(new Date()) + 3600_000 }));
  await page.goto(url);
});

after(async () => {
  await browser?.close();
  run("dev down --dir lab");
  fs.rmSync(dir, { recursive: true });
});

test("the destination shows what is queued for it, what is left, and the outage", async () => {
  await shows('[data-total="queued"]', /^2queued/);
  await shows(`${row("wiki")} [data-name="Left"]`, /^3 MB$/);
  await shows(`${row("shop")} [data-name="Outage"]`, /^[\d.]+ s \+ boot$/);
  await shows(`${row("shop")} [data-name="Time left"]`, /^[\d.]+ (s|min|h)$/);
  await shows('[data-total="left"]', /^[34]\d(\.\d)? MB/);
  await shows('[data-total="time left"]', /^[\d.]+ (s|min|h)/);
});

test("jobs can be searched and filtered, and their ids copied", async () => {
  await page.select("#filter", "queued");
  assert.deepEqual(await listed(), ["wiki", "mail"]);
  await page.type("#search", "east:MAI default/mail");
  assert.deepEqual(await listed(), ["mail"]);
  await page.browserContext().overridePermissions(url, ["clipboard-read", "clipboard-sanitized-write"]);
  await page.click(`${row("mail")} button`);
  await page.waitForFunction(async (id) => await navigator.clipboard.readText() === id, {}, jobs.mail);
});

test("a refresh keeps the search and the selection, even of a row that moves", async () => {
  await page.select("#filter", "");
  await page.$eval(`${row("wiki")} button`, (id) => {
    Object.assign(document.getElementById("search"), { value: "i" }).dispatchEvent(new Event("input"));
    getSelection().selectAllChildren(id);
  });
  run(`job cancel ${jobs.mail}`);
  await shows('[data-total="queued"]', /^1queued/);
  run("link cap east west off");
  run(`job wait ${jobs.shop}`);
  await shows(row("shop"), /done/);
  assert.equal((await listed())[0], "wiki");
  assert.ok(!(await listed()).includes("shop"));
  assert.equal(await page.evaluate(() => getSelection().toString()), jobs.wiki);
});

test("a cut link is named, though the only job is queued", async () => {
  run("dev link cut --dir lab");
  await shows('[data-total="queued"]', /^unknown/);
  const { state, problems } = run("status east");
  assert.equal(state, "degraded");
  assert.match(problems.join(), /west/);
  run("dev link heal --dir lab");
  await shows('[data-total="queued"]', /^1queued/);
});

test("a copy's share and time left go by what must cross, and a cut link stalls it visibly", async () => {
  const held = randomBytes(64 << 20);
  load("base", held);
  run("copy east:base west");
  run("link cap east west 500kbit");
  load("alike", randomBytes(24 << 20), 10);
  load("mostly", Buffer.concat([held, randomBytes(24 << 20)]));
  for (const name of ["alike", "mostly"]) jobs[name] = run(`copy east:${name} west --detach`).job;
  await shows(`${row("mostly")} [data-name="Time left"]`, /\d/);
  await shows("#maps", /vm9\/root/);
  assert.match(await page.$eval(`${row("mostly")} [data-name="Time left"]`, (cell) => cell.textContent), /min|h/);
  assert.ok(await page.$eval(`${row("alike")} progress`, (bar) => bar.value) < 0.5);

  run("dev link cut --dir lab");
  await shows("#state", /degraded/);
  await shows("#problems", /stalled.*east/);
  assert.equal(run("status east").state, "degraded");
  run("dev link heal --dir lab");
  run("link cap east west off");
  for (const name of ["alike", "mostly"]) run(`job wait ${jobs[name]}`);
  await shows("#state", /ok/);
});

test("a node that is paused is not up to date, long before its call times out", async () => {
  const paused = Date.now();
  kill("west-1", "SIGSTOP");
  await shows("#offline", /last answer came at \d\d:\d\d:\d\d/).finally(() => kill("west-1", "SIGCONT"));
  assert.ok(Date.now() - paused < 25_000);
  await shows("#state", /ok/);
});

test("problems come first, and keep their age when the page is loaded again", async () => {
  kill("west-host-1");
  await shows("#problems", /west-host-1: down.*since \d\d:\d\d, ([5-9]|\d\d) s/);
  await page.reload();
  await page.waitForSelector("#problems li");
  assert.doesNotMatch(await page.$eval("#problems small", (age) => age.textContent), /, [1-4] s/);
  assert.ok(await page.$eval("#problems", (list) => list.getBoundingClientRect().top) < 100);
});

test("everything is readable at 390 px", async () => {
  if (env.SHOTS) await page.screenshot({ path: `${env.SHOTS}/wide.png`, fullPage: true });
  await page.setViewport({ width: 390, height: 800 });
  await page.reload();
  await page.waitForSelector("#link rect");
  await shows(row("shop"), /done/);
  if (env.SHOTS) await page.screenshot({ path: `${env.SHOTS}/narrow.png`, fullPage: true });
  const faults = await page.$$eval("td, li, input, select, #link text, #link rect, #totals div", (parts) => parts.filter((part) => {
    const { left, right, height } = part.getBoundingClientRect();
    return left < 0 || right > 390 || (part.tagName === "text" && height < 11);
  }).map((part) => part.outerHTML));
  assert.deepEqual(faults, []);
});

test("a wrong token gets a page that says what to do", async () => {
  const tab = await open("wrong");
  await tab.authenticate({ username: "anyone", password: "wrong" });
  assert.equal((await tab.goto(url)).status(), 401);
  const said = await tab.waitForSelector("h1 + p", { timeout: 20000 }).catch(async () => assert.fail(await tab.content()));
  assert.match(await said.evaluate((text) => text.textContent), /does not know this token/);
});

test("a site that does not answer is not called ok", async () => {
  for (const n of [1, 2, 3]) kill(`west-${n}`);
  await shows("#state", /unknown/);
  await shows("#offline", /Not up to date/);
});
