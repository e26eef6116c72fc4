// The page at a standby, through a failover that partly fails. Each test starts where the last ended.
import assert from "node:assert/strict";
import { randomBytes } from "node:crypto";
import { after, before, test } from "node:test";
import { checkDashboard } from "./dashboard.mjs";
import { eventually, Lab } from "./harness.mjs";

const lab = new Lab();
const ACME = ["billing", "crm", "erp", "forum", "intranet", "mail", "shop", "wiki"].map((name) => `acme/${name}`);
/** With those, more than one screenful. */
const GLOBEX = Array.from({ length: 20 }, (_, n) => `globex/web-${String(n + 1).padStart(2, "0")}`);
const ALL = [...ACME, ...GLOBEX];
/** @type {import("./harness.mjs").Tab} */
let west;
let failover = "";

before(async () => {
  await lab.run("dev up --dir lab --nodes 3 --hosts 1 --rtt 2ms");
  for (const path of ALL) await lab.load(path, randomBytes(1 << 16), path === "acme/shop" ? 2 : 1);
  await lab.run("launch east:shop --project acme --disks-only");
  await lab.run("project set east acme --protect west --every 20m");
  await lab.run("project set east globex --protect west --every 30m");
  west = await lab.open("west");
});

after(() => lab.close());

test("a standby says that a failover would work, and how old its copies are", async () => {
  await west.go("protection");
  await west.shows("#failover-east", /^ready A failover from east would work now 28 ready 0 not ready/);
  await west.shows("#ages", /28 fresh 0 late 0 no copy yet 0 no standby [\d.]+ (s|min) oldest/);
  await west.plots("ages", "good");
  await west.shows('#list [data-row^="globex/"]', /fresh east → west [\d.]+ (s|min) 60 min$/);
  await west.go("");
  await west.shows("#safe", /Yes 28 of 28 copies fresh.*would work now 4 of 4 nodes up/);
  await west.shows("#needed", /Nothing/);
  await west.fitPhone(["", "protection", "plans", "flocks", "nodes"], "standby");
});

test("a search finds a flock, with its VMs, hosts, snapshots, schedule and jobs", async () => {
  const east = await lab.open("east");
  await east.go("flocks");
  await east.lists(ALL.slice(0, 25));
  await east.click(".pager a");
  await east.lists(ALL.slice(25));
  await east.page.reload();
  await east.shows(".pager", /26–28 of 28/);
  await east.search("<img src=x onerror=fail()>");
  await east.shows("#list", /No flock matches “<img src=x onerror=fail\(\)>”/);
  await east.search("ACME vm1");
  await east.lists(["acme/shop"]);

  await lab.run("snapshot east:shop@evening --project acme");
  const copy = await lab.run("copy east:shop@evening west --project acme");
  await east.click('[data-row="acme/shop"] a');
  await east.shows("#vms", /vm0 serving east-host-1 root 65.5 kB vm1 serving east-host-1/);
  await east.shows("#schedule", /every 20 min, copied to west/);
  await east.shows('#snapshots [data-row="evening"]', /131 kB/);
  await east.shows(`#list [data-row="${copy.job}"]`, /Copy acme\/shop east → west.*done/);
  await east.fitPhone(["flocks/acme/shop"], "home");
  await east.go("flocks?host=east-host-1");
  await east.lists(["acme/shop"]);
  await east.page.close();
});

test("a project's token sees only its own, and a refused one can sign in again", async () => {
  const { token } = await lab.run("credential create west tenant --role read-only --project acme");
  const tab = await lab.open("west", token);
  let heard = "";
  tab.page.on("response", (it) => it.url().includes("/v1/") && it.text().then((text) => (heard += text), () => {}));
  for (const address of ["", "protection", "plans", "jobs", "flocks"]) {
    await tab.go(address);
    const mark = { protection: '"stride"', plans: '{"plans"', jobs: '{"jobs":[', flocks: '"intranet"' }[address] ?? '"whole":null';
    await eventually(async () => assert.ok(heard.includes(mark), mark));
  }
  await tab.lists(ACME);
  assert.doesNotMatch(await tab.text("#views"), /Nodes/);
  assert.doesNotMatch(heard, /globex|web-\d\d|stored_bytes|"(link|landed)_bytes":[1-9]/);
  await tab.go("flocks/globex/web-01");
  await tab.shows("main", /works only on the flocks of project acme/);
  await tab.go("nodes");
  await tab.shows("main", /works only on the flocks of project acme/);
  await tab.fitPhone([""], "project");

  await lab.run("credential revoke west tenant --project acme");
  await tab.shows("#offline", /Signed out.*revoked/);
  await tab.signIn(lab.access("west").token);
  await tab.click("#offline button");
  await tab.shows("#views", /Nodes/);
  await tab.page.close();

  // Each of these makes a browser ask for another password.
  const revoked = await lab.run("credential create west stranger --role read-only");
  await lab.run("credential revoke west stranger");
  for (const [password, cause] of [["wrong", /does not know this token/], [revoked.token, /revoked/]]) {
    const refused = await lab.open("west", password);
    // With a query, since the harness may be serving the page itself from disk.
    const answer = await refused.page.goto(`${refused.url}/?`);
    assert.deepEqual([answer?.status(), answer?.headers()["www-authenticate"]?.slice(0, 5)], [401, "Basic"]);
    await refused.shows("h1 + p", cause);
    await refused.page.close();
  }
});

