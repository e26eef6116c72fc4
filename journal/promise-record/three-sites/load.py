#!/usr/bin/env python3
"""load.py SEED [restore,unpair,faults,cuts,promote,wild,big,long]: three sites under a random operator, guests, faults and constant gc. Needs root, and cases/lib on PYTHONPATH."""
import hashlib, json, os, random, shutil, signal, sys, threading, time, traceback
from itertools import combinations
from pathlib import Path
from nbd import Disk, NbdError
from partitioned_sites import ALL, PartitionedSites
from verdict import enter_namespace, until
import check, model
enter_namespace()
os.environ["TOKIO_WORKER_THREADS"] = "2"
SEED, MODE = int(sys.argv[1]), set(sys.argv[2].split(","))
SITES, MIB, now = ("east", "west", "north"), 1 << 20, time.time
D = random.Random(SEED); s = PartitionedSites(); T0 = now()
OUT = Path(os.environ.get("OUT", "records")) / f"run{SEED}"; shutil.rmtree(OUT, ignore_errors=True); OUT.mkdir(parents=True)
file, lock = open(OUT / "record", "w", buffering=1), threading.Lock()
def clock(): return round(now() - T0, 4)
def rec(e, **f):
    with lock: file.write(json.dumps({"e": e, "t": clock(), **f}) + "\n")
def cmd(*w, timeout=12):
    t0 = clock(); ok, out = s.attempt(*w, timeout=timeout); rec("cmd", w=[*map(str, w)], ok=ok, out=out, t0=t0); return (out or True) if ok else None
def ask(*w, timeout=5):
    ok, out = s.attempt(*w, timeout=timeout); return out if ok else None
SIZE = D.choice([6, 9, 13, 17]) * MIB + D.choice([0, 0, 512, 1234]); VMS = D.choice([["a"], ["a"], ["a", "b"]])
WIDTH, ODD = D.choice([8, 4096, 4096]), D.choice([0, .2, .6]); CAPS = D.choice([["10kbit"], ["10kbit", "50kbit", "2mbit"], ["100kbit"], ["300kbit", "2mbit"], ["1mbit", "4mbit", "20mbit"]])
if "restore" in MODE and D.random() < .6: WIDTH, ODD = 4096, 0
sessions, guests, ending, down, no_gc = iter(range(model.SLOTS)), {}, threading.Event(), set(), set()
gc_lock = {x: threading.Lock() for x in SITES}; site_lock = {x: threading.Lock() for x in SITES}

class Guest(threading.Thread):
    def __init__(g, n, site, flock, vm, uri):
        super().__init__(daemon=True); g.n, g.site, g.flock, g.vm, g.uri, g.quit = n, site, flock, vm, uri, threading.Event(); g.start()
    def run(g):
        d, k = random.Random(f"{SEED}/{g.n}"), 0
        try: disk = Disk(g.uri, timeout=900)
        except (OSError, NbdError): return
        rec("session", s=g.n, site=g.site, flock=g.flock, vm=g.vm); pace = d.choice([.03, .2, .6])
        try:
            while not g.quit.wait(d.random() * pace * (1 + k / 15)):
                length = d.choices([4096, 16384, 65536, 300 << 10, MIB + 8192], [50, 20, 10, 3, 1])[0]
                at = d.randrange(model.HEAD, SIZE - length) // 4096 * 4096
                if d.random() < ODD: cut = d.randrange(4096); at += cut; length = d.randrange(1, length - cut + 1)
                if ODD and d.random() < .02: at = SIZE - length
                if d.random() < .3:
                    try: rec("read", s=g.n, k=k, at=at, n=length, h=hashlib.md5(disk.read(at, length)).hexdigest())
                    except NbdError as e:
                        if not str(e).startswith("error 5 "): raise
                        rec("eio", s=g.n, k=k, at=at, n=length)
                    continue
                k += 1; kind = d.choices([1, 4, 6], [10, 1, 1])[0]
                rec("write", s=g.n, k=k, at=at, n=length, kind=kind)
                disk._request(kind, at, length, model.data(f"{SEED}/{g.n}/{k}", 1, length) if kind == 1 else b"")
                disk.write(g.n * 4096, model.counter(k, WIDTH)); disk.flush(); rec("ack", s=g.n, k=k)
        except (OSError, NbdError) as e: rec("broke", s=g.n, why=str(e))
        disk.close()
def up(): return [x for x in SITES if x not in down]
def survey():
    views = {}
    for x in up():
        for f in (ask("ls", x) or {}).get("flocks", []):
            if v := ask("show", f"{x}:{f['name']}"): views[x, f["name"]] = v
    rec("view", v={f"{x}:{f}": [v["state"], v["depends_on_source"], v["missing_bytes"], {n["name"]: n["missing_bytes"] for n in v["snapshots"]}, [n["name"] for n in v["arriving"]]] for (x, f), v in views.items()})
    return views
