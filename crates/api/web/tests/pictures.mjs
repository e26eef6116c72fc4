// Takes the manual's pictures of the page, on a local cluster. Run it with FLOCKSHIFT_BIN set.
import { randomBytes } from "node:crypto";
import { fileURLToPath } from "node:url";
import { DESK, Lab } from "./harness.mjs";

const lab = new Lab();
const NAMES = ["billing", "crm", "erp", "forum", "intranet", "mail", "search", "shop", "tickets", "wiki"];
const PROJECTS = { acme: "8s", globex: "20s", initech: "1m" };

/** @param {import("./harness.mjs").Tab} tab @param {string} name @param {number} height */
async function save(tab, name, height) {
  await tab.page.setViewport({ ...DESK, height });
  await tab.page.screenshot({ path: fileURLToPath(new URL(`../../../../docs/page-${name}.png`, import.meta.url)) });
}

try {
  await lab.run("dev up --dir lab --nodes 5 --hosts 2 --capacity 600MB");
  const west = await lab.open("west");
  await west.go("");
  for (const [project, every] of Object.entries(PROJECTS)) {
    for (const [n, name] of NAMES.entries()) {
      await lab.load(`${project}/${name}`, randomBytes((1 + n % 4) << 20), 2 + n % 5);
      await lab.run(`launch east:${name} --project ${project} --disks-only`);
    }
    await lab.run(`project set east ${project} --protect west --every ${every}`);
  }
  await west.go("protection");
  await west.shows("main", /would work now.*30 fresh.* [3-9]\d s oldest/);
  await save(west, "protection", 665);

  for (const project of ["hooli", "umbrella"]) {
    for (const [n, name] of NAMES.entries()) await lab.load(`${project}/${name}`, randomBytes((8 + n) << 20));
    await lab.run(`project set east ${project} --protect off`);
  }
  await lab.run("link cap east west 20mbit");
  await lab.run("job limits east --moves 4");
  const { job } = await lab.run("site evacuate east west --by 4m --detach");
  await west.go("");
  await west.shows("main", /(3[89]|4\d) of 50 done/);
  await save(west, "evacuation", 940);
  await west.go(`plans/${job}`);
  await save(west, "plan", 640);
} finally {
  await lab.close();
}
