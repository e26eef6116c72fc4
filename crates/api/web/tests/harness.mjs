// A local cluster, and Chromium to look at it. Tests wait for what they expect, and never for a time.
//
// With FROM_DISK=1 the browser gets the page's files from this folder, so a change to them needs no build.
// With SHOTS=FOLDER each call of `shoot` saves a picture there.
import assert from "node:assert/strict";
import { execFile } from "node:child_process";
import fs from "node:fs";
import { tmpdir } from "node:os";
import { setTimeout as sleep } from "node:timers/promises";
import puppeteer from "puppeteer-core";

const PATIENCE_MS = 180_000;
const { FLOCKSHIFT_BIN = "flockshift", FROM_DISK, SHOTS } = process.env;
export const PHONE = { width: 390, height: 800 };
export const DESK = { width: 1280, height: 800 };

/** Tries until `check` throws no more. @template T @param {() => Promise<T>} check */
export async function eventually(check) {
  for (const deadline = performance.now() + PATIENCE_MS; ; await sleep(200)) {
    try {
      return await check();
    } catch (error) {
      if (performance.now() > deadline) throw error;
    }
  }
}

export class Lab {
  dir = fs.mkdtempSync(`${tmpdir()}/page-`);
  config = `${this.dir}/lab/config.toml`;
  /** @type {import("puppeteer-core").Browser | undefined} */
  browser;
  /** @type {string[]} What scripts have thrown or the browser has blocked, in any tab. */
  faults = [];

  /** @param {string} line @returns {Promise<{ failure: Error | null, text: string }>} */
  attempt(line) {
    const options = { env: { ...process.env, FLOCKSHIFT_CONFIG: this.config }, cwd: this.dir, maxBuffer: 1 << 28 };
    return new Promise((done) => execFile(FLOCKSHIFT_BIN, line.split(" "), options, (failure, text) => done({ failure, text })));
  }

  /** @param {string} line @returns {Promise<any>} */
  async run(line, mayFail = false) {
    const { failure, text } = await this.attempt(`${line} --json`);
    if (failure && !mayFail) assert.fail(`${failure.message}\n${text}`);
    return JSON.parse(text);
  }

  /** Imports a flock to east. @param {string} path `FLOCK` or `PROJECT/FLOCK`. @param {Buffer} image */
  async load(path, image, vms = 1) {
    const [name, project = "default"] = path.split("/").reverse();
    fs.writeFileSync(`${this.dir}/${name}.raw`, image);
    const all = Array.from({ length: vms }, (_, n) => `[[vm]]\nname = "vm${n}"\ndisks = [{ name = "root", image = "${name}.raw" }]`);
    fs.writeFileSync(`${this.dir}/${name}.toml`, [`name = "${name}"`, ...all].join("\n"));
    await this.run(`import ${name}.toml east --project ${project}`);
    fs.rmSync(`${this.dir}/${name}.raw`);
  }

  /** @param {string} name @param {NodeJS.Signals} signal */
  async kill(name, signal = "SIGKILL") {
    /** @type {{ nodes: { name: string, pid: number }[] }} */
    const { nodes } = await this.run("dev status --dir lab");
    process.kill(nodes.find((node) => node.name === name)?.pid ?? assert.fail(`${name} does not run`), signal);
  }