def attach(views):
    for (x, f), v in views.items():
        for vm in v["vms"]:
            uri = vm["disks"][0]["nbd_uri"]
            if uri and not (uri in guests and guests[uri].is_alive()) and (n := next(sessions, None)) is not None: guests[uri] = Guest(n, x, f, vm["name"], uri)
def detach(x=None, f=None, patience=3):
    mine = [g for g in guests.values() if x is None or (g.site, g.flock) == (x, f)]
    for g in mine: g.quit.set()
    for g in mine: g.join(patience)
    return not any(g.is_alive() for g in mine)
def nodes(x): return [n for n, it in s.nodes.items() if it["site"] == x]
def collector(x):
    while not ending.wait(random.random() * 1.5):
        with gc_lock[x]:
            if x not in no_gc and x not in down:
                ok, out = s.attempt("gc", x, timeout=20); rec("gc", site=x, ok=ok, out=out)
def faults():
    d = random.Random(f"f{SEED}")
    while not calm.wait(d.uniform(2, 10)):
        x, y = d.sample(SITES, 2); kind = d.choice(["node", "node", "site", "pause", "cut", "recover"] + ["wipe", "wipe", "voters"] * ("big" in MODE)); n = d.choice(nodes(x))
        with site_lock[x]:
            rec("fault", kind=kind, site=x, other=y, node=n)
            if kind == "cut": s.cut(nodes(x), nodes(y)); time.sleep(d.uniform(2, 14)); s.heal()
            elif kind in ("wipe", "voters"):  # One node loses its disk, or two of three their catalog files.
                def sound(): st = s.status(x); return st["healthy"] and not st["rebalancing"]
                if not until(sound, 20, .5): continue
                some = [n] if kind == "wipe" else [it for it in nodes(x) if it != n]; s.stop(*some)
                for it in some: shutil.rmtree(s.home / it / ("data" if kind == "wipe" else "data/catalog")); (s.home / it / "data").mkdir(exist_ok=True); s.start(it)
                if kind == "voters": time.sleep(2); until(lambda: cmd("site", "recover", "--dir", s.home / n / "node", timeout=60), 60, 1)
                until(sound, 20, .5)
            elif kind == "recover": cmd("site", "recover", "--dir", s.home / n / "node", timeout=60)
            else:
                some = nodes(x) if kind == "site" else [n]
                if some == nodes(x): down.add(x)
                if kind == "pause": s.signal(n, signal.SIGSTOP); time.sleep(d.uniform(1, 8)); s.signal(n, signal.SIGCONT)
                else:
                    for it in some:
                        if s.exit_status(it) is not None: rec("exited", node=it)
                    s.stop(*some); time.sleep(d.uniform(0, 6)); [s.start(it) for it in some]
                down.discard(x)
            rec("healed", site=x)
calm, cuts = threading.Event(), {}
def sever(x, y, due):
    if (table := "".join(sorted([x, y]))) not in cuts: cuts[table] = due; s.cut(nodes(x), nodes(y), table); rec("fault", kind="long cut", site=x, other=y)
def join(x, y=""):
    if (table := "".join(sorted([x, y]))) in cuts: del cuts[table]; s.heal(table); rec("healed", site=table)
