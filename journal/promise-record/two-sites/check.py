#!/usr/bin/env python3
"""Checks a record. Usage: check.py RECORD_FOLDER. Exits 0 if all held, 1 if a promise broke, 2 if the harness failed."""
import json, re, sys
from collections import Counter, defaultdict
from datetime import datetime
from fnmatch import fnmatch
from pathlib import Path
from cluster import Sparse, other
INF = float("inf")
BEYOND = ("rack", "rack_cut", "rack_and_one", "all_storage", "all_nodes", "rack_power", "storage_power", "site_power")

def load(folder):
    events = [json.loads(line, object_hook=Sparse) for p in Path(folder).glob("*.jsonl") for line in open(p) if line.endswith("\n")]
    return sorted(events, key=lambda e: e["t"])

def stamp(text): return datetime.fromisoformat(re.sub(r"(\.\d{6})\d*", r"\1", text).replace("Z", "+00:00")).timestamp()
def meet(one, other): return [(max(a, c), min(b, d)) for a, b in one for c, d in other if max(a, c) <= min(b, d)]

class History:
    """For each cell and value, the times at which the cell may have held it."""
    def __init__(self, events):
        self.windows, self.open, self.seams = defaultdict(dict), defaultdict(dict), defaultdict(list)
        for e in events:
            if e["e"] == "write":
                for cell in e.get("seams") or []: self.seams[e["disk"], cell].append((e["t0"], e["t"] if e["ok"] else INF))  # A write in flight may tear at each MiB.
                for cell, value in e["cells"]: self.put(e["disk"], cell, value, e["t0"], e["t"] if e["ok"] else None)
            elif e["e"] == "set":
                for disk, (size, values) in e["disks"].items():
                    for cell, value in {**dict.fromkeys(self.open[disk], 0), **dict(enumerate(values)), -1: size}.items():
                        self.put(disk, cell, value, e["t0"], e["t"])
    def put(self, disk, cell, value, t0, t1):
        if cell not in self.open[disk]:
            first = [-INF, INF]; self.open[disk][cell] = [first]; self.windows[disk][cell] = {None if cell < 0 else 0: [first]}
        if t1:
            for window in self.open[disk][cell]: window[1] = t1
            self.open[disk][cell] = []
        window, same = [t0, INF], self.windows[disk][cell].setdefault(value, [])
        if same and same[-1][1] >= t0: window = same[-1]; window[1] = INF
        else: same.append(window)
        self.open[disk][cell].append(window)
    def when(self, disk, cell, value):
        return self.windows[disk].get(cell, {None if cell < 0 else 0: [(-INF, INF)]}).get(value) or self.seams.get((disk, cell), [])
    def instants(self, disks, only=None):
        """When the whole flock may have looked like this, and if never, why."""
        times = [(-INF, INF)]
        for disk in only or {*self.windows, *disks}:
            size, values = disks.get(disk, (None, []))
            for cell, value in {**dict.fromkeys(self.windows[disk], 0), **dict(enumerate(values)), -1: size}.items():
                if value is None and cell >= 0: continue  # A hole.
                own = self.when(disk, cell, value)
                if not own: return [], f"bytes: {disk} cell {cell} holds {value}, which was never written"
                if not (both := meet(times, own)): return [], f"torn: {disk} cell {cell} is of {own[-3:]}, others of {times[-3:]}"
                times = both
        return times, None

SAVES = ("before-", "fenced-", "salvaged-")

