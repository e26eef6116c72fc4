#!/usr/bin/env python3
"""Loads three sites under faults, and only records. usage: load.py OUT SEED SECONDS FLOCKS. Needs root, FLOCKSHIFT_BIN and CASES_LIB.
KINDS names the faults (`none` for a calm run), CHORES the commands, and STEPS the whole-site steps. check.py judges OUT/record."""
import collections, fcntl, hashlib, itertools, json, os, random, select, shutil, signal, struct, subprocess, sys, threading, time, traceback, uuid, zlib, http.client, ssl, re
from pathlib import Path
sys.path.insert(0, os.environ.get("CASES_LIB", "cases/lib")); sys.dont_write_bytecode = True
from nbd import Disk, NbdError
from partitioned_sites import PartitionedSites, ALL
from verdict import enter_namespace
enter_namespace()
OUT = Path(sys.argv[1]); SEED, SECONDS, N = map(int, sys.argv[2:5]); OUT.mkdir(parents=True); now = time.time
words = lambda k, d: os.environ.get(k, d).split()
SITES = ("east", "west", "north"); PER = int(os.environ.get("NODES", 3)); BLOCKS = 192; DISKS = ("a", "b"); LOCK = 30
S = PartitionedSites(); H = S.home; ENV = {**S.env, "TOKIO_WORKER_THREADS": "2"}
REC = open(OUT / "record", "a", buffering=1); RL = threading.Lock(); STOP = threading.Event(); QUIT = threading.Event(); IDS = itertools.count(1)
TURN = {s: threading.Lock() for s in (*SITES, "link")}; FL = []
of = lambda site: [n for n, v in S.nodes.items() if v["site"] == site]
def rec(e, **k):
    with RL: REC.write(json.dumps({"e": e, "t": now(), **k}, default=str) + "\n")
def say(e, **k): rec(e, **k); print(time.strftime("%T"), e, json.dumps(k, default=str)[:600], flush=True)
def sh(*w): subprocess.run(list(map(str, w)), check=True, capture_output=True)
def cli(*w, limit=100, quiet=False):
    w = list(map(str, w)); t0 = now()
    try:
        p = subprocess.run([S.program, *w, "--json"], env=ENV, capture_output=True, text=True, stdin=subprocess.DEVNULL, timeout=limit); rc = p.returncode
        try: out = json.loads(p.stdout)
        except ValueError: out = {"code": "nojson", "error": p.stderr[-400:]}
    except subprocess.TimeoutExpired: rc, out = -1, {"code": "noanswer", "error": "no answer"}
    if not quiet: rec("cmd", w=w, rc=rc, out=out, t0=t0)
    return rc == 0, out
def do(*w, patience=60):
    rid, end = uuid.uuid4().hex, now() + patience
    while True:
        ok, out = cli(*w, "--request-id", rid)
        if ok and random.random() < .15: cli(*w, "--request-id", rid)
        if ok or out.get("code") not in ("unavailable", "noanswer") or now() > end: return ok, out
        time.sleep(1)
def do_until(*w):
    for _ in range(60):
        if cli(*w)[0]: return
        time.sleep(1)
IDLE = collections.defaultdict(list); AUTH = {}
def get(site, path):
    if site not in AUTH:
        tls = ssl.create_default_context(cafile=str(H / f"{site}-ca.pem")); tls.verify_flags &= ~ssl.VERIFY_X509_STRICT
        AUTH[site] = tls, re.search(r'token = "(.*)"', S.config.read_text().split(f"[sites.{site}]")[1])[1]
    n = random.choice([n for n in of(site) if "link" in S.nodes[n]["roles"]])
    try: c = IDLE[n].pop()
    except IndexError: c = http.client.HTTPSConnection(S.ip(n), S.port + 1, context=AUTH[site][0], timeout=8)
    try: c.request("GET", path, headers={"Authorization": f"Bearer {AUTH[site][1]}"}); r = c.getresponse(); out = json.loads(r.read())
    except Exception as e: c.close(); return False, {"code": "noanswer"}
    IDLE[n].append(c); return r.status == 200, out