def cap(x, y): cmd("link", "cap", x, y, D.choice(CAPS))
def operate(seconds):
    end, n, backup, unpaired = now() + seconds, 0, None, {}
    weights = dict(move=8, copy=4, salvage=9, snapshot=3, clone=1, rm=4, rmsnap=3, protect=1, lock=.5, stop=1, rollback=.7, cap=1, burst=1, cancel=.7, rest=2, prune=.5,
                   unpair=2.5 * ("unpair" in MODE), backup=3 * ("restore" in MODE), promote=2 * ("promote" in MODE))
    if "promote" in MODE: weights.update(rm=0, rmsnap=0, prune=0)  # So every confirmed write must stay somewhere.
    weights = {k: w * D.choice([1, 1, 1, 2] if k in ("move", "salvage", "backup", "unpair", "promote") else [0, 1, 1, 3]) for k, w in weights.items()}
    while now() < end:
        n += 1; views = survey(); attach(views); time.sleep(D.random() * .7)
        for pair, due in list(unpaired.items()):
            if n >= due and cmd("site", "pair", *pair): del unpaired[pair]; cap(*pair)
        [join(it) for it, due in list(cuts.items()) if n >= due]
        if backup and n >= backup[2]:
            x, name, _ = backup; backup = None
            with site_lock[x]:
                node = D.choice(nodes(x)); s.stop(node)
                cmd("site", "restore", name, "--dir", s.home / node / "node", "--force", timeout=90); s.start(node); until(lambda: s.status(x), 60)
            no_gc.discard(x); continue
        if not views: continue
        live = [k for k, v in views.items() if v["state"] != "copy"]; copies = [k for k in views if k not in live]
        snaps = [(x, f, it["name"]) for (x, f), v in views.items() for it in v["snapshots"]]
        coming = [(x, f, it["name"]) for (x, f), v in views.items() for it in v["arriving"]]
        for x, f in live:
            if views[x, f]["state"] == "stopped" and D.random() < .6:
                if not cmd("launch", f"{x}:{f}", "--disks-only", timeout=6): unmix(x, f, views[x, f])
        arriving = [k for k, v in views.items() if v["arriving"] or v["depends_on_source"]]
        can = dict(move=[k for k in live if not views[k]["depends_on_source"] or D.random() < .15], copy=snaps + live, salvage=arriving, snapshot=live, clone=(snaps + coming * 3) * (len({f for _, f in views}) < 3), rm=copies * (not backup or "wild" in MODE), rmsnap=snaps * (not backup or "wild" in MODE),
                   prune=list(views) * (not backup or "wild" in MODE), protect=live, promote=copies * 3 + [it for it in snaps if it[:2] in copies + arriving], lock=snaps, stop=live, rollback=[it for it in snaps if it[:2] in live])
        acts = [a for a in weights if can.get(a, True)]; a = D.choices(acts, [weights[a] for a in acts])[0]
        x, f, *snap = D.choice(can[a]) if a in can else (D.choice(SITES), None); y = D.choice([it for it in SITES if it != x]); name = f"{x}:{f}" + "".join("@" + it for it in snap)
        if a in ("move", "copy", "unpair"):
            if "".join(sorted([x, y])) in cuts: y = next(it for it in SITES if it not in (x, y))
            join(x, y)
        if a == "move":
            force = D.random() < .3 or not detach(x, f)
            cmd("move", name, y, *["--force"] * force, *D.choice([[]] * 8 + [["--when", "complete", "--detach"], ["--within", "4s", "--timeout", "1s"]]), timeout=6)
        elif a == "copy": cmd("copy", name, y, "--detach")
        elif a == "salvage":
            sources = {j["from"] for j in (ask("job", "ls", x) or {}).get("jobs", []) if j["to"] == x and not j["ended"]} - {x, None}
            cmd("salvage", name, "--force", timeout=40)
            if "cuts" in MODE and sources and D.random() < .7: time.sleep(D.choice([0, 1])); sever(x, min(sources), n + D.randrange(5, 50))
        elif a == "snapshot": cmd("snapshot", f"{name}@s{n}", timeout=1.5)
        elif a == "clone": cmd("launch", name, "--as", f"c{n}", "--disks-only")
        elif a in ("rm", "rmsnap"): cmd("rm", name, "--yes")
        elif a == "prune": cmd("prune", name, "--keep-last", 1)
        elif a == "protect": cmd("protect", name, *D.choice([["--off"], [y, "--every", "3s", "--keep-last", "2"], [y, "--every", "5s", "--keep-last", "1"]]))
        elif a == "lock": cmd("lock", name, "--until", "40s")
        elif a in ("stop", "rollback"):
            force = not detach(x, f)
            if cmd("stop", f"{x}:{f}", *["--force"] * force) and a == "rollback": cmd("restore", name)
        elif a == "promote": cmd("promote", name, "--force")
        elif a == "cap": cap(x, y)
        elif a == "burst": cmd("link", "cap", x, y, "40mbit"); time.sleep(D.random() * 3); cap(x, y)
        elif a == "rest": time.sleep(D.random() * 4)
        elif a == "cancel":
            if jobs := [j for j in (ask("job", "ls", x) or {}).get("jobs", []) if not j["ended"] and j["kind"] in ("move", "copy")]: cmd("job", "cancel", D.choice(jobs)["job"], timeout=5)
        elif a == "backup" and not backup:
            no_gc.add(x)  # What is collected between a backup and its restore is excused, so nothing is.
            with gc_lock[x]: backup = cmd("site", "backup", x, f"{x}-{n}.json") and (x, f"{x}-{n}.json", n + D.randrange(1, 30 if "wild" in MODE else 9))
            if not backup or "wild" in MODE: no_gc.discard(x)
        elif a == "unpair" and not unpaired:
            force = D.random() < .7
            if force:  # A source that gives its destination up is excused, so only a pure destination does it.
                try: text = json.dumps(s.records(x, f"r{n}.json"))
                except Exception: continue
                jobs = ask("job", "ls", x)
                if not jobs or f'"needed/{y}/' in text or any(j["to"] == y and (j["runner"] or not j["ended"]) for j in jobs["jobs"]): force = False
            if cmd("site", "unpair", x, y, *["--force"] * force, timeout=40): unpaired[x, y] = n + D.randrange(1, 9)
            else: unpaired[x, y] = n
