// The page at both ends of an evacuation, and as a site fills. Each test starts where the last ended.
import assert from "node:assert/strict";
import { randomBytes } from "node:crypto";
import { after, before, test } from "node:test";
import { assertBytes, eventually, Lab, minuteOf } from "./harness.mjs";

const lab = new Lab();
const TOP = "main > :first-child";
/** @type {import("./harness.mjs").Tab} */
let east;
/** @type {import("./harness.mjs").Tab} */
let west;
let plan = "";

before(async () => {
  await lab.run("dev up --dir lab --nodes 3 --hosts 1 --rtt 2ms --capacity 400MB");
  for (const name of ["blog", "crm", "wiki"]) await lab.load(name, randomBytes(1 << 16));
  for (const name of ["erp", "mail", "shop"]) await lab.load(name, randomBytes(30e6), 2);
  // These bytes then take about an hour. Half of them are settled at once, since each flock's disks are alike.
  await lab.run("link cap east west 150kbit");
  [east, west] = [await lab.open("east"), await lab.open("west")];
});

after(() => lab.close());

test("an evacuation is on top at both sites, with its flocks, its forecast, and that it is late", async () => {
  plan = (await lab.run("site evacuate east west --by 10m --detach")).job;
  const { by } = (await lab.run(`job show ${plan}`)).plan;
  for (const tab of [east, west]) {
    await tab.go("");
    await tab.shows(TOP, /^Evacuation east → west running ?late .*[0-3] of 6 done, [3-6] left.* 8\d(\.\d)? MB left to bring .* time left .* forecast/);
    assert.ok((await tab.figure(TOP, "deadline")).includes(minuteOf(by)));
    await tab.shows("#problems", /forecast to miss its deadline/);
  }
  await west.go(`plans/${plan}`);
  await west.plots("plan", "busy");
  await west.plots("plan", "bad");
});

test("its bytes left fall, and are those of `job show`", async () => {
  const before = await west.figure("main", "left to bring");
  await eventually(async () => assert.ok(parseFloat(await west.figure("main", "left to bring")) < parseFloat(before)));
  await west.fitPhone(["", "plans", `plans/${plan}`], "evacuation");
  await lab.run("dev link cut --dir lab");
  await eventually(async () => {
    const { bytes_remaining, plan: { total } } = await lab.run(`job show ${plan}`);
    assertBytes(await east.figure(TOP, "left to bring"), bytes_remaining);
    assert.match(await east.text(TOP), new RegExp(`stalled.* ${total.done} of 6 done`));
  });
  await west.shows("main", /Site east runs this plan and does not answer/);
  await lab.run("dev link heal --dir lab");
  await lab.run("link cap east west off");
  await lab.run(`job wait ${plan}`);
  const { late } = (await lab.run(`job show ${plan}`)).plan;
  await west.shows(`#plan-${plan}`, new RegExp(`done ?${late ? "late" : "on time"} 6 of 6 done`));
  await west.plots("plan", "good");
});

test("a site that is 93% full warns of it, and shows its totals and its savings", async () => {
  await east.go("");
  assert.doesNotMatch(await east.text("main"), /running out/);
  for (let n = 0; ; n++) {
    /** @type {Api.Status} */
    const { free_bytes, capacity_bytes } = await lab.run("status east");
    const excess = (free_bytes - 0.07 * capacity_bytes) / 3;
    if (excess < 1e6) break;
    await lab.load(`archive-${n}`, randomBytes(Math.floor(Math.min(excess, 80e6) / 4096) * 4096));
  }
  await east.shows("#problems", /Space is running out, and east-\d is 9\d% full/);
  await east.shows("#state", /1 to look at/);
  assert.equal(await east.page.$("#state .good"), null);
  assert.match((await lab.attempt("status east")).text, /space is running out/);
  await eventually(async () => {
    /** @type {Api.Status} */
    const { free_bytes, stored_bytes, copies } = await lab.run("status east");
    assertBytes(await east.figure("#space", "free"), free_bytes);
    assertBytes(await east.figure("#space", "stored"), stored_bytes);
    let snapshots = 0;
    for (const { name } of (await lab.run("ls east")).flocks) {
      for (const { logical_bytes } of (await lab.run(`show east:${name}`)).snapshots) snapshots += logical_bytes;
    }
    assertBytes(await east.figure("#space", "in snapshots"), snapshots);
    assertBytes(await east.figure("#space", "saved"), snapshots - stored_bytes / copies);
  });
  await east.plots("space", "busy");
  await east.fitPhone([""], "full");
});