class Judge:
    def __init__(self, events):
        self.checked, self.broken, self.faults, self.events, latest = Counter(), [], [], events, {}
        self.flocks, self.times, self.finals = defaultdict(list), {}, {}
        for e in events:
            if e["e"] == "fault" and e["site"] != "link": latest[e["site"]] = f = {**e, "end": INF}; self.faults.append(f)
            if e["e"] == "healthy": latest[e["site"]]["end"] = e["t"]
            if "flock" in e: self.flocks[e["flock"]].append(e)
        for name, mine in self.flocks.items(): self.contents(name, mine); self.snapshots(mine); self.holes(mine); self.guest(name, mine)
        self.sites(); self.plans()
    def rule(self, ids, holds, e, why=""):
        self.checked.update(ids.split())
        if not holds: self.broken.append((ids, why, {k: v for k, v in e.items() if k not in ("disks", "cells", "holes")}))
    def during(self, t0, t1, test): return any(f["t"] <= t1 and t0 <= f["end"] and test(f) for f in self.faults)
    def beyond(self, e): return self.during(e["t0"], e["t"], lambda f: f["kind"] in BEYOND)
    def skewed(self, t0, t1): return self.during(t0, t1, lambda f: f["kind"] == "clock")

    def sites(self):
        rule, outcomes = self.rule, {}
        for e in self.events:
            kind = e["e"]
            if kind in ("stuck", "panic", "exit"): rule("S22", False, e, kind)
            elif kind in ("healthy", "finished"): rule("S22", True, e)
            elif kind == "cmd" and e["status"] is not None:
                out, verb = e["out"], e["words"][0]
                rule("R15", out["code"] != "no json" and (e["status"] == 0 or e["status"] == 1 and out["code"] and out["error"]), e, "status or JSON")
                if verb == "verify" and "ok" in out: rule("P4 B4 S21", (out["ok"] or out["missing_bytes"]) and not out["missing"] or self.beyond(e), e, "verify found chunks missing")
                if verb == "status" and not e["status"]:
                    brief = {**e, "out": out["problems"]}
                    rule("P4 S10", not out["damaged"] or self.beyond(e), brief, "status lists damage")
                    rule("R1", not out["healthy"] or all(n["up"] for n in out["nodes"]), brief, "healthy with a node down")
                    rule("R2", out["state"] != "ok" or not out["problems"], brief, "ok with problems")
                if verb == "gc" and not e["status"]: rule("P4 G1", self.beyond(e) or not any("missing" in w for w in out["warnings"]), e, "gc found chunks missing")
            elif kind == "zombie": rule("P7 D8 D11 H8", e["answer"] != 0, e, "a fenced writer's write was acknowledged")
            elif kind == "homes": rule("P7 M1", len(e["homes"]) == 1, e, "not exactly one home")
            elif kind == "repeat": rule("R11", e["ok"] and not e["acted"], e, "a repeated request was refused, or acted again")
            elif kind == "size": rule("I14", not e["confirmed"] or e["size"] >= e["expected"], e, "a new connection has the old size")
            elif kind == "served": rule("I13 I15", e["sizes"] == e["expected"], e, "other disks or sizes than were confirmed")
            elif kind == "job" and (job := e["job"])["state"] in ("done", "failed", "cancelled"): rule("M16", outcomes.setdefault(job["job"], job["state"]) == job["state"], e, "two outcomes")
            elif kind == "moved":
                job = e["job"]; rule("M1 M2 M10 M18", (e["home"] != e["source"]) == job["launched"] or job["state"] == "failed", e, "the job and the flock's home disagree")
                if job["pause_ms"]: rule("L2", job["pause_ms"] <= 3000 or self.faults, e, "a pause over --max-pause with no fault")
            elif kind == "emptied":
                rule("G2", e["stored"] == 0 or e["flocks"] or e["imports"], e, "bytes are left")
                rule("I20", not e["flocks"] or any(x["e"] in ("stuck", "harness") for x in self.events), e, "a deleted flock is back")
            elif kind == "progress": rule(e["ids"], e["ok"], e, "no progress")
            elif kind == "swept": rule(e["ids"], e["stored"] == 0, e, "bytes are left after five cycles with one node down")
            elif kind == "crossed":
                rule(e["ids"], e["state"] == "done" and e["bytes"] <= e["allowed"], e, "too much crossed the link")
                if e["resumed"]: rule("P5", e["resumed"][1] <= e["resumed"][0] + e["size"] / 10, e, "more than bytes_remaining and a tenth")
                if e["trouble"] in ("none", "held"): rule("P6", e["again"] == 0, e, "chunks crossed twice with no fault")
            elif kind == "seen_down": rule("R1 R6", e["node"] not in e["up"] and not e["healthy"], e, "a node that was killed 5 s ago is up")
            elif kind == "may_stop": rule("S20", not e["ok"], e, "ok-to-stop passed with another rack's node down")
            elif kind == "dismissed": rule("S18 Q26", e["status"] == 3, e, "a drained and removed node did not exit with 3")
            elif kind == "recovered": rule("C8", not e["expected"] or not e["ok"] or e["out"]["lost_nothing"], e, "a recovery beside a working catalog gave changes up")
            elif kind == "backed_up": rule("C10", not e["is_plain"], e, "a plain backup in spite of its key")
            elif kind == "newer_log": rule("C11", not e["ok"], e, "a restore passed over a newer log unforced")
            elif kind == "after_restore": rule("C8" if e["is_whole"] else "W19 W20", e["homes"] == [e["was"]] or e["was"] == e["site"] and not e["is_whole"], e, "the flock has another home")
            elif kind == "revoked": rule("Q1" + " C18" * (e["after"] != "revoke"), e["code"] == "unauthorized", e, "a revoked token works")
            elif kind == "denied": rule("Q2 Q3 Q4" + " E18" * ("evacuate" in e["words"]), e["code"] == "forbidden", e, "a role was not refused")
            elif kind == "usage":
                rule("Q8 Q11", all(e["usage"][k] <= most for k, most in e["quota"].items()), e, "over a quota")
                if e["snapshots"] is not None and "left" in e: rule("Q9", 0 <= e["snapshots"] - e["usage"]["snapshots"] <= e["left"], e, "usage is not what `show` lists")
            elif kind == "never_refused": rule("Q11", "quota" not in e["error"], e, "a quota refused stop or rm")
            elif kind == "audited": rule("Q14", e["entries"] > 0, e, "a snapshot is not in the audit log")
            elif kind == "paged": rule("R14", e["whole"] == e["paged"], e, "pages differ from the list")

    def contents(self, name, mine):
        """Reads and images, against what was written."""
        rule, history, first = self.rule, History(mine), {}
        cuts = {e["snap"]: (e["t0"], e["t"]) for e in reversed(mine) if e["e"] == "cut"}
        created = {n: stamp(at) for e in mine if e["e"] == "listed" for n, at in e["snapshots"].items()}
        def till_set(e): return e["t0"] - 1, next((x["t"] for x in mine if x["e"] == "set" and x["t"] > e["t"]), e["t"]) + 1
        forks = [till_set(e) for e in mine if e["e"] in ("promoted", "rolled_back")]  # The model has one home.
        restored = min((e["t0"] for e in mine if e["e"] == "rolled_back"), default=INF)
        power_cut = min((f["t"] for f in self.faults if f["kind"] == "site_power"), default=INF)
        for e in mine:
            if e["e"] == "write" and e["ok"] and sum(n for k, _, _, n in e["requests"] if k == 1 and n >= 256 << 10) >= 2 << 20: self.checked["streams"] += 1
            if e["e"] == "read" and not e["error"]:
                bad = [(c, v, history.when(e["disk"], c, v)[-2:]) for c, v in e["cells"] if not meet([(e["t0"], e["t"])], history.when(e["disk"], c, v))]
                rule(e["ids"] or ("D4" if e["kind"] else "P1 D1 D2 D3" + " P3 B3" * e["lazy"] + " S6 D6" * (e["t"] > power_cut)), not bad, e, f"{len(bad)} cells read wrongly: {bad[:3]}")
            elif e["e"] == "image":
                snap = e["snap"]
                if old := first.get(snap):
                    same = old["disks"] == e["disks"] or old["disks"].keys() == e["disks"].keys() and all(
                        size == old["disks"][k][0] and all(a == b or None in (a, b) for a, b in zip(values, old["disks"][k][1])) for k, (size, values) in e["disks"].items())
                    rule("P1 I8 S2" + " P3" * (e["how"] == "early clone") + " W27 W29" * bool(old["holes"]) + " C22" * (e["t"] > restored), same, e, "two readings of a snapshot differ")
                    if not old["holes"]: continue
                first[snap] = e
                if e["t"] > restored and snap.startswith(("salvaged", "after", "fenced", "before")):
                    for disk in e["disks"]: times, why = history.instants(e["disks"], [disk]); rule("C21", bool(times), e, why)
                    continue
                times, why = history.instants(e["disks"]); self.times[name, snap] = times
                rule(("P2 B2" if not why or why.startswith("torn") else "P1") + " W24" * bool(e["holes"]), bool(times), e, why)
                ids = "I18 I19" if snap.startswith("before") else "W16 E9" if snap.startswith("fenced") else "P1 P2 B1"
                if times and snap in cuts: rule(ids, bool(meet(times, [cuts[snap]])), e, f"the cut is of {times[-2:]}, but the command ran {cuts[snap]}")
                elif times and snap.startswith("auto") and snap in created and not self.skewed(0, INF) and not meet(forks, [(created[snap],) * 2]):
                    rule("W1", times[-1][1] >= created[snap] - .05, e, f"dated {created[snap]} but of {times[-2:]}")
        for e in mine:
            if e["e"] == "listed" and (p := e["protection"]) and p["age_s"] is not None and (times := self.times.get((name, p["snapshot"]))):
                if not self.skewed(0, e["t"]) and not meet(forks, [(e["t0"] - p["age_s"], e["t"])]):
                    rule("W9", times[-1][1] >= e["t0"] - p["age_s"] - .05, e, f"the copy is older than age_s: {times[-1:]}")
            elif e["e"] == "promoted":
                def is_last(snap): return bool(meet(self.times.get((name, snap), []), [(e["quiet"],) * 2]))
                rule("W16 I19", e["kept"] or any(map(is_last, [e["snap"], *e["newest"]])), e, "no snapshot has the old home's last writes")
                if e["plan"]: rule("E9", e["kept"] or is_last(e["snap"]), e, "the writes after the last copy are in no `fenced-…`")

    def snapshots(self, mine):
        """Which snapshots each site lists, against commands, locks and keep rules."""
        rule, known, deleted, locks, last = self.rule, defaultdict(dict), defaultdict(dict), defaultdict(dict), {}
        for e in mine:
            kind, site = e["e"], e["site"]
            def is_locked(snap): return locks[site].get(snap, (0, 0))[1] > e["t"]
            if kind == "unreadable":
                pruned = e["reply"]["code"] == "not_found" and e["snap"].startswith(("auto", "move"))
                if e["snap"].startswith("before-restore") and "still arriving" in e["reply"]["error"]: known[site].pop(e["snap"], None); continue  # It saved an arriving flock.
                rule("P1 B1", pruned or self.beyond(e), e, "a saved snapshot could not be exported")
            elif kind == "saved": known[site][e["snap"]] = e["t"]; deleted[site].pop(e["snap"], None)
            elif kind == "rolled_back": known[site] = {n: t for n, t in known[site].items() if t < e["since"]}; deleted[site].clear(); last.pop(site, None)
            elif kind == "deleting" and e["snap"] != "*": known[site].clear() if e["snap"] == "all" else known[site].pop(e["snap"], None); last.pop(site, None)
            elif kind == "locked": locks[site][e["snap"]] = e["t"], max(e["until"], locks[site].get(e["snap"], (0, 0))[1])
            elif kind == "removed" and locks[site]: rule("Q19", not any(map(is_locked, locks[site])), e, "a flock with a locked snapshot was deleted")
            elif kind == "pruned":
                removed = known[site].copy() if e["removed"] is None else e["removed"]; view = last.pop(site, None)
                if e["removed"] is not None:
                    rule("I19", not any(n.startswith(SAVES) for n in removed), e, "prune deleted saved writes")
                    plain = [n for n in e["before"] if not n.startswith(SAVES) and (n in removed or n in e["kept"])]
                    if view and view["protection"]: rule("W6", not any(n.startswith("auto") for n in removed), e, "prune deleted a schedule's snapshot"); plain = [n for n in plain if not n.startswith("auto")]
                    dates = {n: stamp(view["snapshots"][n]) for n in e["before"] if view and n in view["snapshots"]}; is_plain = e["within"] and dates and not self.skewed(0, e["t"]) and set(e["kept"]) <= set(dates)
                    safe = plain[-max(e["last"], 5 * bool(e["within"])):] + [n for n in plain if is_plain and dates[n] > max(dates.values()) - e["within"]]
                    rule("W4" + " W5" * bool(e["within"]), not set(safe) & set(removed), e, "prune deleted what a rule keeps")
                for n in removed: known[site].pop(n, None)
            elif kind == "sending": deleted[site].pop(e["snap"], None)
            elif kind == "deleted":
                deleted[site][e["snap"]] = e["t"]
                if e["snap"] in locks[site]: rule("Q19 Q20 Q22", not is_locked(e["snap"]), e, "a locked snapshot was deleted")
            elif kind == "went_back" and site in last:
                fit = [n for n, at in last[site]["snapshots"].items() if stamp(at) < stamp(e["before"]) and not n.startswith(SAVES)]
                # Since 0.9.0 it passes over a snapshot that was still being made at that time.
                rule("I18", e["snap"] in fit and all(n.startswith("auto") or any(s["e"] == "saved" and (s["site"], s["snap"]) == (site, n) and stamp(e["before"]) < s["t"] < e["t"] for s in mine) for n in fit[fit.index(e["snap"]) + 1:]), e, f"--before should take the last of {fit[-3:]}")
            elif kind == "listed":
                lost = [n for n, t in known[site].items() if t < e["t0"] and n not in e["snapshots"] and n not in e.get("arriving", []) and not n.startswith(("auto", "move"))]
                rule("P1 C2 W6", not lost, e, f"snapshots vanished: {lost}")
                for n in lost: del known[site][n]
                back = [n for n, t in deleted[site].items() if t < e["t0"] and n in e["snapshots"] and not n.startswith(("auto", "move"))]
                rule("I20 C1", not back, e, f"deleted snapshots are back: {back}")
                for n, (t, until) in locks[site].items():
                    if t < e["t0"] and is_locked(n): rule("Q19 Q20 Q22", n in e["snapshots"] and n in e["locks"], e, f"{n} is locked until {until}, and is gone or unlocked")
                if (p := e["protection"]) and (was := last.get(site)) and was["protection"] and was["t"] < e["t0"]:
                    autos = [sum(n.startswith("auto") for n in x["snapshots"]) for x in (was, e)]
                    rule("W4 W7", autos[1] >= min(autos[0], p["keep"]["last"]), e, "a schedule keeps too few")
                for n in e["snapshots"]: known[site].setdefault(n, e["t"])
                last[site] = e

    def holes(self, mine):
        """Bytes that were written since the flock came are never a hole."""
        if not any(e["e"] == "arriving" for e in mine): return
        closed, since = defaultdict(list), None
        def written(disk, t, a, b): return sorted((x, y) for at, x, y in closed[disk] if at < t and x < b and a < y)
        cuts = {e["snap"]: e["t0"] for e in mine if e["e"] == "cut"}
        for e in mine:
            kind = e["e"]
            if kind == "arriving": closed.clear(); since = e["t"]
            elif kind == "set":
                for disk in e["disks"]: closed[disk] = []
            elif kind == "write" and e["ok"] and since and e["t0"] > since: closed[e["disk"]] += [(e["t"], at, at + n) for _, _, at, n in e["requests"]]
            elif kind == "read" and e["error"] == "errno 5" and since and not e["is_fenced"]:
                at, end = e["at"]
                for x, y in written(e["disk"], e["t0"], at, end): at = max(at, y) if x <= at else at
                self.rule("W26", at < end, e, "a read of bytes that had all been written since failed")
            elif kind == "image" and e["holes"] and e["snap"] in cuts:
                bad = [(h, w[:2]) for h in e["holes"] if (w := written(h[0], cuts[e["snap"]], *h[1:]))]
                self.rule("W24 W26", not bad, e, f"written bytes are listed as missing: {bad[:2]}")
            elif kind == "holes_reported": self.rule("W28", e["state"] != "ok" and not e["verified"] and not e["exported"], e, "holes were passed over")
            elif kind == "filled": self.rule("W29", e["ok"] is not False, e, "holes did not fill in 70 s with their source back")

    def guest(self, name, mine):
        boots = 0
        for e in [e for e in mine if e["e"] == "console"]:
            self.rule("P8 L1", "FLOCK-FAILED" not in e["line"], e, "the guest found its memory or disk wrong")
            if "FLOCK-READY" in e["line"]:
                boots += 1; host = self.during(e["t"] - 60, e["t"], lambda f: "h" in f["node"] or f["kind"] in ("host_and_storage", "all_nodes", "power", "site_power"))
                self.rule("P8 L7", boots == 1 or host, e, "the guest booted again with no host fault")
        numbers = Counter(m[1] for e in mine if e["e"] == "console" and (m := re.fullmatch(r"FLOCK-WROTE (\d+)", e["line"])))
        if numbers: self.rule("P8", max(numbers.values()) == 1, {"flock": name}, f"written twice: {[n for n, c in numbers.items() if c > 1][:9]}")

    def plans(self):
        """Each plan's report, against where the flocks were before and after."""
        displaced = {}
        def note(name, source): displaced[name] = None if displaced.get(name) == other(source) else source
        for e in self.events:
            if e["e"] == "by_hand": displaced[e["name"]] = None
            elif e["e"] == "evacuated":
                for name in e["names"]: note(name, e["source"])
            elif e["e"] == "dry_run":
                def homes(seen): return {n: [s for s in at if at[s]["state"] not in (None, "copy")] for n, at in seen.items()}
                self.rule("E4", homes(e["before"]) == homes(e["after"]), e, "a dry run moved a flock")
            elif e["e"] == "failover_again":
                up = [i["flock"] for i in e["first"]["flocks"] if i["state"] == "done"]
                self.rule("E8", not any(i["flock"] in up and i["snapshot"] for i in e["job"]["flocks"] or []), e, "a second failover promoted a flock again")
            if e["e"] != "plan": continue
            job, source, to, kind = e["job"], e["source"], other(e["source"]), e["kind"]; items = {i["flock"]: i for i in job["flocks"] or []}
            self.rule("E12", job["state"] != "done" or all(i["state"] in ("done", "skipped") for i in items.values()), e, "done, but not every flock")
            for name, before in e["before"].items():
                item, after = items.get(name, Sparse()), e["after"][name][to]; was = before[source]
                def rule(ids, holds, why): self.rule(ids, holds, dict(t=e["t"], kind=kind, how=e["how"], job=job["job"], name=name, item=item, before=before, after=e["after"][name]), why)
                if was["state"] in (None, "copy"): continue
                has_moved, fits = after["state"] not in (None, "copy"), fnmatch(name, e["match"].split("/")[-1])
                step = "copy" if e["steps"][name] == "copy" else "move"
                if not fits: rule("E11", not has_moved and not item, "a flock outside --match was taken"); continue
                if kind == "failback" and displaced.get(name) != to: rule("E10", not has_moved, "a failback took a flock that no plan had brought"); continue
                if e["how"] == "evacuating" and not item["snapshot"]: continue
                if job["state"] == "done" and step == "move": rule(dict(evacuate="E1", failback="E10", failover="E5", list="E12")[kind], has_moved, "the plan is done, and left the flock")
                if job["state"] == "done" and kind == "evacuate": rule("E1", not e["at_end"][name][to]["needs"], "the evacuation is done, and the flock needs its source")
                if item["state"] in ("done", "cancelled", "skipped"): rule("E12" + " E17" * bool(e["cancelled"]), has_moved == (item["state"] == "done" and step == "move"), "the report and the flock's home disagree")
                if item["state"] in ("done", "cancelled"):
                    rule("E5 W11" if kind == "failover" else "E2 E12 I16 M6", (after if has_moved else e["after"][name][source] or after)["on"] == was["on"] or kind == "failover" and self.during(e["t0"] - 8, e["t0"], bool), "other VMs run than before")
                if kind == "failover" and (times := self.times.get((name, item["snapshot"]))) and not self.skewed(0, e["t"]):
                    rule("E8", any(a <= e["t"] and b >= e["t0"] - item["work_lost_s"] - .1 for a, b in times), f"more work was lost than reported: {times[-2:]}")
                if has_moved and kind in ("evacuate", "failover"): note(name, source)
                elif has_moved: displaced[name] = None

def judge(events): j = Judge(events); return j.checked, j.broken

def main(folder):
    events = load(folder); checked, broken = judge(events)
    print("events:", dict(Counter(e["e"] for e in events)))
    for what, key in (("action", "action"), ("fault", "kind"), ("image", "how")): print(what + "s:", dict(Counter(e[key] for e in events if e["e"] == what)))
    shown = Counter()
    for ids, why, e in broken:
        shown[ids] += 1
        if shown[ids] <= 3: print("BROKEN", ids, why, json.dumps(e)[:800])
    bad = Counter(i for ids, _, _ in broken for i in ids.split())
    print(", ".join(f"{i} {f'BROKEN {bad[i]} of' if bad[i] else 'held'} {n}" for i, n in sorted(checked.items())))
    failed = [e["error"] for e in events if e["e"] == "harness"]
    for error in failed: print("HARNESS", error)
    status = 1 if broken else 2 if failed or not checked["P2"] else 0
    print(("all held", "a promise was broken", "the harness failed")[status]); return status

if __name__ == "__main__": sys.exit(main(sys.argv[1]))