test("the last rehearsal's report is shown", async () => {
  await west.go("protection");
  await west.shows("#rehearsal", /No failover to this site has been rehearsed/);
  /** @type {Api.Rehearsal} */
  const { job, passed, failed, flocks } = await lab.run("site rehearse east west --match acme/s*");
  assert.deepEqual([passed, failed], [1, 0]);
  await west.shows("#rehearsal", new RegExp(`done east → west, ended .* 1 passed 0 failed .*acme/shop done.* ${flocks[0]?.snapshot} .*Job ${job}, only acme/s\\*`));
  await west.fitPhone(["protection"], "rehearsed");
});

test("a quota that is too small shows before the disaster, as in the dry run", async () => {
  await lab.run("project set west globex --cpus 14");
  await west.go("protection");
  await west.shows("#failover-east", /^not ready A failover from east is not ready for 6 of 28 flocks.*globex\/web-15.*CPUs/);
  await eventually(async () => {
    /** @type {Api.PlanTrial} */
    const trial = await lab.run("site failover east west --dry-run", true);
    assert.deepEqual([trial.ready, trial.flocks.filter((it) => it.error).length], [false, 6]);
  });
});

test("once the home is lost, late copies are counted and listed, and not named in one paragraph", async () => {
  // With the shorter interval the old copies are late at once, until the next arrive. That is not what this is about.
  const changed_ms = performance.now();
  for (const project of ["acme", "globex"]) await lab.run(`project set east ${project} --protect west --every 8s --yes`);
  for (const [project, name] of ALL.map((path) => path.split("/"))) {
    await eventually(async () => {
      const { every_s, age_s } = (await lab.run(`show west:${name} --project ${project}`)).protection;
      assert.ok(every_s === 8 && age_s * 1000 < performance.now() - changed_ms);
    });
  }
  for (const node of ["east-1", "east-2", "east-3", "east-host-1"]) await lab.kill(node);
  await eventually(async () => assert.deepEqual((await lab.run("status west")).late_flocks, ALL));
  await west.shows("#ages", /0 fresh 28 late/);
  await west.plots("ages", "warn");
  await west.go("");
  await west.shows("#safe", /No: 28 copies are late/);
  await west.shows("#problems", /acme\/forum and 24 more: the protected copy is late/);
  await west.fitPhone(["", "protection"], "lost");
});

// A copy that was in flight may yet arrive, and the metric of late copies is absent while there is none.
test("each panel of the Grafana dashboard finds its data in the site's metrics", () => eventually(async () => checkDashboard(lab, "west")));

test("a failover that partly fails is on top, with each cause", async () => {
  await lab.run("site failover east west --force", true);
  /** @type {Api.JobView[]} */
  const failed = (await lab.run("job ls west --state failed")).jobs;
  failover = failed.find((it) => it.kind === "failover")?.job ?? assert.fail("the failover did not fail");
  /** @type {Api.PlanFlock[]} */
  const flocks = (await lab.run(`job show ${failover}`, true)).flocks;
  const refused = flocks.filter((it) => it.state === "failed");
  assert.equal(refused.length, 6);

  await west.go("");
  await west.shows("main > :first-child", /^Failover east → west failed .*22 of 28 done, 6 failed/);
  const said = await west.text("main > :first-child");
  for (const { flock, error } of refused) {
    assert.match(said, new RegExp(`globex/${flock}.* failed .*\\d\\d:\\d\\d`));
    assert.ok(said.includes(error?.replaceAll("`", "") ?? "a cause"), said);
  }
  await west.go("jobs?state=stalled,failed&search=failover");
  await west.lists([failover]);
  await west.go(`plans/${failover}?state=failed,cancelled,unknown`);
  await west.lists(refused.map((it) => `globex/${it.flock}`));
  await west.plots("plan", "good");
  await west.fitPhone(["", "plans", `plans/${failover}`, "jobs"], "failover");
});

test("a failure that a later run has mended says so, and no longer needs anyone", async () => {
  await lab.run("project set west globex --cpus none");
  await lab.run("site failover east west --force");
  await west.go(`plans/${failover}`);
  await west.shows(`#plan-${failover}`, /failed, since mended/);
  await west.shows("#list [data-row]", /failed .*Mended since, by a later run/);
  await west.go("jobs?state=failed&search=failover");
  await west.shows(`[data-row="${failover}"]`, /failed .*\d\d:\d\d.*Mended since/);
  await west.go("");
  assert.doesNotMatch(await west.text("main"), /6 (flocks )?failed/);
});
