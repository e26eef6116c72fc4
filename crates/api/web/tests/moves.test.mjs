// The page, watching west while flocks move to it. Each test starts where the last ended.
import assert from "node:assert/strict";
import { randomBytes } from "node:crypto";
import { after, before, test } from "node:test";
import { assertBytes, eventually, Lab, PHONE } from "./harness.mjs";

const lab = new Lab();
const jobs = { shop: "", mail: "", wiki: "", alike: "", mostly: "" };
/** @type {import("./harness.mjs").Tab} */
let west;

/** @param {keyof typeof jobs} flock */
const row = (flock) => `tr[data-row="${jobs[flock]}"]`;

before(async () => {
  const { text } = await lab.attempt("dev up --dir lab --nodes 3 --hosts 1 --rtt 2ms");
  assert.ok(text.includes(`The web page of west: ${lab.access("west").urls[0]}/\n`), text);
  await lab.run("link cap east west 500kbit");
  for (const [name, megabytes] of /** @type {const} */ ([["shop", 40], ["mail", 2], ["wiki", 3]])) {
    await lab.load(name, randomBytes(megabytes * 1e6));
    if (name === "shop") await lab.run("launch east:shop --disks-only");
    jobs[name] = (await lab.run(`move east:${name} west --disks-only${name === "shop" ? "" : " --detach"}`)).job;
    await lab.run("job limits east --moves 0");
  }
  west = await lab.open("west", (await lab.run("credential create west watcher --role read-only")).token);
  await west.go("jobs");
});

after(() => lab.close());

test("the destination shows what is queued for it, what is left, and the outage", async () => {
  await west.shows('[data-total="queued"]', /^2 queued/);
  await west.shows(`${row("wiki")} [data-name="Left"]`, /^3 MB$/);
  await west.shows(`${row("shop")} [data-name="Outage"]`, /^[\d.]+ s \+ boot$/);
  await west.shows(`${row("shop")} [data-name="Time left"]`, /^[\d.]+ (s|min|h)$/);
  await west.shows('[data-total="left"]', /^[34]\d(\.\d)? MB/);
  await west.shows('[data-total="time left"]', /^[\d.]+ (s|min|h)/);
});

test("jobs can be searched and filtered, which a reload keeps, and their ids copied", async () => {
  await west.page.select('[name="state"]', "queued");
  await west.lists([jobs.wiki, jobs.mail]);
  await west.search("east:MAI default/mail");
  await west.lists([jobs.mail]);
  await west.page.reload();
  await west.lists([jobs.mail]);
  await west.click(`${row("mail")} a.id`);
  await west.page.browserContext().overridePermissions(west.url, ["clipboard-read", "clipboard-sanitized-write"]);
  await west.click("#copy");
  await west.page.waitForFunction(async (id) => await navigator.clipboard.readText() === id, { polling: 100 }, jobs.mail);
});

test("a refresh keeps the search and the selection, even of a row that moves", async () => {
  await west.go("jobs?search=move");
  await west.page.$eval(`${row("wiki")} a.id`, (id) => getSelection()?.selectAllChildren(id));
  await lab.run(`job cancel ${jobs.mail}`);
  await west.shows('[data-total="queued"]', /^1 queued/);
  await lab.run("link cap east west off");
  await lab.run(`job wait ${jobs.shop}`);
  await west.lists([jobs.wiki, jobs.shop]);
  await west.shows(row("shop"), /done.*100%/);
  assert.equal(await west.page.$eval("input#search", (box) => box.value), "move");
  assert.equal(await west.page.evaluate(() => getSelection()?.toString()), jobs.wiki);
});

test("a cut link is named, though the only job is queued", async () => {
  await lab.run("dev link cut --dir lab");
  await west.shows('[data-total="queued"]', /^unknown/);
  const { state, problems } = await lab.run("status east");
  assert.equal(state, "degraded");
  assert.match(problems.join(), /west/);
  await lab.run("dev link heal --dir lab");
  await west.shows('[data-total="queued"]', /^1 queued/);
});

test("a copy's share and time left go by what must cross", async () => {
  const held = randomBytes(64 << 20);
  await lab.load("base", held);
  await lab.run("copy east:base west");
  await lab.run("link cap east west 500kbit");
  await lab.load("alike", randomBytes(24 << 20), 10);
  await lab.load("mostly", Buffer.concat([held, randomBytes(24 << 20)]));
  for (const name of /** @type {const} */ (["alike", "mostly"])) jobs[name] = (await lab.run(`copy east:${name} west --detach`)).job;
  await west.go("jobs");
  await west.shows(row("mostly"), /% of 25\.\d MB 2\d(\.\d)? MB [\d.]+ (min|h) /);
  await west.shows(`${row("alike")} [data-name="Arrived"]`, /^[1-4]?\d% of 25\.\d MB/);
  await west.go(`jobs/${jobs.alike}`);
  await west.shows("#maps", /vm9\/root/);
});