  /** @param {string} site */
  access(site) {
    const section = fs.readFileSync(this.config, "utf8").split(`[sites.${site}]`)[1]?.split("\n[")[0] ?? "";
    return { urls: [...section.matchAll(/https:[^"]*/g)].map((it) => it[0]), token: section.match(/token = "(.*)"/)?.[1] ?? "" };
  }

  /** A tab at the site's first link node. @param {string} site @param {string} [password] */
  async open(site, password) {
    const args = ["--no-sandbox", "--no-proxy-server", "--host-resolver-rules=MAP * ~NOTFOUND, EXCLUDE 127.*"];
    const limits = { timeout: PATIENCE_MS, protocolTimeout: PATIENCE_MS };
    this.browser ??= await puppeteer.launch({ executablePath: "/usr/bin/chromium", acceptInsecureCerts: true, args, ...limits });
    const page = await (await this.browser.createBrowserContext()).newPage();
    page.setDefaultTimeout(PATIENCE_MS);
    page.on("pageerror", (error) => this.faults.push(String(error)));
    page.on("console", (message) => /Content Security Policy/.test(message.text()) && this.faults.push(message.text()));
    await page.setViewport(DESK);
    // The browser's clock is an hour ahead.
    await page.evaluateOnNewDocument(() => void Object.assign(Date, { now: () => Number(new Date()) + 3600_000 }));
    if (FROM_DISK) await serveFromDisk(page);
    const { urls: [url = ""], token } = this.access(site);
    const tab = new Tab(page, url);
    await tab.signIn(password ?? token);
    return tab;
  }

  async close() {
    await this.browser?.close();
    await this.run("dev down --dir lab");
    fs.rmSync(this.dir, { recursive: true });
    assert.deepEqual(this.faults, []);
  }
}

/** @param {import("puppeteer-core").Page} page */
async function serveFromDisk(page) {
  await page.setRequestInterception(true);
  page.on("request", (request) => {
    const { protocol, pathname } = new URL(request.url());
    if (protocol !== "https:" || request.url().endsWith("?") || pathname.startsWith("/v1/")) return request.continue();
    const contentType = pathname === "/" ? "text/html" : pathname.endsWith(".css") ? "text/css" : "text/javascript";
    return request.respond({ contentType, body: fs.readFileSync(new URL(`..${pathname === "/" ? "/index.html" : pathname}`, import.meta.url)) });
  });
}

export class Tab {
  /** @param {import("puppeteer-core").Page} page @param {string} url */
  constructor(page, url) {
    this.page = page;
    this.url = url;
  }

  /** @param {string} token */
  async signIn(token) {
    await this.page.setExtraHTTPHeaders({ Authorization: `Basic ${btoa(`anyone:${token}`)}` });
    // Otherwise a refusal would wait for someone to answer the browser's question.
    await this.page.authenticate({ username: "anyone", password: token });
  }

  /** Loads a view afresh, and waits until all its parts have their figures. @param {string} address */
  async go(address) {
    await this.page.goto("about:blank");
    await this.page.goto(`${this.url}/#/${address}`);
    await this.page.waitForFunction(() => document.querySelector("main:not(.stale) > *") && !document.querySelector(".loading"), { polling: 100 });
  }

  /** Of the first that fits. @param {string} selector */
  text = (selector) => this.page.$eval(selector, (it) => /** @type {HTMLElement} */ (it).innerText.replace(/\s+/g, " "));

  /** @param {string} selector @param {RegExp} pattern */
  shows = (selector, pattern) => eventually(async () => assert.match(await this.text(selector), pattern))
    .catch(async (error) => assert.fail(`${error.message}\n${selector} never matched ${pattern} in:\n${await this.text("body")}`));

  /** @param {string} within @param {string} name */
  figure = (within, name) => this.text(`${within} [data-total="${name}"] b`);

  /** The keys of a table's rows. @param {string} within */
  rows = (within = "#list") => this.page.$$eval(`${within} [data-row]`, (rows) => rows.map((row) => row.getAttribute("data-row")));

  /** @param {string[]} keys */
  lists = (keys, within = "#list") => eventually(async () => assert.deepEqual(await this.rows(within), keys));

  /** Unlike a click at a point, this cannot miss when the figures above it change. @param {string} selector */
  click = (selector) => eventually(() => this.page.$eval(selector, (it) => /** @type {HTMLElement} */ (it).click()));

  /** @param {string} words */
  async search(words) {
    await this.page.$eval("input#search", (box) => (box.focus(), box.select()));
    await this.page.keyboard.press("Backspace");
    await this.page.keyboard.type(words);
  }

  /** The chart has pixels of this colour. @param {string} name @param {string} tone */
  plots = (name, tone) => eventually(async () => assert.ok(await this.page.$eval(`[data-chart="${name}"] canvas`, (canvas, tone) => {
    const wanted = parseInt(getComputedStyle(document.body).getPropertyValue(`--${tone}`).slice(1), 16);
    const data = canvas.getContext("2d")?.getImageData(0, 0, canvas.width, canvas.height).data ?? [];
    const isNear = (/** @type {number} */ at) => [16, 8, 0].every((shift, n) => Math.abs((data[at + n] ?? 0) - ((wanted >> shift) & 255)) < 6);
    return data.some((alpha, at) => at % 4 === 3 && alpha > 128 && isNear(at - 3));
  }, tone), `the chart ${name} has nothing ${tone}`));

  /** Every one of these views fits a phone, and has no figure that went wrong. @param {string[]} addresses */
  async fitPhone(addresses, name = "") {
    await this.page.setViewport(PHONE);
    for (const address of addresses) {
      await this.go(address);
      await this.shoot(`${name}-${address.replace(/\/.*/, "-one") || "site"}`);
      const overflowing = await this.page.$$eval("body *", (all, width) => all.filter((it) => {
        const { left, right } = it.getBoundingClientRect();
        return it.checkVisibility() && !it.closest(".u-over") && (left < 0 || right > width);
      }).map((it) => it.outerHTML.slice(0, 200)), PHONE.width);
      assert.deepEqual(overflowing, [], address);
      assert.doesNotMatch(await this.text("body"), /NaN|undefined|null|false|Infinity|\[object/, address);
      const strays = await this.page.$$eval(".figures, .card, main", (all) => all.flatMap((it) => [...it.childNodes].map((node) => node.nodeValue?.trim()).filter(Boolean)));
      assert.deepEqual(strays, [], address);
    }
    await this.page.setViewport(DESK);
  }

  /** At the present width, and at a desk's. @param {string} name */
  async shoot(name) {
    const own = this.page.viewport() ?? DESK;
    for (const viewport of SHOTS ? new Set([own.width === PHONE.width ? PHONE : DESK, DESK]) : []) {
      await this.page.setViewport(viewport);
      await sleep(300);
      await this.page.screenshot({ path: `${SHOTS}/${name}-${viewport.width}.png`, fullPage: true });
      await this.page.setViewport(own);
    }
  }
}

/** A figure such as `2.5 MB` is within its rounding of so many bytes. @param {string} shown @param {number} expected */
export function assertBytes(shown, expected) {
  const [, amount, prefix] = shown.match(/^([\d.]+) ([kMGT]?)B/) ?? assert.fail(`${shown} is no size`);
  const value = Number(amount) * 1000 ** ["", "k", "M", "G", "T"].indexOf(prefix ?? "");
  assert.ok(Math.abs(value - expected) <= expected / 190, `${shown} is shown for ${expected} bytes`);
}

/** As the page writes a time of today, without its seconds. @param {string} time */
export const minuteOf = (time) => new Date(time).toTimeString().slice(0, 5);
