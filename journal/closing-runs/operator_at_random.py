"""An operator who never gives a false word does random things to two to four real sites, and looks for a second writer
or a whole-site command that is done over a flock which it left out. SEED and SECONDS_TO_RUN set the run. Needs root.

A site is failed over only while it is off, a flock is promoted by force only while its home is off, and a site is given up only if it never returns.
A seed does not replay, since timing differs.
In the control each returning site gets a false `site resume --force`, so second writers must be found."""

import json
import os
import random
import subprocess
import threading
import time
from collections import Counter
from contextlib import closing, suppress
from itertools import combinations, permutations

from cluster import uris
from nbd import Disk
from partitioned_sites import ALL, main
from verdict import CONTROL, until

SEED, SECONDS = int(os.environ["SEED"]), int(os.environ.get("SECONDS_TO_RUN", "240"))
R = random.Random(SEED)
BEGAN = time.time()


def say(*words):
    print(f"{time.time() - BEGAN:6.1f}", *words, flush=True)


class Operator:
    def __init__(self, s):
        self.s, self.sites = s, ["east", "west", "north", "south"][: R.choice([2, 3, 3, 4, 4])]
        self.off, self.gone, self.cuts, self.backups = {}, set(), set(), {}
        self.last, self.wrongs, self.counts = {it: {} for it in self.sites}, [], Counter()
        self.reports = {}
        self.lock, self.is_over, self.names, self.disturbed = threading.Lock(), False, 0, {}
        for site in self.sites:
            s.site(site, {f"{site}1": ALL, f"{site}2": "host"})
            s.run("site", "set", site, "--restart-after", "5s")
        for pair in combinations(self.sites, 2):
            s.run("site", "pair", *pair)
        for _ in range(4):
            self.make()
        for site in self.sites:
            self.back_up(site)

    def do(self, *words, timeout=25):
        try:
            done = self.s.execute(*words, timeout=timeout)
        except subprocess.TimeoutExpired:
            say(*words, "-> no answer")
            return None
        self.counts[" ".join(words[: 1 + (words[0] in ("site", "node"))]), not done.returncode] += 1
        say(
            *words,
            "->",
            "ok" if not done.returncode else " ".join((done.stderr or done.stdout).split())[:330],
        )
        with suppress(ValueError):
            return json.loads(done.stdout)

    def ask(self, *words):
        is_ok, reply = self.s.attempt(*words, timeout=4)
        return reply if is_ok else None

    def up(self):
        return [it for it in self.sites if it not in self.off]

    def living(self, site):
        if reply := self.ask("ls", site):
            return {
                it["name"]: it["state"]
                for it in reply["flocks"]
                if it["state"] != "copy" and it["home"] == site
            }

    def wrong(self, text):
        if text not in self.wrongs:
            self.wrongs.append(text)
            say("WRONG", text)

    def probe(self):
        """Two sites write one flock if one confirms a write between two of the other's on one connection."""
        while not self.is_over:
            where = {}
            for site in self.up():
                for name in self.living(site) or ():
                    where.setdefault(name, []).append(site)
            for name, sites in where.items():
                shown = {it: self.ask("show", f"{it}:{name}") for it in sites}
                served = {
                    site: uri
                    for site, it in shown.items()
                    if it
                    for uri in uris(it).values()
                    if uri
                }
                self.counts["two homes on record", True] += len(sites) > 1
                with self.lock:
                    for pair in (
                        combinations(served, 2)
                        if len(served) > 1
                        else [tuple(served) * 2]
                        if served
                        else []
                    ):
                        with (
                            suppress(Exception),
                            closing(Disk(served[pair[0]], 1)) as a,
                            closing(Disk(served[pair[1]], 1)) as b,
                        ):
                            for disk in a, b, a:
                                disk.write(0, os.urandom(4096))
                                disk.flush()
                            self.counts["write", True] += 3
                            if pair[0] != pair[1] and a.read(4096, 16) == b.read(4096, 16):
                                self.wrong(f"{name} has two writers: {pair}")
            time.sleep(0.7)

    def flock(self, site=None):
        site = site or R.choice(self.up())
        return f"{site}:{R.choice(list(self.living(site) or ['none']))}"

    def some_flock(self):
        return next(
            (it for _ in range(6) if not (it := self.flock()).endswith(":none")),
            f"{self.up()[0]}:none",
        )

    def other(self, site):
        return R.choice(
            [it for it in self.sites if it != site.split(":")[0] and it not in self.gone]
            or self.sites
        )

    def make(self, name=None, site=None):
        self.names += 1
        name, site = name or f"f{self.names}", site or R.choice(self.up())
        with suppress(Exception):
            self.s.load(site, name, {"vm": os.urandom(1 << 16)}, timeout=15)
            self.do("launch", f"{site}:{name}", "--disks-only", timeout=8)
            self.do("protect", f"{site}:{name}", self.other(site), "--every", "2s")

    def back_up(self, site=None):
        site = site or R.choice(self.up())
        file = f"{site}-{time.time_ns()}.json"
        if self.do("site", "backup", site, file):
            self.backups.setdefault(site, []).append(file)

    def restore(self, site=None):
        site = site or R.choice([it for it in self.sites if it not in self.gone])
        with self.lock:
            self.s.stop(f"{site}1")
        file = R.choice(self.backups[site])
        said = self.s.attempt(
            "site", "restore", file, "--dir", self.s.home / f"{site}1/node", "--force"
        )
        self.counts["site restore", said[0]] += 1
        say("restore", file, str(said)[:200])
        self.disturbed[site] = time.time()
        self.switch_on(site)

    def switch_off(self, site=None):
        if len(self.up()) < 2:
            return None
        site = site or R.choice(self.up())
        # What each partner should know that it runs.
        known = self.living(site) or {}
        time.sleep(1)
        still = self.living(site) or {}
        self.last[site] = {
            it: {name for name in known if name in still}
            for it in self.up()
            if frozenset((it, site)) not in self.cuts
            and max(self.disturbed.get(x, 0) for x in (it, site)) < time.time() - 15
        }
        with self.lock:
            self.off[site] = time.time()
            self.s.stop(f"{site}1", f"{site}2")
        say("off", site, known)
        return site

    def switch_on(self, site=None):
        if not (site := site or R.choice([it for it in self.off if it not in self.gone] or [None])):
            return
        for node in f"{site}1", f"{site}2":
            if self.s.exit_status(node) is not None:
                self.s.start(node)
        self.off.pop(site, None)
        self.disturbed[site] = time.time()
        say("on", site, bool(until(lambda: self.ask("ls", site), 15, 0.3)))
        if CONTROL:
            self.do("site", "resume", site, "--force")
        self.launch(site)

    def cut(self, pair=None):
        pair = frozenset(pair or R.sample(self.sites, 2))
        if pair not in self.cuts:
            self.s.cut(*([f"{it}1", f"{it}2"] for it in pair), table="".join(sorted(pair)))
            self.cuts.add(pair)
            say("cut", *pair)

    def heal(self, is_all=False):
        for pair in [it for it in sorted(self.cuts, key=sorted) if is_all or R.random() < 0.7]:
            self.s.heal("".join(sorted(pair)))
            self.cuts.remove(pair)
            self.disturbed |= dict.fromkeys(pair, time.time())
            say("heal", *pair)

    def launch(self, site=None):
        site = site or R.choice(self.up())
        threads = [
            threading.Thread(
                target=self.do,
                args=("launch", f"{site}:{it}", "--disks-only"),
                kwargs={"timeout": 5},
            )
            for it in self.living(site) or ()
        ]
        [it.start() for it in threads]
        [it.join() for it in threads]

    def plan(self, verb, source, target, *flags):
        before = self.living(source) if source not in self.off else None
        dry = self.do("site", verb, source, target, "--dry-run", timeout=12)
        if dry and dry.get("ready"):
            named = {it["flock"] for it in dry["flocks"] + dry.get("left_out", [])}
            if before and (left := set(before) & set(self.living(source) or ()) - named):
                self.wrong(f"{verb} {source} {target} is ready without {left}")
        if (
            not (job := self.do("site", verb, source, target, "--detach", *flags))
            or "job" not in job
        ):
            return
        if R.random() < 0.3:
            R.choice(
                [
                    self.make,
                    self.clone,
                    self.cut,
                    self.move,
                    self.back_up,
                    self.rehearse,
                    self.lose_host,
                ]
            )()
        until(lambda: (self.ask("job", "show", job["job"]) or {}).get("ended"), 30, 0.5)
        report = self.ask("job", "show", job["job"]) or {}
        if not report.get("ended"):
            self.do("job", "cancel", job["job"], timeout=5)
            if verb == "failover":
                until(lambda: (self.ask("job", "show", job["job"]) or {}).get("ended"), 30, 0.5)
        rows = {
            it["flock"]: (it["state"], it.get("error") or it.get("note"))
            for it in report.get("flocks", [])
        }
        left_out = {it["flock"]: it["reason"] for it in report.get("plan", {}).get("left_out", [])}
        say("REPORT", verb, source, target, report.get("state"), rows, left_out)
        self.reports[verb, target] = report.get("state"), rows
        self.counts[f"{verb} done", report.get("state") == "done"] += 1
        self.counts[f"flocks taken by {verb}", True] += sum(it[0] == "done" for it in rows.values())
        if report.get("state") != "done":
            return
        if verb == "failover":
            left = self.last[source].get(target, set()) - set(rows)
            left -= {name for site in self.up() for name in self.living(site) or ()}
        else:
            left = set(before or ()) & set(self.living(source) or ()) - set(left_out)
        if left:
            self.wrong(f"{verb} {source} {target} is done without {left}")

    def disaster(self):
        lost = R.choice(list(self.off)) if self.off and R.random() < 0.5 else self.switch_off()
        if not lost:
            return
        standbys = R.sample(self.up(), min(len(self.up()), R.choice([1, 3, 3])))
        self.reports = {}
        for site in standbys:
            if R.random() < 0.1:
                self.restore(site)
                self.last[lost].pop(site, None)
        threads = [
            threading.Thread(target=self.plan, args=("failover", lost, it, "--force"))
            for it in standbys
        ]
        [it.start() for it in threads]
        [it.join() for it in threads]
        self.account_for(lost, standbys)
        if lost in self.gone or R.random() < 0.25:
            return
        for site in self.sites:
            if site != lost and R.random() < (0.7 if site in standbys else 0.2):
                self.cut((site, lost))
        if R.random() < 0.25:
            self.restore(R.choice(standbys))
        self.restore(lost) if R.random() < 0.3 else self.switch_on(lost)
        for _ in range(2):
            R.choice(
                [
                    self.move,
                    self.copy,
                    self.promote,
                    self.evacuate,
                    self.lose_host,
                    self.drain,
                    self.go_back,
                    self.unpair,
                    self.pair,
                ]
            )(lost)

    def account_for(self, lost, standbys):
        """If every site's failover is done, the flocks run somewhere. Those that are left may be promoted by hand."""
        lists = [self.living(it) for it in self.up()]
        if None in lists:
            return
        homeless = set().union(*self.last[lost].values()) - set().union(*lists)
        reports = [
            self.reports.get(("failover", it), (None, {})) for it in self.sites if it != lost
        ]
        for name in homeless:
            notes = [rows.get(name) for _, rows in reports]
            if all(state == "done" for state, _ in reports) and "--off" not in str(notes):
                say("SKIPPED BY ALL", name, notes)
                self.counts["skipped by all", True] += 1
            if R.random() < 0.5:
                time.sleep(max(0, max(self.off.values()) + 9 - time.time()))
                if self.do("promote", f"{(site := R.choice(standbys))}:{name}", "--force"):
                    self.launch(site)

    def drop_copy(self):
        site = R.choice(self.up())
        if names := [
            it["name"]
            for it in (self.ask("ls", site) or {"flocks": []})["flocks"]
            if it["state"] == "copy"
        ]:
            self.do("rm", f"{site}:{R.choice(names)}", "--yes", timeout=8)

    def give_up(self):
        if len(self.sites) - len(self.gone) > 2 and (
            left := [it for it in self.off if it not in self.gone]
        ):
            self.gone.add(lost := R.choice(left))
            for site in self.up():
                self.do("site", "unpair", site, lost, "--force")

    def evacuate(self, site=None):
        site = site or R.choice(self.up())
        self.plan("evacuate", site, self.other(site), "--force", "--timeout", "1s")

    def failback(self):
        site = R.choice(self.up())
        self.plan("failback", site, self.other(site), "--force", "--timeout", "1s")

    def move(self, site=None):
        flock = self.flock(site) if site else self.some_flock()
        self.do("move", flock, self.other(flock), "--detach", "--force", "--timeout", "1s")
        time.sleep(R.choice([0, 0.05, 0.3, 2]))

    def copy(self, site=None):
        flock = self.flock(site) if site else self.some_flock()
        self.do("copy", flock, self.other(flock), timeout=4)

    def protect(self):
        flock = self.some_flock()
        self.do(
            "protect",
            flock,
            *R.choice(
                [[self.other(flock), "--every", "2s", "--yes"]] * 4
                + [["--off"], ["--no-standby", "--yes"]]
            ),
            timeout=8,
        )

    def promote(self, site=None):
        site = site or R.choice(self.up())
        if names := [it["name"] for it in (self.ask("ls", site) or {"flocks": []})["flocks"]]:
            self.do("promote", f"{site}:{R.choice(names)}", timeout=12)
            self.launch(site)

    def clone(self):
        self.names += 1
        flock, name = self.some_flock(), f"c{self.names}"
        self.do("snapshot", f"{flock}@{name}", timeout=8)
        self.do("launch", f"{flock}@{name}", "--as", name, "--disks-only", timeout=8)
        return flock

    def replace(self):
        """A rename is a clone and a deletion. The old name may then go to a new flock."""
        site, name = self.clone().split(":")
        self.do("stop", f"{site}:{name}", "--force", timeout=8)
        self.do("rm", f"{site}:{name}", "--yes", timeout=8)
        if R.random() < 0.6:
            self.make(name, site)

    def go_back(self, site=None):
        flock = self.flock(site) if site else self.some_flock()
        self.do("stop", flock, "--force", timeout=8)
        self.do("restore", flock, "--before", "3s", timeout=8)
        self.do("launch", flock, "--disks-only", timeout=8)

    def rehearse(self):
        site = R.choice(self.up())
        self.do("site", "rehearse", self.other(site), site, "--keep", "20s", timeout=12)

    def lose_host(self, site=None):
        site = site or R.choice(self.up())
        with self.lock:
            self.s.stop(f"{site}2")
        say("host of", site, "is lost")
        time.sleep(8) if R.random() < 0.6 else self.do("site", "relaunch", site)
        if site not in self.off and self.s.exit_status(f"{site}2") is not None:
            self.s.start(f"{site}2")

    def drain(self, site=None):
        site = site or R.choice(self.up())
        self.do("site", "relaunch", site, timeout=12)

    def unpair(self, site=None):
        site = site or R.choice(self.up())
        self.do("site", "unpair", site, self.other(site), timeout=12)

    def pair(self, site=None):
        for pair in permutations(self.up(), 2):
            if frozenset(pair) not in self.cuts and pair[1] not in str(
                (self.ask("status", pair[0]) or {}).get("link", pair[1])
            ):
                self.do("site", "pair", *pair, timeout=12)
                self.disturbed |= dict.fromkeys(pair, time.time())