def data(tag, n): return hashlib.shake_128(b"%d" % tag).digest(n)
def sums(b): return [zlib.crc32(b[o:o + 4096]) for o in range(0, len(b), 4096)]
def safely(fn):
    def run(*a):
        try: return fn(*a)
        except Exception: say("HARNESS", tb=[(x.lineno, x.name) for x in traceback.extract_tb(sys.exc_info()[2])], err=repr(sys.exc_info()[1]))
    return run
def spawn(fn, *a): t = threading.Thread(target=safely(fn), args=a, daemon=True); t.start(); return t
def each(fn, xs): [t.join() for t in [spawn(fn, x) for x in xs]]
is_off = lambda v: v["state"] == "stopped" or not v["job"] and any(m["state"] == "stopped" for m in v["vms"])
class Flock:
    def __init__(f, i):
        f.name, f.project, f.rng = f"f{i}", ("default", "locked", "tight")[i % 3], random.Random(f"{SEED}/{i}"); f.rate = f.rng.choice((.5, 2, 6)); site = SITES[i // 3 % 3]
        f.turn, f.forked, f.full, f.seen, f.views, f.attached, f.mute = threading.Lock(), False, {s: True for s in SITES}, set(), {}, 0, False; tags = {d: next(IDS) for d in DISKS}
        S.load(site, f.name, {d: data(tags[d], BLOCKS * 4096) for d in DISKS}, "base", "--project", f.project); rec("made", f=f.name, project=f.project, site=site, tags=tags, blocks=BLOCKS)
        do("launch", *f.at(site), "--disks-only"); do("protect", *f.at(site), f.other(site), "--every", "8s", "--keep-last", 2, "--yes"); FL.append(f)
    def at(f, site, snap=None): return f"{site}:{f.name}" + (f"@{snap}" if snap else ""), "--project", f.project
    def other(f, site): return f.rng.choice([s for s in SITES if s != site])
    def show(f, site):
        t0 = now(); ok, v = get(site, f"/v1/flocks/{f.name}?project={f.project}")
        if ok: rec("show", f=f.name, site=site, t0=t0, home=v["home"], state=v["state"], p=v["protection"], job=v.get("job"), arriving=v.get("arriving"), depends=v["depends_on_source"], snaps={s["name"]: [s["created"], s.get("locked_until"), s.get("missing_bytes")] for s in v["snapshots"]})
        elif v.get("code") == "not_found": rec("show", f=f.name, site=site, t0=t0, home=None, state=None, p=None, snaps={}); v = False
        else: v = None
        f.views[site] = v; return v
    def home(f):
        hs = [s for s in SITES if (v := f.show(s)) and v["home"] == s]; return hs[0] if len(hs) == 1 else None
    def export(f, site, snap):
        out = H / f"x{next(IDS)}"; t0 = now(); ok, r = cli("export", *f.at(site, snap), out)
        if ok: rec("img", f=f.name, site=site, snap=snap or r["snapshot"], present=not snap, st={d: sums((out / d / "root.raw").read_bytes()) for d in DISKS}, t0=t0)
        shutil.rmtree(out, ignore_errors=True); return ok
    def harvest(f):
        for s in SITES:
            for x in (f.show(s) or {}).get("snapshots", []):
                if x["name"].startswith(("fenced-", "before-", "salvaged-")) and (s, x["name"]) not in f.seen and f.export(s, x["name"]): f.seen.add((s, x["name"]))
    def guest(f, site):
        """A sequential writer at each site, for whenever that site serves the flock. It is told nothing by the commands."""
        r = random.Random(f"{SEED}{f.name}{site}"); served = lambda v: v and {m["name"]: m["disks"][0]["nbd_uri"] for m in v["vms"] if m["disks"][0]["nbd_uri"]}
        while not QUIT.wait(.4 if (v := f.views.get(site)) and (v.get("arriving") or v["home"] == site) else 1.2):
            us = served(f.show(site))
            if not us or len(us) < len(DISKS): continue
            cs, sid = {}, next(IDS); whole = f.forked or f.full[site] or r.random() < .3
            def io(*a):
                """Like QEMU, it repeats a request that found no room."""
                tag = next(IDS)
                while True:
                    try: return once(tag, *a)
                    except NbdError as e:
                        if str(e) != "error 28" or QUIT.wait(.5): raise
            def once(tag, d, kind, o, n, fua=0):
                op = dict(s=sid, f=f.name, d=d, kind=kind, o=o, n=n, fua=fua, tag=tag, t0=now()); c = cs[d]
                try:
                    c.sock.sendall(struct.pack(">IHHQQI", 0x25609513, fua, kind, 1, o, n) + (data(op["tag"], n) if kind == 1 else b"")); p = select.poll(); p.register(c.sock, select.POLLIN)
                    while not p.poll(2000):
                        if QUIT.is_set() or (v := f.show(site)) is not None and served(v) != us and now() > op["t0"] + 6: raise NbdError("given up")
                    if err := struct.unpack(">IIQ", c._take(16))[1]: raise NbdError(f"error {err}")
                    rec("io", ok=True, got=sums(c._take(n)) if kind == 0 else None, **op)
                except (OSError, NbdError) as e: rec("io", ok=False, err=str(e), **op); raise
            try:
                for d, u in us.items(): cs[d] = Disk(u, 20)
                rec("session", s=sid, f=f.name, site=site, whole=whole, us={d: u[-30:] for d, u in us.items()})
                if whole: [io(d, 0, 0, BLOCKS * 4096) for d in DISKS]; f.full[site] = False; f.attached = now()
                looked = now()
                while not QUIT.wait(min(3, r.expovariate(f.rate))):
                    if now() > looked + 2:
                        looked = now()
                        if (v := f.show(site)) is not None and served(v) != us: io("a", 1, 0, 512); break
                    if f.full[site]: break
                    if f.mute: continue
                    d, x = r.choice(DISKS), r.random(); n = r.choice((1, 1, 1, 2, 5, 16, 70)) * 4096; o = r.randrange(BLOCKS + 1 - n // 4096) * 4096
                    if x > .15 and r.random() < .4: o += r.randrange(2000); n -= r.randrange(2000, 4090)
                    io(d, 0 if x <= .15 else 4 if x < .2 else 6 if x < .25 else 1, o, n, int(x > .85))
                    if r.random() < .25: io(d, 3, 0, 0)
            except (OSError, NbdError): pass
            finally: [c.close() for c in cs.values()]
    def fork(f, why): f.forked = True; f.full = {s: True for s in SITES}; rec("fork", f=f.name, why=why)
    def unfork(f):
        end = now() + 150; calm = 0; asked = False
        while calm < 2:
            vs = [f.show(s) for s in SITES]; hs = [s for s, v in zip(SITES, vs) if v and v["home"] == s]
            busy = None in vs or len(hs) != 1 or any(v and v["home"] != s and (v["state"] != "copy" or v["job"] and "auto" not in v["job"]) for s, v in zip(SITES, vs))
            if not busy and is_off(vs[SITES.index(hs[0])]): do("launch", *f.at(hs[0]), "--disks-only", patience=5); busy = True
            if busy: asked = False
            elif not asked: asked = f.full[hs[0]] = True
            calm = calm + 1 if not busy and not f.full[hs[0]] else 0; time.sleep(1)
            if now() > end: say("no single home", f=f.name, vs=[v and (v["home"], v["state"], v["job"]) for v in vs]); break
        f.harvest(); f.forked = False; rec("unfork", f=f.name)
    def chore(f):
        r = f.rng; home = f.home()
        if not home: return time.sleep(1)
        if f.views[home] and is_off(f.views[home]) and not f.views[home]["job"]: rec("found stopped", f=f.name, site=home, state=f.views[home]["state"]); do("launch", *f.at(home), "--disks-only", patience=5)
        kind = r.choice(words("CHORES", "snap snap export export export lock lock rm rm prune copy relay move move move cancel promote wild restore protect verify relaunch")); to = f.other(home)
        site = r.choice(SITES); names = [x["name"] for x in (f.views[site] or {}).get("snapshots", [])]; snap = names and r.choice(names)
        if kind == "snap":
            name = f"m{next(IDS)}"; t0 = now()
            if do("snapshot", *f.at(home, name))[0]: rec("saved", f=f.name, site=home, snap=name, t0=t0, cut=True); f.export(home, name)
        elif kind == "copy":
            t0 = now(); ok, j = do("copy", *f.at(home), to)
            if ok: rec("saved", f=f.name, site=to, snap=j["snapshot"], t0=t0, cut=True); f.export(to, j["snapshot"])
        elif kind in ("move", "cancel"):
            ok, j = do("move", *f.at(home), to, "--force", "--detach", *r.choice(((), (), ("--when", "complete"), ("--within", "5s"))))
            if ok and kind == "cancel": time.sleep(r.choice((0, .1, .3, 1))); cli("job", "cancel", j["job"])
            elif ok: time.sleep(r.choice((0, 1, 3)))
        elif kind == "protect": do("protect", *f.at(home), to, "--every", f"{r.choice((5, 8, 12))}s", "--keep-last", r.choice((1, 2, 3)), "--yes")
        elif kind == "relaunch": do("stop", *f.at(home), "--force"); do("launch", *f.at(home), "--disks-only")
        elif kind == "wild":
            # Promotions, moves and copies at every site that claims the flock, before the sites have agreed.
            f.fork("wild")
            for _ in range(r.randrange(3, 8)):
                site = r.choice(SITES); v = f.show(site); time.sleep(r.choice((0, .5, 2)))
                if not v or not v["snapshots"]: continue
                if v["home"] != site: cli("promote", *f.at(site, r.choice((None, r.choice(v["snapshots"])["name"]))), "--force", limit=20)[0] and cli("launch", *f.at(site), "--disks-only", limit=20); time.sleep(1.5)
                elif r.random() < .7: cli("move", *f.at(site), f.other(site), "--force", "--detach", limit=20); time.sleep(r.choice((0, 1, 2)))
                else: cli("copy", *f.at(site), f.other(site), "--detach", limit=20)
            f.unfork()
        elif not snap: return
        elif kind == "export": f.export(site, r.choice((snap, (f.views[site] and f.views[site]["protection"] or {}).get("snapshot") or snap)))
        elif kind == "relay":
            to = f.other(site); t0 = now(); ok, j = do("copy", *f.at(site, snap), to)
            if ok: rec("saved", f=f.name, site=to, snap=snap, t0=t0, cut=False); f.export(to, snap)
        elif kind == "lock": do("lock", *f.at(site, snap), "--until", f"{r.choice((5, 20, 60))}s")
        elif kind == "rm":
            if snap.startswith(("fenced-", "before-")): f.harvest()
            if (site, snap) in f.seen or not snap.startswith(("fenced-", "before-")): do("rm", *f.at(site, snap if site == home or r.random() < .8 or (f.harvest() and 0) else None), "--yes")
        elif kind == "prune": do("prune", *f.at(site), "--keep-last", 3, "--yes") if PRUNE_YES else do("prune", *f.at(site), "--keep-last", 3)
        elif kind == "verify": cli("verify", *f.at(site, snap))
        elif kind == "promote" and site != home:
            f.fork("promote"); ok, j = do("promote", *f.at(site, r.choice((snap, None))), "--force")
            if ok: do("launch", *f.at(site), "--disks-only"); f.export(site, j["snapshot"])
            f.unfork()
        elif kind == "restore" and site == home:
            f.fork("restore"); do("stop", *f.at(home), "--force"); ok, j = do("restore", *f.at(home, snap)); f.full[home] = True; f.export(home, snap); f.unfork()
    def owner(f):
        while not STOP.wait(f.rng.uniform(.1, 1.5)):
            with f.turn: safely(f.chore)()
GUESTS = bool(os.environ.get("GUESTS"))
class LiveFlock(Flock):
    """Two QEMU guests that run guest.s, and move live. Their consoles are the record."""
    def __init__(f, i):
        f.name, f.project, f.rng, f.turn, f.views, f.seen = f"f{i}", "default", random.Random(f"{SEED}/{i}"), threading.Lock(), {}, set(); site = SITES[i % 3]; f.full = collections.defaultdict(bool); f.forked = False
        (H / f"{f.name}.toml").write_text(f'name="{f.name}"\n' + "".join(f'[[vm]]\nname="{d}"\nmemory="32MiB"\ndisks=[{{name="root",image="guest.raw"}}]\n' for d in DISKS))
        S.run("import", f"{f.name}.toml", site); S.run("launch", *f.at(site)); S.run("protect", *f.at(site), f.other(site), "--every", "8s", "--keep-last", 2); FL.append(f)
    def guest(f, site):
        while not QUIT.wait(1):
            if v := f.show(site): rec("vms", f=f.name, site=site, home=v["home"], state=v["state"], job=v["job"], vms=[(m["name"], m["host"], m["state"], m["error"]) for m in v["vms"]]); [rec("console", f=f.name, vm=m["name"], path=m["console"]) for m in v["vms"] if m["console"]]
    def chore(f):
        if not (home := f.home()): return time.sleep(1)
        ok, j = do("move", *f.at(home), f.other(home), "--live", "--detach", "--max-pause", f.rng.choice(("2s", "5s", "20s")), *f.rng.choice(((), (), ("--when", "complete"))))
        if ok and f.rng.random() < .25: time.sleep(f.rng.uniform(0, 2)); cli("job", "cancel", j["job"])
        if ok: cli("job", "wait", j["job"])
def consoles():
    seen = {}
    while not QUIT.wait(.1):
        for p in [p for n in list(S.nodes) if n not in OFF for p in (H / n).glob("data/host/consoles/*.log")]:
            try: now_has = p.read_bytes()
            except OSError: continue
            now_has = now_has[:now_has.rfind(b"\n") + 1]; had = seen.get(p, b""); seen[p] = now_has; same = len(os.path.commonprefix([had, now_has])) // 10 * 10
            if now_has[same:]: rec("printed", node=p.parts[-5], log=p.name, text=now_has[same:].decode("latin1"))
OFF = set()
options = S.options
def own_run_dir(n): w = options(n); w[w.index("--run-dir") + 1] = H / "run" / n; return w
S.options = own_run_dir
def kill_guests(n):
    """The QEMUs of this node: they name its run folder, which only this script's nodes use."""
    for p in Path("/proc").glob("[0-9]*") if GUESTS else ():
        try:
            if b"qemu" in (line := (p / "cmdline").read_bytes()) and f"{H}/run/{n}/".encode() in line: os.kill(int(p.name), 9)
        except OSError: pass
PRUNE_YES = "--yes" in subprocess.run([S.program, "prune", "--help"], capture_output=True, text=True).stdout
def start(n): S.start(n, env={"TOKIO_WORKER_THREADS": "2"})
def log_to(n): return open(OUT / f"{n}.log", "ab")
S.open_log = log_to
def power_off(ns, goes_back=False):
    """The node's own folder is on the same disk as its data, so it too loses what was not synced."""
    for n in ns: S.signal(n, signal.SIGSTOP); kill_guests(n)
    time.sleep(.2 * GUESTS); OFF.update(ns)
    rec("power", nodes=ns, all=len(ns) == PER, sites=sorted({S.nodes[n]["site"] for n in ns}))
    for n in ns: fd = os.open(H / n, os.O_RDONLY); fcntl.ioctl(fd, 0x8004587D, struct.pack("I", 2)); os.close(fd)
    S.stop(*ns); S.clear_memory(*ns); [(kill_guests(n), shutil.rmtree(H / "run" / n, ignore_errors=True)) for n in ns]
    for n in ns:
        for _ in range(100):
            if not subprocess.run(["umount", H / n], capture_output=True).returncode: break
            time.sleep(.1)
        if goes_back:
            # The first time only keeps the disk. Later ones swap it with what was kept.
            img, old = H / f"{n}.img", H / f"{n}.old"
            if old.exists(): img.rename(H / f"{n}.new"); old.rename(img); (H / f"{n}.new").rename(old); rec("fault", site=S.nodes[n]["site"], kind="old disk", node=n)
            else: sh("cp", "--sparse=always", img, old)
        sh("mount", "-o", "loop", H / f"{n}.img", H / n); OFF.discard(n)
def fill(n, leave):
    with open(H / n / "filler", "ab") as file:
        for step in (64 << 20, 4 << 20, 256 << 10, 4096):
            try:
                while shutil.disk_usage(H / n).free - step >= leave: os.posix_fallocate(file.fileno(), os.fstat(file.fileno()).st_size, step)
            except OSError: pass
def whole(site, patience=100):
    t0 = now()
    while now() < t0 + patience:
        for n in of(site):
            if S.exit_status(n) is not None and not QUIT.is_set(): say("node had exited", node=n, rc=S.exit_status(n), log=(OUT / f"{n}.log").read_text()[-400:]); start(n); time.sleep(1)
        ok, s = get(site, "/v1/status")
        if ok and s["healthy"] and all(n["up"] for n in s["nodes"]): return rec("whole", site=site, s=now() - t0)
        for n in of(site):
            if now() > t0 + 20 and any(p.startswith(n) and "down" in p for p in s.get("problems", [])) and "StorageFull" in (OUT / f"{n}.log").read_text(): say("index called damaged", node=n); S.stop(n); start(n); t0 = now()
        time.sleep(1)
    say("not whole", site=site, problems=s.get("problems", s))
def faults(site):
    r = random.Random(f"{SEED}{site}")
    while not STOP.wait(r.uniform(6, 18)):
        with TURN[site]:
            kind = r.choice(words("KINDS", "kill pause isolate power power blackout blackout full full full+kill full+blackout")); ns = of(site); n = r.choice(ns); hold = r.choice((.3, 2, 6, 10))
            if kind == "none": return
            if kind.startswith("full"): ns = r.sample(ns, min(PER, r.choice((1, 2, PER, PER)))); leave = r.choice((0, 4096 * r.randrange(12), 4096 * r.randrange(200), 6 << 20)); hold = r.choice((4, 10, 16))
            say("fault", site=site, kind=kind, hold=hold, **(dict(nodes=ns, leave=leave) if kind.startswith("full") else dict(node=n)))
            if kind == "pause": S.signal(n, signal.SIGSTOP); time.sleep(hold); S.signal(n, signal.SIGCONT)
            elif kind == "isolate": S.cut([n], [m for m in S.nodes if m != n], site); time.sleep(hold); S.heal(site)
            elif kind == "kill": S.stop(n); time.sleep(hold); start(n)
            elif kind == "power": power_off([n]); time.sleep(hold); start(n)
            elif kind == "rollback": n = ns[r.choice((0, -1))]; power_off([n], True); start(n)
            elif kind == "wipe": S.stop(n); shutil.rmtree(H / n / "data"); (H / n / "data").mkdir(); start(n)
            elif kind == "drain": cli("node", "drain", site, n); time.sleep(hold); r.random() < .5 and (power_off(ns), [start(m) for m in ns]); do_until("node", "maintenance", site, n, "off")
            elif kind == "blackout": power_off(ns); time.sleep(hold); [(start(m), time.sleep(r.choice((0, 0, 2)))) for m in r.sample(ns, len(ns))]
            else:
                end = now() + hold
                while now() < end: [fill(m, leave) for m in ns]; time.sleep(1)
                if kind == "full+kill": S.stop(ns[0]); start(ns[0]); time.sleep(6)
                if kind == "full+blackout": [os.fsync(fd := os.open(H / m / "filler", os.O_RDONLY)) or os.close(fd) for m in ns]; power_off(of(site)); [start(m) for m in of(site)]; time.sleep(8)
                [(H / m / "filler").unlink(missing_ok=True) or sh("sync", "-f", H / m) for m in ns]
            rec("healed", site=site); time.sleep(1); whole(site)
def link():
    r = random.Random(SEED + 5)
    while not STOP.wait(r.uniform(1, 2 * int(os.environ.get("LINK_REST", 14)))) and words("KINDS", "") != ["none"]:
        with TURN["link"]:
            a, b, c = r.sample(SITES, 3); kind = r.choice(("pair", "pair", "alone", "one way", "cap")); hold = r.choice((2, 6, 14)); say("fault", site="link", kind=kind, a=a, b=b, hold=hold)
            if kind == "cap": cli("link", "cap", a, b, r.choice(("1mbit", "4mbit", "20mbit")), limit=10); continue
            if kind == "one way": S.drop([f"meta skgid {S.group(x)} ip daddr {S.ip(y)}" for x in of(a) for y in of(b)], "link")
            else: S.cut(of(a), of(b) + (of(c) if kind == "alone" else []), "link")
            time.sleep(hold); S.heal("link"); rec("healed", site="link")
def plan(*w):
    t0 = now(); ok, r = do(*w, "--detach")
    if not ok: return say("plan refused", w=w, out=r.get("error"))
    while not ((x := cli("job", "show", r["job"], quiet=True))[0] and x[1]["ended"]):
        if now() > t0 + 100: say("plan hangs", w=w, rows=x[1].get("flocks")); cli("job", "cancel", r["job"]); return
        time.sleep(1)
    rec("plan", w=w, job=x[1], t0=t0); print(time.strftime("%T"), w, x[1]["state"], round(now() - t0), [(y["flock"], y["state"], (y["error"] or "")[:110]) for y in x[1]["flocks"]], flush=True); return x[1]
def evacuation(r): a, b, c = r.sample(SITES, 3); plan("site", "evacuate", a, b, "--force", "--match", "f*"); time.sleep(3); plan("site", "failback", b, a, "--force")
def disaster(r):
    """A site loses power amid moves. Both others fail it over, at once or in turn."""
    a, b, c = r.sample(SITES, 3); each(lambda f: f.turn.acquire(), FL)
    with TURN[a]:
        [f.fork("failover") for f in FL]
        each(lambda f: (h := f.home()) and random.random() < .5 and cli("move", *f.at(h), f.other(h), "--force", "--detach", "--when", "complete"), FL); time.sleep(r.uniform(0, 1.5))
        say("fault", site=a, kind="disaster"); power_off(of(a)); over = safely(lambda to: plan("site", "failover", a, to, "--force", "--match", "f*"))
        each(over, (b, c)) if r.random() < .6 else (over(b), over(c))
        with TURN["link"]:
            if is_cut := r.random() < .6: S.cut(of(a), of(r.choice((b, c))), "link")
            rec("returns", site=a); [start(n) for n in of(a)]; time.sleep(8)
            if is_cut: S.heal("link")
        whole(a)
    each(lambda f: (safely(f.unfork)(), f.turn.release()), FL); plan("site", "failback", b, a, "--force")
def watch(site):
    while not STOP.wait(3):
        cli("gc", site, limit=40); t0 = now(); ok, s = get(site, "/v1/status")
        if ok: rec("status", site=site, t0=t0, **{k: s[k] for k in ("state", "healthy", "problems", "damaged")}, down=[n["name"] for n in s["nodes"] if not n["up"]])
        for what, path in ("usage", "/v1/usage"), ("projects", "/v1/projects"), ("jobs", "/v1/jobs?limit=60"):
            t0 = now(); ok, out = get(site, path)
            if ok: rec(what, site=site, t0=t0, out=[{k: j[k] for k in ("job", "kind", "state", "flock", "from", "to", "ended", "error", "snapshot")} for j in out["jobs"]] if what == "jobs" else out)
def main():
    for s in SITES:
        for i in range(PER):
            n = f"{s[0]}{i + 1}"; (H / n).mkdir(); open(H / f"{n}.img", "wb").truncate((int(os.environ.get('MIB', 400)) << 20) * 3 // max(PER, 3)); sh("mkfs.ext4", "-q", "-m0", "-b4096", H / f"{n}.img"); sh("mount", "-o", "loop", H / f"{n}.img", H / n)
        S.site(s, {f"{s[0]}{i + 1}": ALL for i in range(PER)})
    for a, b in itertools.combinations(SITES, 2): S.run("site", "pair", a, b); S.run("link", "cap", a, b, "off" if GUESTS else "8mbit")
    for s in SITES: S.run("project", "set", s, "tight", "--snapshots", 24, "--jobs", 3)
    S.run("project", "set", "west", "locked", "--lock", f"{LOCK}s"); rec("project lock", site="west", project="locked", s=LOCK)
    def ballast(site):
        """Over 50 schedules make a site's turns go in waves."""
        for i in range(int(os.environ.get("BALLAST", 0))): S.load(site, f"{site}{i}", {"a": bytes(4096)}, "base", "--project", "idle"); S.run("protect", f"{site}:{site}{i}", "--project", "idle", "--every", "1h")
    if GUESTS:
        sh("as", "--32", Path(__file__).with_name("guest.s"), "-o", H / "g.o"); sh("ld", "-melf_i386", "-Ttext=0x7c00", "-e0x7c00", "--oformat=binary", H / "g.o", "-o", H / "guest.raw"); os.truncate(H / "guest.raw", 8 << 20); spawn(consoles)
    each(ballast, SITES); each(LiveFlock if GUESTS else Flock, range(N)); say("ready", home=H); end = now() + SECONDS; r = random.Random(SEED)
    guests = [spawn(f.guest, s) for f in FL for s in SITES]; ts = [spawn(f.owner) for f in FL] + [spawn(fn, s) for fn in (watch, faults) for s in SITES] + [spawn(link)]
    for step in itertools.cycle(words("STEPS", "rest disaster rest evacuation")):
        if now() > end or (OUT / "stop").exists(): break
        say("step", name=step); time.sleep(min(30, max(0, end - now()))) if step == "rest" else safely(globals()[step])(r)
    STOP.set(); say("step", name="end"); [t.join(150) for t in ts]; each(whole, SITES)
    for _ in range(60):
        left = [j for s in SITES for j in get(s, "/v1/jobs?limit=300")[1].get("jobs", []) if not j["ended"] and "auto" not in j["job"]]
        if not left: break
        time.sleep(1)
    else: say("jobs stay open", jobs=[{k: j[k] for k in ("job", "kind", "flock", "state", "step", "error", "from", "to")} for j in left])
    def last(f):
        f.mute = True; time.sleep(1); f.full = {s: True for s in SITES}; forked, f.forked = f.forked, False; f.unfork(); rec("last", f=f.name, home=f.home())
        for s in SITES:
            for x in (f.show(s) or {}).get("snapshots", []):
                if not x["name"].startswith("auto-"): rec("kept", f=f.name, site=s, snap=x["name"], ok=f.export(s, x["name"]))
    time.sleep(15) if GUESTS else each(last, FL); rec('over'); QUIT.set(); [t.join(10) for t in guests]
    for s in SITES:
        rec("quiet", site=s, status=cli("status", s, quiet=True)[1], usage=cli("usage", s, quiet=True)[1], jobs=cli("job", "ls", s, "--limit", 1000, quiet=True)[1]); entries, after = [], ""
        while (x := get(s, "/v1/audit?limit=1000" + after))[0]:
            entries += x[1]["entries"]
            if not x[1].get("next"): rec("audit", site=s, entries=entries); break
            after = "&after=" + x[1]["next"]
    rec("logs", panics=[l for p in OUT.glob("*.log") for l in p.read_text(errors="replace").splitlines() if "panicked" in l]); say("finished")
    for _ in range(int(os.environ.get("LINGER", 0))):
        if (OUT / "down").exists(): break
        time.sleep(1)
signal.signal(signal.SIGTERM, lambda *_: sys.exit(1))
try: main()
finally:
    STOP.set(); QUIT.set(); S.stop(*S.nodes); S.clear_memory(*S.nodes); [kill_guests(n) for n in S.nodes]
    for p in H.glob("*.img"): subprocess.run(["umount", "-l", H / p.stem])
    shutil.rmtree(H, ignore_errors=True)