test("a cut link stalls jobs visibly, and every figure agrees with the command line", async () => {
  await lab.run("dev link cut --dir lab");
  await west.go("");
  await west.shows("#state", /degraded/);
  await west.shows("#problems", /stalled.*east/);
  await west.plots("link", "busy");
  await west.go("jobs?state=stalled");
  await eventually(async () => {
    /** @type {Api.JobView[]} */
    const stalled = (await lab.run("job ls west --state stalled")).jobs;
    assert.equal(stalled.length, 2);
    assert.equal(await west.figure("#totals", "stalled"), "2");
    assert.deepEqual((await west.rows()).sort(), stalled.map((it) => it.job).sort());
    for (const { job, bytes_remaining } of stalled) {
      const cell = (/** @type {string} */ name) => west.text(`[data-row="${job}"] [data-name="${name}"]`);
      assertBytes(await cell("Left"), bytes_remaining ?? 0);
      const [percent = 0, whole = 0] = (await cell("Arrived")).split("% of ").map(parseFloat);
      assert.ok(Math.abs(whole * (1 - percent / 100) - parseFloat(await cell("Left"))) < whole / 50, await cell("Arrived"));
    }
    assertBytes(await west.figure("#totals", "left"), stalled.reduce((sum, it) => sum + (it.bytes_remaining ?? 0), 0));
  });
  assert.equal((await lab.run("status east")).state, "degraded");
  await west.fitPhone(["", "jobs", "flocks/default/alike"], "cut");
  await lab.run("dev link heal --dir lab");
  await lab.run("link cap east west off");
  for (const job of [jobs.alike, jobs.mostly]) await lab.run(`job wait ${job}`);
  await west.shows("#state", /^ok$/);
});

test("on a phone, a paused node's figures turn grey before its call times out, and another node is offered", async () => {
  await west.page.setViewport(PHONE);
  await west.go("jobs");
  await west.page.evaluate(() => {
    scrollTo(0, 9999);
    const said = () => void (sessionStorage.said += document.getElementById("offline")?.textContent);
    new MutationObserver(said).observe(document.body, { subtree: true, childList: true, characterData: true });
  });
  await lab.kill("west-1", "SIGSTOP");
  try {
    await west.shows("#offline", /Not up to date.*west-1.*from .*\d\d:\d\d/);
    assert.match(await west.page.evaluate(() => sessionStorage.said), /gone quiet/);
    assert.match(await west.text("#state"), /^unknown$/);
    assert.match(await west.page.$eval("main", (it) => getComputedStyle(it).filter), /grayscale/);
    const { top, bottom } = await west.page.$eval("#offline", (it) => it.getBoundingClientRect().toJSON());
    assert.ok(top >= 0 && bottom < PHONE.height / 2 && await west.page.evaluate(() => scrollY > 0));
    const others = await west.page.$$eval("#offline a", (all) => all.map((it) => it.href));
    const possible = lab.access("west").urls.slice(1).map((url) => `${url}/#/jobs`);
    assert.ok(others.length > 0 && others.every((it) => possible.includes(it)), others.join());
    await west.page.evaluate(() => scrollTo(0, 0));
    await west.shoot("paused");
  } finally {
    await lab.kill("west-1", "SIGCONT");
  }
  await west.shows("#state", /^ok$/);
});

test("a problem keeps its age when the page is loaded again, and its node is a click away", async () => {
  await lab.kill("west-host-1");
  await west.go("");
  const since = () => eventually(async () => (await west.text("#problems")).match(/west-host-1: down, with VMs .*? since (.*?), (.*?) ago/) ?? assert.fail("no lost host"));
  await eventually(async () => assert.doesNotMatch((await since())[2] ?? "", /^[1-4] s$/));
  await west.go("");
  assert.doesNotMatch((await since())[2] ?? "", /^[1-4] s$/);
  assert.ok(await west.page.$eval("#needed", (it) => it.getBoundingClientRect().top) < PHONE.height);
  await west.click('#views a[href="#/nodes"]');
  await west.lists(["west-host-1", "west-1", "west-2", "west-3"]);
  await west.shows('[data-row="west-host-1"]', /down/);
  await west.fitPhone(["", "nodes", "flocks"], "host-down");
});

test("a site that does not answer is not called ok", async () => {
  for (const n of [1, 2, 3]) await lab.kill(`west-${n}`);
  await west.shows("#state", /unknown/);
  await west.shows("#offline", /Not up to date/);
});