def unmix(x, f, v):
    saved = [it["name"] for it in v["snapshots"] if it["name"].startswith("salvaged")]
    if saved and f in str((ask("status", x) or {}).get("damaged")): cmd("restore", f"{x}:{f}@{saved[-1]}")
def open_jobs(): return [(x, j["job"], j["kind"], j["flock"], j["state"], j["step"], j["error"]) for x in SITES for j in s.run("job", "ls", x)["jobs"] if not j["ended"] or j["runner"]]
def dump(tag):
    for x in SITES:
        try: (OUT / f"{x}-{tag}.json").write_text(json.dumps(s.records(x, f"{x}-{tag}.json"), indent=1))
        except Exception: pass
def finish():
    no_gc.clear(); [s.heal(it) for it in cuts]
    for pair in combinations(SITES, 2):
        until(lambda: cmd("site", "pair", *pair), 40, 1); until(lambda: cmd("link", "cap", *pair, "off"), 40, 1)
    if not detach(patience=40): rec("stuck", what="a guest's request")
    def settled():
        views = survey()
        for (x, f), v in views.items():
            if v["protection"] and v["state"] != "copy": cmd("protect", f"{x}:{f}", "--off")
        return not open_jobs() and not any(v["arriving"] or v["depends_on_source"] or any(it["missing_bytes"] for it in [v, *v["snapshots"]]) for v in views.values())
    if not until(settled, 100, 2): rec("stuck", what="holes or jobs", jobs=open_jobs()); stuck = True
    else: stuck = False
    time.sleep(3); dump("end")
    for (x, f), v in survey().items():
        if v["state"] == "running": cmd("stop", f"{x}:{f}", "--force")
        if v["state"] == "stopped": unmix(x, f, v)
        for it in [None] * (v["state"] != "copy") + v["snapshots"]:
            name = f"{x}:{f}" + (f"@{it['name']}" if it else "")
            try:
                for vm, image in s.export(name, timeout=20).items():
                    h = hashlib.md5(image).hexdigest(); (OUT / f"{h}.img").write_bytes(image); rec("image", name=name, vm=vm, h=h)
            except Exception as e: rec("unreadable", name=name, why=str(e))
    for x in SITES: st = s.status(x); rec("status", site=x, problems=st["problems"], damaged=st["damaged"])
    rec("end")
    def freed():
        for x in SITES:
            for f in s.run("ls", x)["flocks"]: ask("stop", f"{x}:{f['name']}", "--force"); ask("rm", f"{x}:{f['name']}", "--yes")
        return all(s.status(x)["stored_bytes"] < 100000 for x in SITES)
    if not stuck:
        if until(freed, 70, 1): rec("freed")
        else: rec("stuck", what="space", jobs=open_jobs(), stored=[s.status(x)["stored_bytes"] for x in SITES]); dump("leak")
try:
    rec("begin", seed=SEED, size=SIZE, vms=VMS, width=WIDTH, odd=ODD, mode=sorted(MODE), caps=CAPS, t0=T0)
    for x in SITES: s.site(x, {f"{x}{i}": ALL for i in range(1, 4 if "big" in MODE else 2)})
    for pair in combinations(SITES, 2): s.run("site", "pair", *pair); cap(*pair)
    s.load("east", "shop", {vm: model.base(SEED, vm, SIZE) for vm in VMS}); s.run("launch", "east:shop", "--disks-only")
    for x in SITES: threading.Thread(target=collector, args=[x], daemon=True).start()
    trouble = threading.Thread(target=faults if "faults" in MODE else None, daemon=True); trouble.start()
    operate(150 if "long" in MODE else 60); calm.set(); trouble.join(); finish()
except Exception: rec("harness", why=traceback.format_exc())
finally:
    ending.set()
    for n in s.nodes:
        if s.exit_status(n) is not None or "panicked" in s.log(n): rec("exited", node=n)
        shutil.copy(s.home / n / "log", OUT / f"{n}.log")
    s.close()
bad = check.main(OUT)
if not any(b.startswith(("P3", "D2")) for b in bad): [p.unlink() for p in OUT.glob("*.img")]
sys.stdout.flush(); os._exit(bool(bad))
