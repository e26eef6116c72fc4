#!/usr/bin/env python3
"""cross.py SEED SECONDS [faults,big,unpair,race,holes,restore,tiny,arriving]: three sites. Each flock has one client that knows its exact bytes, and mixes changes, moves,
failovers, schedules, locks and quotas. Requests are cut off, doubled, and repeated much later under the same id."""
import random, zlib
from array import array
from itertools import combinations
from rig import *
enter_namespace()
SEED, SECONDS, MODE = int(sys.argv[1]), int(sys.argv[2]), set("".join(sys.argv[3:]).split(","))
SITES, s, calm, over = ("east", "west", "north"), Rig(f"cross{SEED}"), threading.Event(), threading.Event()
def cells(b): v = memoryview(b); return len(b), array("I", [zlib.crc32(v[at:at + 4096]) for at in range(0, len(b), 4096)])
def digest(state): return {(vm, d): cells(b) for vm, disks in state.items() for d, b in disks.items()}
def differ(a, b): return {k: "absent" if k not in a or k not in b else (a[k][0], b[k][0], [i for i, (x, y) in enumerate(zip(a[k][1], b[k][1])) if x != y][:6]) for k in {*a, *b} if a.get(k) != b.get(k)}
def copy(state): return {vm: {d: bytearray(b) for d, b in disks.items()} for vm, disks in state.items()}
class Lost(Exception): pass