def trial(s, control):
    o = Operator(s)
    say("sites", o.sites)
    deeds = {
        o.disaster: 4,
        o.heal: 5,
        o.switch_on: 4,
        o.launch: 2,
        o.move: 4,
        o.back_up: 2,
        o.pair: 2,
    }
    rest = o.make, o.restore, o.cut, o.give_up, o.evacuate, o.failback, o.copy, o.protect, o.promote
    rest += (
        o.clone,
        o.replace,
        o.go_back,
        o.rehearse,
        o.lose_host,
        o.unpair,
        o.switch_off,
        o.drop_copy,
    )
    deeds |= {it: R.choice([0.3, 1, 2]) for it in rest}
    threading.Thread(target=o.probe, daemon=True).start()
    while time.time() < BEGAN + SECONDS and not o.wrongs:
        R.choices(list(deeds), list(deeds.values()))[0]()
    o.heal(is_all=True)
    for site in set(o.off) - o.gone:
        o.switch_on(site)
    o.pair()
    time.sleep(12)
    for site in o.up():
        o.launch(site)
    time.sleep(4)
    o.is_over = True
    for site in o.up():
        status = o.ask("status", site) or {}
        say("END", site, o.living(site), status.get("state"), status.get("problems"))
    print(
        "COUNTS",
        json.dumps(
            {f"{name}{'' if is_ok else ' (not)'}": n for (name, is_ok), n in o.counts.items()}
        ),
    )
    return not o.wrongs, f"wrong: {o.wrongs}"


main(trial)