class Flock:
    def __init__(f, n):
        f.n, f.name, f.d = n, f"f{n}", random.Random(f"{SEED}/{n}"); f.P = ["--project", f"p{n}"]; f.home = f.d.choice(SITES); f.rival = f.planned = f.backup = None; f.blind, f.known, f.raced = False, {}, set()
        f.past, f.snaps, f.kept, f.locks, f.asked, f.k, f.came, f.standby, f.gone = [], {}, set(), {}, [], 0, None, None, set()
    def at(f, site=None, snap=None): return f"{site or f.home}:{f.name}" + (f"@{snap}" if snap else "")
    def fresh(f, what): f.k += 1; return f"{what}{f.k}"
    def other(f): return f.d.choice([x for x in SITES if x != f.home])
    def size(f): return f.d.choice([0, 0, 1, 4096, 4097, 8192] if "tiny" in MODE else [0, 1, 4096, 70000, MIB, 4 * MIB, 4 * MIB + 512, 5 * MIB, 8 * MIB - 1, 9 * MIB, f.d.randrange(14 * MIB), f.d.randrange(14 * MIB), *[36 * MIB] * (f.d.random() < .3)])
    def blob(f, n):
        old = [b for v in getattr(f, "state", {}).values() for b in v.values()]
        return bytearray(f.d.choice([f.d.randbytes(n), f.d.randbytes(n), (f.d.randbytes(4096) * (n // 4096 + 1))[:n], bytes(f.d.choice(old or [b""])[:n]).ljust(n, b"\0")]))
    def become(f, state): f.state = state; f.past.append(digest(state))
    def send(f, *w, P=True, replay=True):
        w = [*w, *f.P * P, "--request-id", uuid.uuid4().hex]; how, twin, end = f.d.random(), None, now() + 240
        if how < .2: s.do(*w, timeout=f.d.choice([.03, .05, .08, .15, .4]))
        elif how < .3: twin = s.begin(*w)
        while (r := s.do(*w))["code"] in ("unavailable", "no answer"):
            if now() > end: s.rule("S22", False, f"no answer to {w}: {r}"); raise Lost
            time.sleep(.5)
        if twin:  # The command line asks afresh after a refusal, so either copy may be the one that acts.
            second = json.loads(twin.communicate()[0] or "{}", object_hook=Reply); second["ok_"] = twin.returncode == 0; s.rec("twin", w=w, out=second)
            if r["ok_"] and second["ok_"]: s.rule("R11", all(r[k] == second[k] for k in ("job", "snapshot", "saved_as") if w[0] != "protect"), (w, r, second))
            elif second["ok_"]: r = second
        s.rule("R15", r["exit_"] in (0, None) if r["ok_"] else r["exit_"] == 1 and r["code"] != "no json" and r["error"], (w, r))
        if r["ok_"] and replay: f.asked.append((w, r))
        return r
    def show(f, site=None):
        for _ in range(60):
            r = s.do("show", f.at(site), *f.P, quiet=True)
            if r["ok_"] or r["code"] == "not_found": return r
            time.sleep(1)
        raise RuntimeError(r)
    def wait(f, ids, what, holds, seconds=150):
        if not s.rule(ids, got := until(holds, seconds, .3), f"{f.name} at {f.home}: waited in vain for {what}"):
            for x in SITES: s.do("show", f.at(x), *f.P); s.do("job", "ls", x, *f.P); s.do("status", x)
            raise Lost
        return got
    def jobs(f, x): return [j for j in s.do("job", "ls", x, *f.P, quiet=True)["jobs"] or [] if not j["ended"] and "-auto" not in j["job"]]
    def settle(f):
        def one():
            views = {x: f.show(x) for x in SITES}; homes = [x for x, v in views.items() if v["ok_"] and v["state"] != "copy"]
            return len(homes) == 1 and not any(j["kind"] != "copy" and not (j["kind"] == "move" and j["launched"]) for x in SITES for j in f.jobs(x)) and homes[0]
        return f.wait("P7 M1 M10", "one home", one)
    def whole(f, always=True):
        if always or "arriving" not in MODE: f.wait("M11", "the arrival", lambda: not f.show()["depends_on_source"])
    def io(f, key, work):
        end = now() + 150
        while True:
            uri = next((d["nbd_uri"] for vm in f.show()["vms"] if vm["name"] == key[0] for d in vm["disks"] if d["name"] == key[1]), None)
            try:
                if uri:
                    disk = Disk(uri, timeout=150)
                    try:
                        if disk.size == len(f.state[key[0]][key[1]]): return work(disk)
                    finally: disk.close()
            except (OSError, NbdError) as e: s.rec("nbd", flock=f.name, why=str(e))
            if now() > end: s.rule("S22", False, f"{f.at()} {key} cannot be reached: {f.show()}"); raise Lost
            f.end_race(); time.sleep(.3); f.send("launch", f.at(), "--disks-only", replay=False)
    def look(f):
        """What the home serves."""
        shape = {vm["name"]: {d["name"]: bytearray(d["size"]) for d in vm["disks"]} for vm in f.show()["vms"]}; keep, f.state = f.state, shape
        got = {vm: {d: f.io((vm, d), lambda k: bytearray(b"".join(k.read(at, min(8 * MIB, k.size - at)) for at in range(0, k.size, 8 * MIB)))) for d in disks} for vm, disks in shape.items()}
        f.state = keep; return got
    def same(f, ids, why):
        if not f.blind and not s.rule(ids, not (off := differ(digest(f.look()), f.past[-1])), f"{f.at()} after {why}: {off}"): raise Lost
    def place(f, got):
        """The latest state that this is, where one large write may be in flight."""
        for i in reversed(range(len(f.past))):
            a, b = f.past[i], f.past[min(i + 1, len(f.past) - 1)]
            if got == a: return i
        for i in reversed(range(len(f.past) - 1)):
            a, b = f.past[i], f.past[i + 1]; keys = [k for k in a if a[k] != b.get(k)]
            if len(keys) == 1 and list(differ(got, a)) == keys and (k := keys[0]) in b and k in got and a[k][0] == b[k][0] == got[k][0] and all(g in xy for g, *xy in zip(got[k][1], a[k][1], b[k][1])): return i
    def change(f, ids, new, *w):
        f.begin_race(); site = f.home; r = f.send(*w); forced = f.end_race(new if r["ok_"] else None, r)
        if forced: return Reply()
        shape = lambda state: {k: v[0] for k, v in digest(state).items()}
        if r["ok_"]: f.become(new)
        elif f.blind:
            if shape(f.state) != shape(new) == {(vm["name"], d["name"]): d["size"] for vm in f.show()["vms"] for d in vm["disks"]}: f.become(new)
        elif r["code"] != "conflict" and digest(f.look()) == digest(new): f.become(new)  # Saved, with the host away.
        r["site_"] = site
        if "quota" in (r["error"] or ""): ids = "Q8"
        if r["saved_as"]: f.note(site, r["saved_as"], f.past[-2])
        if f.d.random() < .6 or not r["ok_"]: f.same(ids, (w, r))
        return r
    def note(f, site, name, state):
        f.snaps[name] = state; f.kept.add((site, name))
        if "holes" in MODE and state is f.past[-1]: f.known[name] = copy(f.state)
    def halt(f, *vm):
        r = f.send("stop", f.at(), *vm, *["--force"] * (f.d.random() < .5)); s.rule("Q11", "quota" not in (r["error"] or ""), r); return r["ok_"]
    def pick(f): vm = f.d.choice(list(f.state)); return vm, f.d.choice(list(f.state[vm]))

    def do_write(f):
        for _ in range(f.d.choice([1, 1, 3])):
            vm, d = key = f.pick(); b = f.state[vm][d]; ops = []
            for _ in range(f.d.choice([1, 4, 12]) if b else 0):
                n = min(len(b), f.d.choice([1, 512, 4096, 4096, 20000, 65536, 300000, 2 * MIB, 5 * MIB, 32 * MIB])); at = f.d.choice([0, len(b) - n, *[f.d.randrange(len(b) - n + 1)] * 4])
                if n >= MIB or f.d.random() < .5: at &= ~4095
                kind = f.d.choice([1, 1, 1, 4, 6]); data = bytes(f.blob(n)) if kind == 1 else b""
                b[at:at + n] = data or bytes(n); f.past.append({**f.past[-1], key: cells(b)})
                f.io(key, lambda k: (k._request(kind, at, n, data), k.flush())); s.rec("write", flock=f.at(), key=key, kind=kind, at=at, n=n, state=len(f.past) - 1)
    def do_read(f): f.same("D1 D2 D3 P1", "writes")
    def do_snapshot(f):
        if f.send("snapshot", f.at(snap=(name := f.fresh("s"))))["ok_"]: f.note(f.home, name, f.past[-1])
    def do_resize(f):
        vm, d = f.pick(); n, new = f.size(), copy(f.state); new[vm][d] = new[vm][d][:n].ljust(n, b"\0")
        if n < len(f.state[vm][d]): f.halt("--vm", vm)
        f.change("I13 I14 D3", new, "disk", "resize", f.at(), vm, d, n, "--yes")
    def do_disk(f):
        vm, d = f.pick(); new = copy(f.state)
        if len(new[vm]) > 1 and f.d.random() < .7: del new[vm][d]; f.halt("--vm", vm); f.change("I13", new, "disk", "rm", f.at(), vm, d, "--yes")
        elif (d := f.d.choice("xyz")) not in new[vm]:
            n = f.size(); new[vm][d] = f.blob(n) if (image := f.d.random() < .5) else bytearray(n)
            f.change("I13 I14", new, "disk", "add", f.at(), vm, d, *(["--image", f.file_of({"v": {"d": new[vm][d]}}).parent / "v-d.raw"] if image else ["--size", n]))
    def file_of(f, state): return s.file_of(f.name, state)
    def do_vm(f):
        vm, new = f.d.choice("abc"), copy(f.state)
        if vm not in new: new[vm] = {"x": f.blob(f.size())}; f.change("I13", new, "vm", "add", f.at(), f.file_of({vm: new[vm]}))
        elif len(new) > 1: del new[vm]; f.change("I13", new, "vm", "rm", f.at(), vm, "--yes")
    def saved(f, ids, site, state):
        """Some snapshot at the site, or at the home, must hold this state."""
        f.wait("M11", "saved writes to arrive", lambda: all(it["name"].startswith("auto") for it in f.show(site)["arriving"] or []))
        names = sorted({(x, it["name"]) for x in (site, f.home) for it in f.show(x)["snapshots"] or []}, key=lambda it: (not it[1].startswith(("fenced", "before")), f.snaps.get(it[1], state) != state))
        for x, name in names:
            if name in f.snaps and f.snaps[name] != state: continue
            if not isinstance(got := s.images(f.at(x, name), *f.P), str) and digest(got) == state:
                if name.startswith(("fenced", "before")): f.note(x, name, state)
                return s.rule(ids, True)
        s.rule(ids, False, f"{f.name}: no snapshot holds the replaced state {f.past.index(state)}: {names}")
    def do_update(f):
        new = copy(f.state); vm, d = f.pick(); n = f.size(); b = new[vm][d][:n].ljust(n, b"\0"); at = f.d.randrange(n + 1); piece = f.blob(min(n - at, f.d.choice([5000, MIB]))); b[at:at + len(piece)] = piece; new[vm][d] = b
        if f.halt():
            if (r := f.change("I7", new, "import", f.file_of(new), f.home, "--update", "--discard", "--snapshot", name := f.fresh("u")))["ok_"]: f.note(r["site_"], name, f.past[-1])
    def do_restore(f):
        name = f.d.choice(f.show()["snapshots"] or [Reply()])["name"]
        if not name or isinstance(new := f.check(f.home, name), str): return
        new, vm = copy(new), []
        if f.d.random() < .5: one = f.d.choice(list(new)); new, vm = {**copy(f.state), one: new[one]}, ["--vm", one]
        if f.halt(*vm if vm and vm[1] in f.state else []): f.change("I18 I16" if vm else "I18", new, "restore", f.at(snap=name), *vm)
    def check(f, site, name):
        if f.blind: return f.known.get(name, "not yet readable")
        got = s.images(f.at(site, name), *f.P)
        if isinstance(got, str):
            if over.is_set() or not got.startswith(("unavailable", "no answer")) and not MODE & {"faults", "holes"}: s.rule("P1 P4", not any(it["name"] == name for it in f.show(site)["snapshots"] or []), f"{f.at(site, name)}: {got}")
        elif name in f.snaps: s.rule("B1 P1 P4 I8 I13 G1" + " I19" * name.startswith(("before", "fenced")), not (off := differ(digest(got), f.snaps[name])), f"{f.at(site, name)}: {off}")
        elif s.rule("B2 P2 P4 G1", f.place(digest(got)) is not None, f"{f.at(site, name)} is no state that the flock had"): f.snaps[name] = digest(got)
        return got
    def some(f):
        x = f.d.choice([f.home, *SITES]); return x, f.d.choice(f.show(x)["snapshots"] or [Reply()])["name"]
    def do_export(f):
        x, name = f.some()
        if name: f.check(x, name)
    def do_copy(f):
        x, name = f.some(); y = f.d.choice([it for it in SITES if it != x])
        if name and f.send("copy", f.at(x, name), y)["ok_"] and not name.startswith(("auto", "move")): f.kept.add((y, name)); f.check(y, name)
    def moved(f, ids, r, to, done):
        was, f.home = f.home, f.settle()
        if done is not None: s.rule(ids, f.home == (to if done else was), f"{f.name} is at {f.home}: {r}")
        if f.d.random() < (.1 if "arriving" in MODE else .6): f.same("B3 P3 M1", r["job"])
        if f.home != was and f.standby == f.home: f.standby = was
        return was
    def do_move(f):
        if "arriving" in MODE: f.do_write(); f.halt()
        y = f.other(); r = f.send("move", f.at(), y, "--disks-only", *f.d.choice([[], [], ["--force"], ["--when", "complete"], ["--keep-stopped"], ["--within", "3s", "--timeout", "1s"]]))
        if f.moved("M1 M2", r, y, True if r["ok_"] else False if "quota" in r["error"] else None) != f.home: f.came = None
    def plan(f, *w):
        r = f.send("site", *w, "--match", f.name); mine = next((it for it in r["flocks"] or [] if it["flock"] == f.name), Reply())
        s.rule("E11", all(it["flock"] == f.name for it in r["flocks"] or []), r)
        if r["state"] == "done": s.rule("E12", all(it["state"] in ("done", "skipped") for it in r["flocks"] or []), r)
        return r, mine, {"done": True, "skipped": False, None: False}.get(mine["state"])
    def do_evacuate(f):
        y = f.other(); r, mine, done = f.plan("evacuate", f.home, y, "--force")
        if r["ok_"]: s.rule("E1", done and not f.show(y)["depends_on_source"], r)
        if (was := f.moved("E12", r, y, done)) != f.home: f.taken(was)
    def do_failback(f):
        if not f.came: return
        r, mine, done = f.plan("failback", f.home, to := f.d.choice(f.came), "--force")
        if r["ok_"]: s.rule("E10", done, r)
        if (was := f.moved("E12", r, to, done)) != f.home: f.taken(was)
    def taken(f, was):
        """A flock remembers the sites that plans took it from, until one brings it back."""
        trail = [*(f.came or []), was]; f.came = trail[:trail.index(f.home)] if f.home in trail else trail; return f.came
    def do_failover(f):
        f.whole(False); y = f.standby or f.other(); v = f.show(y)
        if not v["snapshots"]: return
        was, table, floor = f.home, f"o{f.n}", (v["protection"] or {}).get("snapshot")
        if floor: f.check(y, floor)
        if cut := f.d.random() < .7 and not f.show()["depends_on_source"]: s.sever(was, y, table)
        try:
            if f.d.random() < .7: f.do_write()
            if f.d.random() < .3: f.d.choice([f.do_resize, f.do_disk, f.do_vm, f.do_snapshot])()
            if by_hand := f.d.random() < .3: r = f.send("promote", f.at(y), "--force"); done = r["ok_"] or None; mine = r
            else: r, mine, done = f.plan("failover", was, y, "--force", "--even-if-up")
        finally:
            if cut: s.heal(table)
        old, f.home = f.past[-1], f.settle()
        if done is not None: s.rule("E12 W16", f.home == (y if done else was), f"{f.name} is at {f.home}: {r}")
        if f.home == was: return f.same("E6", r)
        if f.standby == y: f.standby = was
        f.came = None if by_hand else f.taken(was); got = f.look(); i = f.place(digest(got))
        if not s.rule("E5 W14 P2", i is not None and f.snaps.get(mine["snapshot"], digest(got)) == digest(got), f"{f.at()} is not what was promoted: {r}"): raise Lost
        if floor in f.snaps and floor.startswith("auto"): s.rule("W9 W14", i >= min(j for j, p in enumerate(f.past) if p == f.snaps[floor]) if f.snaps[floor] in f.past else True, f"{f.at()} went back before {floor}: {r}")
        f.become(got)
        if old != f.past[-1]: f.saved("E9 W16 I19", was, old)
    def do_race(f):
        """Another operator acts on the flock while this one changes or writes it."""
        y, x = f.other(), f.some(); name = f.fresh("r")
        f.planned = f.d.choice([["move", f.at(), y, "--disks-only", "--force"], ["move", f.at(), y, "--disks-only", "--force"], ["move", f.at(), y, "--disks-only", "--force", "--when", "complete"], ["site", "evacuate", f.home, y, "--force", "--match", f.name],
            ["snapshot", f.at(snap=name)], ["copy", f.at(), y], ["stop", f.at(), "--force"], ["launch", f.at(), "--disks-only"], ["prune", f.at(), "--keep-last", 1], ["promote", f.at(y), "--force"], ["promote", f.at(y), "--force"]])
        act = f.d.choice([f.do_resize, f.do_disk, f.do_vm, f.do_update, f.do_restore, f.do_restore, f.do_write])
        if f.planned[0] == "promote": f.whole(False)
        if act == f.do_write and f.planned[0] != "promote": f.begin_race()
        act(); f.planned = None; f.end_race()
    def begin_race(f):
        if not (w := f.planned): return
        f.planned, out, lead = None, [], f.d.choice([-.3, -.1, -.03, 0, .02, .05, .1, .2]) * f.d.random()
        t = threading.Timer(max(0, -lead), lambda: out.append(f.send(*w))); t.start(); f.rival = (w, t, out, f.home); time.sleep(max(0, lead))
    def end_race(f, new=None, reply=None):
        if not f.rival: return
        (w, t, out, was), f.rival = f.rival, None; t.join()
        if not out: raise Lost
        f.home = f.settle(); f.kept -= {(was, it) for it in out[0]["removed"] or []}; f.raced = {(was, it) for it in out[0]["removed"] or []}
        if f.home != was:
            f.came = None
            if f.standby == f.home: f.standby = was
        if w[0] != "promote" or f.home == was: return
        if new: f.become(new)
        old, got = f.past[-1], f.look()
        if not s.rule("W14 P2", f.place(digest(got)) is not None, f"{f.at()} is no state that it had"): raise Lost
        f.become(got)
        if old != f.past[-1] and (reply["ok_"] or reply["code"] == "conflict"): f.saved("W16 I19", was, old)
        return True
    def do_holes(f):
        """Moves under a low cap, salvages, and goes on blind, with the source cut off, deleted or unpaired. Then all must become whole."""
        f.whole(); f.do_write(); f.do_write(); was, y = f.home, f.other(); pairs = list(combinations(SITES, 2))
        for pair in pairs: s.do("link", "cap", *pair, f.d.choice(["100kbit", "500kbit", "3mbit"]))
        f.blind, cut, unpaired = True, None, None; f.halt(); r = f.send("move", f.at(), y, "--disks-only", "--force"); f.moved("M1 M2", r, y, r["ok_"] or None); f.came = None
        for _ in range(f.d.randrange(3)): f.do_write()
        if f.home == y: s.rule("W24", (r := f.send("salvage", f.at(), "--force"))["ok_"] or r["code"] == "conflict", r); s.rec("holes", missing=f.show()["missing_bytes"])
        if f.d.random() < .3 and f.send("rm", f.at(was), "--yes")["ok_"]: f.kept = {it for it in f.kept if it[0] != was}
        if f.d.random() < .4 and s.do("site", "unpair", y, was, *f.d.choice([[], ["--force"]]))["ok_"]: unpaired = (y, was); f.standby = None
        for _ in range(f.d.randrange(2, 12)):
            act = f.d.choice(["write", "write", "resize", "resize", "disk", "vm", "snapshot", "update", "restore", "rm", "prune", "stop", "protect", "onward", "onward", "burst"]); s.rec("act", flock=f.name, act=act, home=f.home); z = f.other()
            if act == "burst": s.do("link", "cap", f.home, z, "40mbit"); time.sleep(f.d.random()); s.do("link", "cap", f.home, z, "300kbit")
            elif act == "onward" and f.d.random() < .5: f.send("copy", f.at(), z, "--detach")
            elif act == "onward":
                if f.show()["depends_on_source"]: continue
                f.halt(); r = f.send("move", f.at(), z, "--disks-only", "--force"); f.moved("M1 M2", r, z, r["ok_"] or None)
                if r["ok_"]: f.send("salvage", f.at(), "--force")
            else: getattr(f, "do_" + act)()
        if unpaired: need(lambda: s.do("site", "pair", *unpaired)["ok_"], 90, "pairing", 1)
        for pair in pairs: need(lambda: s.do("link", "cap", *pair, "off")["ok_"], 90, "the cap", 1)
        f.wait("W29 W23", "holes to fill", lambda: not any(v["missing_bytes"] or v["depends_on_source"] or any(it["missing_bytes"] for it in v["snapshots"] or []) for v in map(f.show, SITES)), 200)
        f.blind = False; f.same("W24 W27 W29", "holes")
    def do_catalog(f):
        """Backs a site up, or restores one that is not the home. The home is restored only from a backup of its present, stopped state."""
        if not f.backup:
            x = f.d.choice(SITES); no_gc.add(x)
            if x == f.home and (at_once := f.d.random() < .5): f.whole(); f.halt()
            with gc_turn[x]: r = s.do("site", "backup", x, name := f.fresh("backup"))
            if not r["ok_"]: return no_gc.discard(x)
            f.backup = x, name, {it for it in f.kept if it[0] == x}
            if not (x == f.home and at_once and f.show()["state"] == "stopped"): return
        elif f.backup[0] == f.home: no_gc.discard(f.home); f.backup = None; return
        (x, name, kept), f.backup = f.backup, None; f.whole()
        with turn:
            s.stop(n := s.of(x)[0]); s.must("site", "restore", name, "--dir", s.home / n / "node", "--force"); s.start(n); need(lambda: s.status(x), 90, x)
        f.kept = {it for it in f.kept if it[0] != x or it in kept}; f.locks = {it: t for it, t in f.locks.items() if it[0] != x}; f.asked = []; no_gc.discard(x)
        for y in SITES: y == x or need(lambda: s.do("site", "pair", x, y)["ok_"], 90, "pairing", 1)
        if not s.rule("W19 W20", (home := f.settle()) == f.home, f"{f.name} went from {f.home} to {home}"): raise Lost
        f.same("C21 C23", "a restore"); f.standby = (f.show()["protection"] or {}).get("site")
    def do_converge(f):
        """With no quota in the way, the standby gets the present state, and every copy learns how the flock stands."""
        f.do_lift(); f.whole()
        def is_warm():
            p = f.show()["protection"]
            if not p or p["is_local"]: return True
            name = (f.show(p["site"])["protection"] or Reply())["snapshot"]
            return name and not p["error"] and not isinstance(got := s.images(f.at(p["site"], name), *f.P), str) and digest(got) == f.past[-1]
        def is_known():
            v = f.show(); runs = v["state"] == "running"
            return all(c["home"] == f.home and not c["deleted_at_home"] and (c["at_home"] or {}).get("running") == runs for c in map(f.show, SITES) if c["state"] == "copy" and c["snapshots"])
        f.wait("W1 W3 W8", "a copy of the present state", is_warm, 100); f.wait("W11", "the news", is_known, 100)
    def do_orphan(f):
        """Deletes the flock at its home, and promotes a copy with no force, or imports it afresh."""
        f.whole(); was = f.home
        if any(f.jobs(x) for x in SITES) or not f.halt() or not f.send("rm", f.at(), "--yes")["ok_"]: return
        f.kept = {it for it in f.kept if it[0] != was}; f.came = None; left = [x for x in SITES if x != was and any(not it["name"].startswith(("before", "fenced")) for it in f.show(x)["snapshots"] or [])]
        if left and f.d.random() < .7:
            y = f.d.choice(left); f.wait("W15", f"a promotion at {y}", lambda: f.send("promote", f.at(y))["ok_"] or time.sleep(2), 100); s.rule("W15", f.settle() == y); f.home = y; got = f.look()
            if not s.rule("W14 P2", f.place(digest(got)) is not None, f"{f.at()} is no state that it had"): raise Lost
            f.become(got); f.standby = (f.show()["protection"] or {}).get("site")
        else:
            f.do_lift(); f.wait("I20", "the deletion", lambda: [f.send("rm", f.at(x), "--yes") for x in SITES] and not any(f.show(x)["ok_"] for x in SITES), 200)
            f.kept, f.locks, f.standby, f.home = set(), {}, None, f.d.choice(SITES); f.become({"a": {"x": f.blob(f.size())}})
            s.rule("I20", (r := f.send("import", f.file_of(f.state), f.home, "--snapshot", name := f.fresh("i")))["ok_"], r); f.note(f.home, name, f.past[-1]); f.do_replay()
    def do_clone(f):
        """A clone of any snapshot, even an arriving one, must read right while that snapshot goes, and after a move."""
        x, name = f.some(); y = f.d.choice([it for it in SITES if it != x])
        if not name or isinstance(want := f.check(x, name), str): return
        if f.d.random() < .6 and f.send("copy", f.at(x, name), y, "--detach")["ok_"]: time.sleep(f.d.random() * .3); x, y = y, x
        clone = f.fresh(f"c{f.n}-")
        if not f.send("launch", f.at(x, name), "--as", clone, "--disks-only")["ok_"]: f.send("stop", f"{x}:{clone}", "--force"); f.send("rm", f"{x}:{clone}", "--yes"); return
        for z in x, y:
            if f.d.random() < .5 and f.send("rm", f.at(z, name), "--yes")["ok_"]: f.kept.discard((z, name))
        if f.d.random() < .4 and f.send("move", f"{x}:{clone}", y, "--force")["ok_"]: x, y = y, x
        f.do_lift(); got = f.wait("M12", "the clone's export", lambda: not isinstance(got := s.images(f"{x}:{clone}", *f.P), str) and got); s.rule("B3 P3 P4 M12", digest(got) == digest(want), f"{x}:{clone} of {name}")
        f.wait("I20", "the clone's deletion", lambda: [(f.send("stop", f"{z}:{clone}", "--force"), f.send("rm", f"{z}:{clone}", "--yes")) for z in (x, y)] and not any(s.do("show", f"{z}:{clone}", *f.P)["code"] != "not_found" for z in (x, y)), 200)
    def do_protect(f):
        y = f.other(); w = f.d.choice([["--off"], *[[y, "--every", f.d.choice(["2s", "4s"]), "--keep-last", f.d.choice([1, 2, 3])]] * 5])
        if f.send("protect", f.at(), *w)["ok_"]: f.standby = None if w == ["--off"] else y
    def do_lock(f):
        x, name = f.some(); t0 = now()
        if name and f.send("lock", f.at(x, name), "--until", "45s")["ok_"]: f.locks[x, name] = t0 + 44
    def do_quota(f):
        x = f.d.choice(SITES); use = next((p["usage"] for p in s.do("project", "ls", x, *f.P)["projects"] or []), None)
        if use: f.send("project", "set", x, f"p{f.n}", *f.d.choice([["--snapshots", use["snapshots"] + f.d.randrange(4)], ["--disk", use["disk_bytes"] + f.d.choice([1, 5 * MIB])], ["--cpus", max(1, use["cpus"])], ["--lock", "8s"], ["--jobs", 2]]), P=False)
    def do_lift(f):
        for x in SITES: f.send("project", "set", x, f"p{f.n}", *(w for k in ("snapshots", "disk", "cpus", "jobs", "lock") for w in (f"--{k}", "none")), P=False)
    def do_rm(f):
        x, name = f.some()
        if x != f.home and f.d.random() < .3: name = None
        elif not name: return
        if f.send("rm", f.at(x, name), "--yes")["ok_"]: f.kept = {it for it in f.kept if it[0] != x or name not in (None, it[1])}
    def do_prune(f):
        x = f.d.choice(SITES); r = f.send("prune", f.at(x), "--keep-last", f.d.choice([1, 3]))
        if r["ok_"]: s.rule("I19", not any(it.startswith(("before-", "fenced-")) for it in r["removed"]), r); f.kept -= {(x, it) for it in r["removed"]}
    def do_stop(f): f.halt(*f.d.choice([[], ["--vm", f.pick()[0]]]))
    def facts(f):
        def one(x):
            v = f.show(x); p = "unpair" not in MODE and v["protection"] or Reply(); q = s.must("project", "ls", x, *f.P, quiet=True)["projects"]
            live = v["ok_"] and v["state"] != "copy"
            return (live and (v["state"], [(vm["name"], [(d["name"], d["size"], d["nbd_uri"]) for d in vm["disks"]]) for vm in v["vms"]], p["site"], p["every_s"], p["keep"]), [it["quota"] for it in q if any(it["quota"].values())],
                    sorted(it["name"] for it in (v["snapshots"] or []) + (v["arriving"] or []) if not it["name"].startswith(("auto", "move"))))
        return until(lambda: attempt(lambda: {x: one(x) for x in SITES}), 60)
    def do_replay(f):
        if not f.asked: return
        f.whole(); before = f.facts()
        for w, first in f.d.sample(f.asked, min(len(f.asked), 5)):
            r = s.do(*w, timeout=40); after = f.facts()
            if "faults" in MODE and any(before[x][0] and after[x][0] and "unknown" in (before[x][0][0], after[x][0][0]) for x in SITES): before = after; continue
            if not s.rule("R11", after == before, f"the repeat of {w} gave {str(r)[:200]} and changed {[(x, before[x], after[x]) for x in SITES if before[x] != after[x]]}"): raise Lost
            if r["ok_"]: s.rule("R11", all(r[k] == first[k] for k in ("job", "saved_as", "removed")), (w, first, r))
        f.same("R11", "repeats")
    def audit(f):
        names = {(x, it["name"]) for x in SITES for v in [f.show(x)] for it in (v["snapshots"] or []) + (v["arriving"] or [])}; t = now()
        f.kept -= f.raced; s.rule("B1 W6 Q18 I19", f.kept <= names, f"{f.name}: vanished {f.kept - names}"); f.kept &= names
        for it, end in list(f.locks.items()):
            if t < end and not s.rule("Q19", it in names, f"{f.name}: the locked {it} is gone"): del f.locks[it]
    def run(f, end):
        f.become({vm: {"x": f.blob(f.size())} for vm in "ab"}); s.must("import", f.file_of(f.state), f.home, "--snapshot", "first", *f.P); f.note(f.home, "first", f.past[-1])
        weights = dict(write=12, read=2, snapshot=3, resize=4, disk=2, vm=2, update=1.5, restore=3, export=2, copy=2, move=4, evacuate=1.5, failback=4, failover=4, protect=4, lock=2, quota=2, lift=1.5, rm=3, prune=1.5, stop=1, replay=3)
        weights.update(converge=3, orphan=2 * ("restore" not in MODE), clone=2 * ("restore" not in MODE), race=25 * ("race" in MODE), holes=15 * ("holes" in MODE), catalog=12 * ("restore" in MODE))
        if "arriving" in MODE: weights.update(move=14, failover=8, read=.5, evacuate=.3, failback=.5, converge=.5, replay=.5, copy=.5, clone=.5)
        weights = {k: w * f.d.choice([.3, 1, 1, 2]) for k, w in weights.items()}
        while now() < end:
            act = f.d.choices(list(weights), weights.values())[0]; s.rec("act", flock=f.name, act=act, home=f.home)
            if act in ("resize", "disk", "vm", "update", "restore") and f.d.random() < .8: f.whole(False)
            getattr(f, "do_" + act)(); f.audit()
    def finish(f):
        f.do_converge(); f.send("protect", f.at(), "--off"); f.whole(); f.same("P1 D1", "the end"); f.audit()
        f.wait("S22 M10", "jobs to end", lambda: not any(f.jobs(x) for x in SITES))
        for x in SITES:
            for it in f.show(x)["snapshots"] or []: f.check(x, it["name"])
        f.wait("S22 R2", "a status that does not name the flock", lambda: not any(f"p{f.n}/" in str(s.status(x)["problems"]) for x in SITES), 100); f.halt()
        for x in SITES:
            for it in s.must("ls", x, *f.P, "--name", "aside")["flocks"]: f.wait("W18", "an aside to go", lambda: (s.do("stop", f"{x}:{it['name']}", "--force", *f.P), s.do("rm", f"{x}:{it['name']}", "--yes", *f.P))[1]["ok_"])
        f.wait("I20 Q20", "the deletion", lambda: [s.do("rm", f.at(x), "--yes", *f.P, quiet=True) for x in SITES] and not any(f.show(x)["ok_"] for x in SITES), 200)
def attempt(work):
    try: return work()
    except RuntimeError: return None
def guarded(work, *args):
    def run():
        try: work(*args)
        except Lost: lost.append(work.__self__)
        except Exception: lost.append(getattr(work, "__self__", None)); errors.append(traceback.format_exc())
    t = threading.Thread(target=run, daemon=True); t.start(); return t
lost, errors, no_gc, gc_turn, turn = [], [], set(), {x: threading.Lock() for x in SITES}, threading.Lock()
def collect(x):
    while True:
        with gc_turn[x]: x in no_gc or s.do("gc", x, quiet=True)
        time.sleep(random.random() * 2)
def faults():
    d = random.Random(SEED)
    while not calm.wait(d.uniform(1, 7)):
      with turn:
        x, y = d.sample(SITES, 2); n = d.choice(s.of(x)); kind = d.choice(["kill", "kill", "kill", "site", "pause", "cut"] * ("faults" in MODE) + ["cap"] + ["unpair"] * ("unpair" in MODE))
        if kind == "cap": "holes" in MODE or s.do("link", "cap", x, y, d.choice(["3mbit", "8mbit", "20mbit"] if "arriving" in MODE else ["20mbit", "50mbit", "off"]))
        elif kind == "unpair": s.do("site", "unpair", x, y); time.sleep(d.random() * 3); need(lambda: s.do("site", "pair", x, y)["ok_"], 90, "pairing", 1)
        elif kind == "cut": s.sever(x, y); time.sleep(d.uniform(1, 9)); s.heal()
        elif kind == "pause": s.rec("fault", kind=kind, nodes=[n]); s.signal(n, signal.SIGSTOP); time.sleep(d.uniform(1, 7)); s.signal(n, signal.SIGCONT)
        else:
            some = s.of(x) if kind == "site" else [n]
            for it in some: s.rule("S22", s.exit_status(it) is None, f"{it} exited")
            s.stop(*some); time.sleep(d.uniform(0, 4)); [s.start(it) for it in some]
def main(s):
    for x in SITES: s.site(x, {f"{x}{i}": ALL for i in range(3 if "big" in MODE and x != "north" else 1)})
    for pair in combinations(SITES, 2): s.must("site", "pair", *pair)
    for pair in combinations(SITES, 2) if "arriving" in MODE else []: s.must("link", "cap", *pair, "5mbit")
    flocks, end = [Flock(n) for n in range(1 if MODE & {"holes", "restore"} else 2)], now() + SECONDS
    work = [guarded(f.run, end) for f in flocks]; time.sleep(2); [guarded(collect, x) for x in SITES]; trouble = guarded(faults)
    time.sleep(SECONDS - 2); calm.set(); trouble.join(); [t.join() for t in work]; over.set(); no_gc.clear()
    [t.join() for t in [guarded(f.finish) for f in flocks if f not in lost]]
    if errors: raise RuntimeError(errors[0])
    if not lost: s.rule("G2", until(lambda: all(s.status(x)["stored_bytes"] == 0 for x in SITES), 90, 1), [(s.status(x)["stored_bytes"], s.status(x)["collection"]) for x in SITES])
s.play(main)
