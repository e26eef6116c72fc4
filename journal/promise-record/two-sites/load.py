"""One flock's clients and operator. Each flock runs in a process of its own.

A disk is cut into stripes at unaligned places, each owned by one lane, so lanes share sectors and blocks. A cell is
the part of a stripe within one 4 KiB block. The record has each cell's CRC, which is 0 for zeros; cell -1 is the size.
"""
import bisect, functools, os, random, shutil, threading, time, traceback, uuid, zlib
from datetime import datetime, timezone
from check import stamp
from cluster import *
from wire import *
LANES, MOST, MIB = 3, 40 << 20, 1 << 20
ZERO_CRC = [zlib.crc32(bytes(n)) for n in range(4097)]
COMMON = random.Random(0).randbytes(2 * MIB)  # Every flock writes this, so garbage is wanted again.

WINDOW, DURABLE = 256 << 10, bool(os.environ.get("HISTORY_DURABLE"))

def is_wide(key): return key.endswith("/wide")

@functools.cache
def windows():
    """A wide disk has terabytes, and a map of several levels. Its model is these windows, end to end."""
    rng, starts = random.Random(1), [0]
    for n in range(MOST // WINDOW):
        start = starts[-1] + WINDOW + 4096 * int(rng.random() ** 3 * 2 ** min(n / 4, 25))
        starts.append(start + (-start - WINDOW // 2) % (4 * MIB) * (n > 8 and rng.random() < .3))
    return starts

def real(key, at): return windows()[at // WINDOW] + at % WINDOW if is_wide(key) else at
def modelled(key, at):
    n = bisect.bisect_right(windows(), at) - 1
    return n * WINDOW + at - windows()[n] if is_wide(key) else at

def read_export(key, path):
    if not is_wide(key): return path.read_bytes()
    with open(path, "rb") as f:
        fd, size, at = f.fileno(), os.path.getsize(path), 0
        data = b"".join(os.pread(fd, WINDOW, start) for start in windows() if start < size)
        for start in [*windows(), size]:  # Bytes between the windows spoil the image.
            try:
                while (at := os.lseek(fd, at, os.SEEK_DATA)) < min(start, size):
                    if any(gap := os.pread(fd, min(start - at, 4096), at)): return data + b"!"
                    at += len(gap)
            except OSError: break
            at = start + WINDOW
        return data if len(data) == modelled(key, size) else data + b"!"

def sizes_in(view): return {(k := f"{v['name']}/{d['name']}"): modelled(k, d["size"]) for v in view["vms"] for d in v["disks"]}

@functools.cache
def layout(key):
    if is_wide(key): return [(at, at + WINDOW) for at in range(0, MOST, WINDOW)], list(range(0, MOST + 1, 4096))
    rng, at, stripes = random.Random(key), 0, []
    while at < MOST:
        length = rng.choice([rng.randint(1, 700), rng.randint(500, 9000), rng.randint(9000, 300_000), rng.randint(9000, 300_000),
                             rng.randint(MIB, 5 * MIB if at > 2 * MIB else MIB) if rng.random() < .4 else 70_000])
        stripes.append((at, min(MOST, at + length))); at += length
    return stripes, sorted({*range(0, MOST + 1, 4096), *(a for a, _ in stripes)})

def cells(key, start, end):
    edges = layout(key)[1]
    return range(bisect.bisect_right(edges, start) - 1, bisect.bisect_left(edges, end))

def digests(key, data, which, base=0):
    edges, view, out = layout(key)[1], memoryview(data), []
    for c in which:
        part, n = view[edges[c] - base:edges[c + 1] - base], edges[c + 1] - edges[c]
        out.append(zlib.crc32(bytes(n - len(part)), zlib.crc32(part)) ^ ZERO_CRC[n])
    return out

def picture(images): return {k: [len(d), digests(k, d, cells(k, 0, len(d)))] for k, d in images.items()}

def content(rng, offset, n):
    dice = rng.random()
    if dice < .05: return bytes(n)
    if dice < .25 and n <= MIB:
        at = offset % 4096 + 4096 * rng.choice((0, 16, 64)); return COMMON[at:at + n]
    if n < 8192: return rng.randbytes(n)
    return b"".join(bytes(4096) if rng.random() < .05 else rng.randbytes(512) * 8 for _ in range(n // 4096 + 1))[:n]

class Disk:
    def __init__(self, key, data):
        self.key, self.size, self.data = key, len(data), bytearray(MOST)
        self.data[:len(data)] = data
        self.uri, self.fences, self.on, self.dropped = None, 0, False, False

class Lane(threading.Thread):
    """One request or burst at a time, over two connections a disk. It repeats a failed write, as QEMU does."""
    def __init__(self, flock, number):
        super().__init__(daemon=True)
        self.f, self.number, self.rng = flock, number, random.Random(flock.rng.random())
        self.conns, self.busy, self.done, self.lock = {}, None, 0, threading.Lock()
    def run(self):
        try:
            while not self.f.over:
                with self.lock:
                    for slot in [s for s in self.conns if not s[0].on]: self.conns.pop(slot)[0].close()
                    disks = [d for d in list(self.f.disks.values()) if d.on]
                    self.busy = self.rng.choice(disks) if disks else None
                if self.busy: self.step(self.busy)
                self.busy = None
                time.sleep(.002 if self.f.hurry and self.number else self.f.pace)
        except Exception: self.f.log("harness", error=traceback.format_exc())
    def ask(self, disk, requests, structured):
        slot, mark = (disk, structured), (disk.uri, disk.fences)
        try:
            if slot in self.conns and (self.conns[slot][1] != mark or self.conns[slot][0].size < real(disk.key, disk.size)): self.conns.pop(slot)[0].close()
            if slot not in self.conns:
                if not mark[0]: raise OSError("not served")
                self.conns[slot] = Conn(mark[0], lambda: disk.dropped or mark != (disk.uri, disk.fences) and not self.f.rioting, structured), mark
            key, conn = disk.key, self.conns[slot][0]
            out = conn.ask([(k, f, real(key, o), n and real(key, o + n - 1) + 1 - real(key, o), d) for k, f, o, n, d in requests])
            if DURABLE and any(k in (WRITE, TRIM, ZEROES) and not f for k, f, *_ in requests): out += conn.ask([(FLUSH, 0, 0, 0, b"")])
        except OSError as error:
            if slot in self.conns: self.conns.pop(slot)[0].close(False)
            return None, str(error)
        error = max(e for e, _ in out)
        return (None, f"errno {error}") if error else ([a for _, a in out], None)
    def step(self, disk):
        rng, key, size = self.rng, disk.key, disk.size
        stripes, edges = layout(key)
        mine = [(a, min(b, size)) for a, b in (stripes * (self.number == 1) if is_wide(key) else stripes[self.number::LANES]) if a < size]
        if not mine: return
        def place(n, align):
            a, b = rng.choice(mine) if rng.random() < .3 else rng.choices(mine, [b - a for a, b in mine])[0]
            start = rng.randrange(a, max(a + 1, b - n + 1)); start = max(a, start - start % align)
            return start, min(b, start + n)
        def any_place():
            align = rng.choice((1, 1, 512, 4096))
            n = rng.choices((rng.randint(1, 600), rng.randint(1, 20000), rng.randint(1, 200_000), rng.randint(MIB, 5 * MIB)),
                            (60, 60, 0, 0) if self.f.hurry else (60, 60, 8, 1))[0]
            return place(n + -n % align, align)
        dice, t0, structured = rng.random(), now(), rng.random() < .5
        if self.f.no_reads and .05 <= dice < .40: dice = .4 + rng.random() * .6
        streams = self.f.streaming and dice >= .62 and rng.random() < .6
        if dice < .05:
            _, error = self.ask(disk, [(FLUSH, 0, 0, 0, b"")], structured)
            return self.f.log("flush", disk=key, t0=t0, error=error)
        if dice < .40:
            which = cells(key, *any_place()); start, end = edges[which[0]], min(size, edges[which[-1] + 1])
            kind = STATUS if dice < .09 else READ
            out, error = self.ask(disk, [(kind, 0, start, end - start, b"")], structured or kind == STATUS)
            seen = []
            if out and kind == READ: seen = list(zip(which, digests(key, out[0], which, start)))
            elif out:
                at = start
                for n, flags in out[0]:
                    if flags & 3: seen += [(c, 0) for c in which if at <= edges[c] and min(size, edges[c + 1]) <= at + n]
                    at += n
            is_fenced = error == "errno 5" and self.f.holed and bool(self.ask(disk, [(FLUSH, 0, 0, 0, b"")], structured or kind == STATUS)[1])
            self.f.log("read", is_fenced=is_fenced, disk=key, kind=kind, at=[start, end], cells=seen, t0=t0, error=error, lazy=self.f.lazy, uri=disk.uri and disk.uri[-40:])
            return time.sleep(.1) if error and (is_fenced or error != "errno 5") else None
        if streams:  # Over 2 MiB under way in writes of 256 KiB or more, beside small ones and trims.
            places, n = [], rng.choice((WINDOW, WINDOW + 4096, MIB, MIB, 3 * MIB))
            for a, b in rng.sample(mine, len(mine)):
                if b - a >= WINDOW and sum(y - x for x, y in places) < 4 * MIB:
                    cuts = [a, *range(a + n + -a % 4096, b, n), b]; places += zip(cuts, cuts[1:])
            kinds = [WRITE] * len(places) + rng.choices((WRITE, TRIM), k=4); places += [place(4096, 512) for _ in range(4)]
        elif dice < .41 and is_wide(key):
            start = rng.randrange(size); end = min(size, start + rng.randint(1, 3 * MIB))
            while real(key, end - 1) - real(key, start) >= 2**32 - 1: end -= WINDOW // 2
            places, kinds = [(start, max(end, start + 1))], [rng.choice((TRIM, ZEROES))]
        elif dice < .50: places, kinds = [any_place()], [rng.choice((TRIM, ZEROES))]
        elif dice < .62:
            n = rng.choice((512, 4096, 4096, 8192)); places = [place(n, min(n, 4096)) for _ in range(rng.randint(4, 48))]
            kinds = rng.choices((WRITE, TRIM), (12, 1), k=len(places))
        else: places, kinds = [any_place()], [WRITE]
        requests, taken, changed = [], set(), []
        for (start, end), kind in zip(places, kinds):
            which = cells(key, start, end)
            if taken & set(which): continue
            taken.update(which)
            data = content(rng, start, end - start) if kind == WRITE else b""
            disk.data[start:end] = data or bytes(end - start)
            changed += zip(which, digests(key, disk.data, which))
            requests.append((kind, FUA * (rng.random() < (.5 if DURABLE else .05)), start, end - start, data))
        seams = [cells(key, at, at + 1)[0] for k, _, start, n, _ in requests if k == WRITE and start % 4096 for at in range(start + MIB, start + n, MIB)]
        errors, t0 = [], now()
        while not disk.dropped:
            out, error = self.ask(disk, requests, structured)
            if out: break
            errors.append(error); time.sleep(.15)
        else: out = None
        self.f.log("write", disk=key, requests=[r[:4] for r in requests], cells=changed, t0=t0, ok=bool(out), seams=seams, errors=sorted(set(errors)))
        self.done += bool(out)

class Flock:
    def __init__(self, cli, name, seed, pace=.03, site=None):
        self.cli, self.name, self.rng, self.pace = cli, name, random.Random(seed), pace
        self.site = site or self.rng.choice(SITES)
        self.disks, self.over, self.hurry, self.lazy, self.serial = {}, False, False, False, 0
        self.lanes, self.seen, self.jobs, self.protected = [Lane(self, n) for n in range(LANES)], set(), [], False
        self.cloned_and_deleted, self.rioting, self.streaming, self.no_reads, self.holed = set(), False, False, False, False
        self.off = set()
        self.tmp = cli.folder / f"tmp-{name}"; self.tmp.mkdir()
    def log(self, what, **fields): self.cli.record.add(what, flock=self.name, **fields)
    def at(self, snap=None, site=None): return f"{site or self.site}:{self.name}" + (f"@{snap}" if snap else "")
    def fresh(self, stem): self.serial += 1; return f"{stem}{self.serial}"
    def image(self, n):
        data = b"".join(content(self.rng, 0, min(MIB // 4, n - at)) for at in range(0, n, MIB // 4))
        return data
    def flock_file(self, images):
        text = f'name = "{self.name}"\n'
        for vm in sorted({k.split("/")[0] for k in images}):
            listed = []
            for key in sorted(k for k in images if k.startswith(vm + "/")):
                with open(self.tmp / (key.replace("/", "-") + ".raw"), "wb") as f:
                    f.truncate(real(key, len(images[key])))
                    for at in range(0, len(images[key]), WINDOW): f.seek(real(key, at)); f.write(images[key][at:at + WINDOW])
                listed.append(f'{{ name = "{key.split("/")[1]}", image = "{key.replace("/", "-")}.raw" }}')
            text += f'[[vm]]\nname = "{vm}"\ndisks = [{", ".join(listed)}]\n'
        (self.tmp / "f.toml").write_text(text); return self.tmp / "f.toml"
    def replace(self, images, t0, why, keys=None):
        """A command gave these disks new contents, or removed them."""
        gone = [k for k in (self.disks if keys is None else keys) if k not in images]
        self.log("set", disks={**picture(images), **{k: [None, []] for k in gone}}, t0=t0, why=why)
        for k in gone: del self.disks[k]
        for k, d in images.items(): self.disks[k] = Disk(k, d)
    def bytes_of(self, key): return bytes(self.disks[key].data[:self.disks[key].size])
    def wait(self, what, probe, patience=300, nudge=None):
        end, due = now() + patience, now() + 8
        while not probe():
            if now() > end: raise Stuck(f"{self.name}: {what}")
            if nudge and now() > due: nudge(); due = now() + 8
            time.sleep(.02)
    def quiesce(self, vm=None, drop=False):
        disks = [d for k, d in self.disks.items() if vm in (None, k.split("/")[0])]
        for d in disks: d.on, d.dropped = False, drop
        def idle(lane):
            with lane.lock:
                if lane.busy in disks: return False
                if not lane.busy:
                    for slot in [s for s in lane.conns if s[0] in disks]: lane.conns.pop(slot)[0].close()
                return not any(s[0] in disks for s in list(lane.conns))
        self.wait("answers to its clients", lambda: all(map(idle, self.lanes)), nudge=None if drop else lambda: self.launch(False))
    def launch(self, on=True):
        out = self.cli.must("launch", self.at(), "--disks-only")
        self.serve(out, on, every=True); self.lazy = out["depends_on_source"]
    def serve(self, out, on=True, every=False):
        self.log("served", site=self.site, sizes=sizes_in(out),
                 expected={k: d.size for k, d in self.disks.items() if every or k.split("/")[0] not in self.off})
        for vm in out["vms"]:
            for d in vm["disks"]:
                if disk := self.disks.get(f"{vm['name']}/{d['name']}"): disk.uri = d["nbd_uri"]; disk.on = disk.on or on
    def progress(self, count=3):
        goals = [lane.done + count for lane in self.lanes]
        self.wait("progress of its writers", lambda: all(l.done >= g for l, g in zip(self.lanes, goals)), nudge=self.launch)
    def zombies(self):
        found = []
        for d in self.disks.values():
            end = now() + 1
            try: found.append((d.key, Conn(d.uri, lambda: now() > end)))
            except OSError: pass
        return found
    def fenced(self, zombies, why):
        """The command has answered, so a connection from before it must not write."""
        for d in self.disks.values(): d.fences += 1
        def poke(key, conn):
            t0 = now(); conn.give_up = lambda: now() > t0 + 90
            try: answer = conn.ask([(WRITE, 0, 0, 512, os.urandom(512))])[0][0]
            except OSError as error: answer = str(error)
            conn.close(); self.log("zombie", disk=key, answer=answer, t0=t0, why=why)
        threads = [threading.Thread(target=poke, args=z, daemon=True) for z in zombies]
        for t in threads: t.start()
        for t in threads: t.join(self.rng.choice((0, .3)))
    def stop(self, vm=None, drop=False):
        only = ["--vm", vm] if vm else []
        if not drop: self.quiesce(vm)
        if drop or not self.cli.decide("stop", self.at(), *only)[0]:
            zombies = [] if vm else self.zombies()
            self.cli.must("stop", self.at(), "--force", *only)
            if not vm: self.fenced(zombies, "stop --force")
        if drop: self.quiesce(drop=True)
    def show(self, site=None):
        t0 = now(); ok, out = self.cli.decide("show", self.at(site=site))
        if ok: self.log("listed", site=site or self.site, t0=t0, state=out["state"], snapshots={s["name"]: s["created"] for s in out["snapshots"]}, arriving=[s["name"] for s in out["arriving"]], protection=out["protection"],
                        locks={s["name"]: s["locked_until"] for s in out["snapshots"] if s.get("locked_until")})
        return out if ok else {"snapshots": [], "arriving": [], "state": None}
    def names(self, site=None): return [s["name"] for s in self.show(site)["snapshots"]]
    def export(self, snap, site=None):
        out, t0 = self.tmp / "out", now(); shutil.rmtree(out, ignore_errors=True)
        ok, reply = self.cli.decide("export", self.at(snap, site), out, "--force", *["--partial"] * self.holed)
        if not ok: return self.log("unreadable", snap=snap, site=site or self.site, t0=t0, reply=reply)
        images = {(key := f"{p.parent.name}/{p.stem}"): read_export(key, p) for p in out.glob("*/*.raw")}
        disks, holes = picture(images), []
        for hole in reply.get("missing") or []:  # A cell with a missing byte is unknown.
            key, a, b = "/".join(hole["file"].removesuffix(".raw").split("/")[-2:]), hole["offset"], hole["offset"] + hole["length"]
            parts = [(n * WINDOW + max(a - w, 0), n * WINDOW + min(b - w, WINDOW)) for n, w in enumerate(windows()) if a < w + WINDOW and w < b] if is_wide(key) else [(a, b)]
            for a, b in parts:
                holes.append((key, a, b))
                for c in cells(key, a, min(b, disks[key][0])): disks[key][1][c] = None
        self.log("image", snap=snap, site=site or self.site, disks=disks, t0=t0, how="export", holes=holes)
        self.seen.add((site or self.site, snap)); shutil.rmtree(out); return None if holes else images
    def cut(self, snap, t0): self.log("cut", snap=snap, t0=t0)
    def await_job(self, job, site=None, launched=False):
        end = now() + 400
        while now() < end:
            ok, out = self.cli.once("job", "show", job, quiet=True)
            if ok and (out["state"] in ("done", "failed", "cancelled") or launched and out["launched"]):
                self.log("job", job=out); return out
            time.sleep(.4)
        raise Stuck(f"job {job}: {out}")

    def do_snapshot(self):
        snap, t0, rid = self.fresh("s"), now(), uuid.uuid4().hex
        self.hurry = True; time.sleep(.05); t0 = now(); threading.Timer(.6, lambda: setattr(self, "hurry", False)).start()
        twin = None
        if self.rng.random() < .3:
            def second(name=self.fresh("s")):
                if self.cli.decide("snapshot", self.at(name))[0]: self.cut(name, t0); self.log("saved", snap=name, site=self.site)
            twin = threading.Thread(target=second); twin.start()
        if self.cli.decide("snapshot", self.at(snap), rid=rid)[0]:
            self.cut(snap, t0); self.log("saved", snap=snap, site=self.site)
            if self.rng.random() < .3: self.log("repeat", ok=self.cli.decide("snapshot", self.at(snap), rid=rid)[0], snap=snap)
            if self.rng.random() < .6: self.export(snap)
        if twin: twin.join()
    def do_audit(self):
        site = self.rng.choice(SITES); names = self.names(site)
        new = [n for n in names if (site, n) not in self.seen]
        for snap in self.rng.sample(new, min(2, len(new))) + self.rng.sample(names, min(1, len(names))): self.export(snap, site)
        if names: self.cli.decide("verify", self.at(self.rng.choice(names), site))
    def do_delete(self):
        for site in SITES:
            names = self.names(site)
            if self.rng.random() < .4 and names:
                self.log("deleting", site=site, snap="*")
                last, within = self.rng.randint(1, 4), self.rng.choice((0, 0, 8, 40))
                ok, out = self.cli.decide("prune", self.at(site=site), "--keep-last", last, *["--keep-within", f"{within}s"] * bool(within))
                self.log("pruned", site=site, removed=out["removed"] if ok else None, kept=out.get("kept"), before=names, last=last, within=within); continue
            for snap in self.rng.sample(names, max(0, len(names) - 3)):
                self.log("deleting", site=site, snap=snap)
                if self.cli.decide("rm", self.at(snap, site), "--yes")[0]: self.log("deleted", site=site, snap=snap)
    def do_stream(self):
        self.streaming = True; time.sleep(self.rng.choice((1, 3)))
        try: getattr(self, "do_" + self.rng.choice(("snapshot", "snapshot", "idle", "bounce", "change", "move", "copy")))()
        finally: self.streaming = False
    def do_lock(self):
        site = self.rng.choice(SITES); seconds = self.rng.choice((6, 15, 30)); t0 = now()
        if not (names := self.names(site)): return
        if not self.cli.decide("lock", self.at(snap := self.rng.choice(names), site), "--until", f"{seconds}s")[0]: return
        self.log("locked", site=site, snap=snap, until=t0 + seconds)
        if self.rng.random() < .3: self.cli.decide("lock", self.at(snap, site), "--until", "1s")
        time.sleep(self.rng.choice((0, 4))); self.log("deleting", site=site, snap=snap)
        if self.cli.decide("rm", self.at(snap, site), "--yes")[0]: self.log("deleted", site=site, snap=snap)
        self.do_delete(); self.show(site)
    def do_repeat(self):
        """An old request comes again, after its effect has been undone."""
        rid, snap, t0 = uuid.uuid4().hex, self.fresh("s"), now(); words = "snapshot", self.at(snap)
        if self.rng.random() < .5:
            if not self.cli.decide(*words, rid=rid)[0]: return
            self.log("deleting", site=self.site, snap=snap)
            if not self.cli.decide("rm", self.at(snap), "--yes")[0]: return
            ok = self.cli.decide(*words, rid=rid)[0]; acted = snap in self.names()
        else:
            zombies, words = self.zombies(), ("stop", self.at(), "--force")
            if not self.cli.decide(*words, rid=rid)[0]: return self.launch()
            self.fenced(zombies, "stop --force"); self.launch()
            ok = self.cli.decide(*words, rid=rid)[0]; acted = self.show()["state"] == "stopped"; self.launch()
        self.log("repeat", ok=ok, acted=acted, words=words)
    def do_copy(self):
        self.cloned_and_deleted.clear(); names = self.names(); snap = self.rng.choice([None, None, *names[-2:]]); t0 = now()
        ok, out = self.cli.decide("copy", self.at(snap), other(self.site), "--detach")
        if not ok: return
        self.log("sending", snap=out["snapshot"], site=other(self.site))
        if self.rng.random() < .15:
            time.sleep(self.rng.random()); self.cli.decide("job", "cancel", out["job"])
        elif snap and self.rng.random() < .5:
            time.sleep(self.rng.random() * .6); self.clone(snap, other(self.site))
        job = self.await_job(out["job"])
        if job["state"] == "done":
            if not snap: self.cut(job["snapshot"], t0)
            if (other(self.site), job["snapshot"]) in self.cloned_and_deleted: return
            self.log("saved", snap=job["snapshot"], site=other(self.site)); self.export(job["snapshot"], other(self.site))
    def do_clone(self):
        site = self.rng.choice(SITES); view = self.show(site)
        if names := [s["name"] for s in view["arriving"] or view["snapshots"]]: self.clone(self.rng.choice(names), site)
    def clone(self, snap, site):
        name = self.fresh(self.name + "-c"); ok, out = self.cli.decide("launch", self.at(snap, site), "--as", name, "--disks-only")
        child = Flock(self.cli, name, self.rng.random(), self.pace, site)
        if ok:
            t0, images, lazy = now(), {}, out["depends_on_source"]
            if self.rng.random() < .3 and not snap.startswith("move"):
                self.log("deleting", site=site, snap=snap); self.cloned_and_deleted.add((site, snap))
                if self.cli.decide("rm", self.at(snap, site), "--yes")[0]: self.log("deleted", site=site, snap=snap)
            for key, size in sizes_in(out).items():
                data, parts, end = bytearray(size), list(range(0, size, step := WINDOW if is_wide(key) else MIB)), now() + 300
                self.rng.shuffle(parts)
                while parts:
                    if now() > end: raise Stuck(f"reads of the clone {name}")
                    uri = next(d["nbd_uri"] for v in out["vms"] for d in v["disks"] if f"{v['name']}/{d['name']}" == key)
                    try:
                        due = now() + 15; conn = Conn(uri, lambda: now() > due, True)
                        while parts:
                            at = parts[-1]; error, got = conn.ask([(READ, 0, real(key, at), min(step, size - at), b"")])[0]
                            if error: raise OSError(error)
                            data[at:at + len(got)] = got; parts.pop()
                        conn.close()
                    except OSError: time.sleep(1); out = self.cli.must("launch", child.at(), "--disks-only")
                images[key] = data
            self.log("image", snap=snap, site=site, disks=picture(images), t0=t0, how="early clone" if lazy else "clone")
            child.replace(images, t0, "clone"); child.serve(out)
            for lane in child.lanes: lane.start()
            child.progress(10); child.do_snapshot()
            if self.rng.random() < .3: child.do_copy()
            child.quiesce(); child.over = True
        child.remove()
    def remove(self):
        for site in (self.site, other(self.site)):
            self.log("deleting", site=site, snap="all")
            def gone():
                if self.show(site)["state"] == "running": self.cli.decide("stop", self.at(site=site), "--force")
                ok, out = self.cli.decide("rm", self.at(site=site), "--yes")
                return ok or out["code"] == "not_found" or time.sleep(1)
            self.wait("its deletion", gone); self.log("removed", site=site)
        shutil.rmtree(self.tmp)
    def do_move(self):
        flags = self.rng.choice([["--force"]] * 4 + [["--force", "--when", "complete"], ["--force", "--within", "4s"],
                                ["--force", "--when", "complete", "--max-pause", "2s"], []])
        if not flags: self.quiesce()
        zombies, t0, source = self.zombies() if flags else [], now(), self.site
        ok, out = self.cli.decide("move", self.at(), other(source), "--detach", *flags)
        if ok:
            if self.rng.random() < .2: time.sleep(self.rng.random() * 1.2); self.cli.decide("job", "cancel", out["job"])
            job = self.await_job(out["job"], launched=True); self.jobs.append(out["job"])
            def home():
                view = self.show(source); self.site = view.get("home", source)
                return self.site != source or not view["job"] or time.sleep(.5)
            self.wait("the end of its move", home)
            self.log("moved", job=job, source=source, home=self.site)
            if self.site != source:
                self.fenced(zombies, "move"); zombies = []
                if job["launched"]: self.cut(job["snapshot"], t0)
        for _, conn in zombies: conn.close()
        self.launch()
        if ok and self.site != source and self.rng.random() < .25:  # M10
            self.log("deleting", site=source, snap="all")
            if self.cli.decide("rm", self.at(site=source), "--yes")[0]: self.log("removed", site=source)
    def do_bounce(self):
        if self.rng.random() < .5: self.stop()
        else:
            zombies = self.zombies(); self.cli.must("stop", self.at(), "--force"); self.fenced(zombies, "stop --force")
        if self.rng.random() < .3: self.do_snapshot()
        self.launch()
    def do_restore(self):
        if not (names := self.names()): return
        snap = self.rng.choice(names); images = self.export(snap)
        if not images: return
        vm = self.rng.choice([None, self.rng.choice(sorted(images)).split("/")[0]])
        if vm is None or any(k.startswith(vm + "/") for k in self.disks): self.stop(vm)
        t0, words = now(), [self.at(snap), *(["--vm", vm] if vm else [])]
        if before := not vm and self.rng.random() < .6 and next((s["created"] for s in self.show()["snapshots"] if s["name"] == snap), None):
            before = datetime.fromtimestamp(stamp(before) + self.rng.choice((.001, .5, -.001)), timezone.utc).isoformat(); words = [self.at(), "--before", before]
        ok, out = self.cli.decide("restore", *words)
        if ok and before:
            self.log("went_back", before=before, snap=out["snapshot"], site=self.site)
            if out["snapshot"] != snap: images = self.export(out["snapshot"]) or self.present()
        if ok:
            mine = lambda keys: [k for k in keys if vm in (None, k.split("/")[0])]
            if out["saved_as"]: self.cut(out["saved_as"], t0); self.log("saved", snap=out["saved_as"], site=self.site)
            self.replace({k: images[k] for k in mine(images)}, t0, "restore", mine(self.disks))
        self.launch()
        if ok and out["saved_as"]: self.export(out["saved_as"])
    def present(self):
        """The bytes of a stopped flock, unjudged."""
        out = self.tmp / "out"; shutil.rmtree(out, ignore_errors=True); self.cli.must("export", self.at(), out, "--force")
        return {(key := f"{p.parent.name}/{p.stem}"): read_export(key, p) for p in out.glob("*/*.raw")}
    def do_update(self):
        self.stop(); images = {}
        for key in self.disks:
            data = bytearray(self.bytes_of(key))
            for _ in range(20):
                at = self.rng.randrange(len(data)); n = min(len(data) - at, self.rng.randint(1, 30000)); data[at:at + n] = content(self.rng, at, n)
            images[key] = data
        snap, t0 = self.fresh("u"), now()
        if self.cli.decide("import", self.flock_file(images), self.site, "--update", "--snapshot", snap)[0]:
            self.replace(images, t0, "update"); self.cut(snap, now()); self.log("saved", snap=snap, site=self.site)
        self.launch()
    def change(self, *words):
        """A change may be saved although its command fails (C10), so `show` decides."""
        t0 = now(); ok, _ = self.cli.decide(*words)
        return t0, ok, sizes_in(self.show())
    def do_change(self):
        rng = self.rng; key = rng.choice(sorted(self.disks)); vm, name = key.split("/"); disk = self.disks[key]
        total, vms = sum(d.size for d in self.disks.values()), {k.split("/")[0] for k in self.disks}
        kind = rng.choice(["grow", "grow", "add", "vm add"] * (total < 60 * MIB) + ["shrink", "rm", "vm rm"])
        if kind == "grow":
            size = min(MOST, disk.size + rng.choice((1, 700, 4096, MIB + 3, 4 * MIB)))
            t0, ok, sizes = self.change("disk", "resize", self.at(), vm, name, real(key, size))
            if ok or sizes[key] == size:
                self.log("write", disk=key, cells=[(-1, size)], t0=t0, ok=True, errors=[], requests=[])
                def served():
                    end = now() + 2
                    try: conn = Conn(disk.uri, lambda: now() > end); conn.close()
                    except OSError: return False
                    self.log("size", disk=key, size=conn.size, expected=real(key, size), confirmed=ok); return conn.size >= real(key, size) or time.sleep(1)
                self.wait("the new size", served, nudge=self.launch); disk.size = size
        elif kind == "shrink" and disk.size > 2 * MIB:
            size = disk.size - rng.choice((1, 513, 4096, rng.randrange(disk.size // 2))); self.stop(vm)
            t0, ok, sizes = self.change("disk", "resize", self.at(), vm, name, real(key, size), "--yes")
            if ok or sizes[key] == size: self.replace({key: disk.data[:size]}, t0, kind, [key])
        elif kind == "add" and len(self.disks) < 6:
            key, data = f"{vm}/{rng.choice('xyz')}", rng.choice((bytes, self.image))(rng.randint(MIB // 2, 5 * MIB))
            if key in self.disks: return
            (self.tmp / "add.raw").write_bytes(data)
            t0, ok, sizes = self.change("disk", "add", self.at(), *key.split("/"), *(["--image", self.tmp / "add.raw"] if any(data) else ["--size", len(data)]))
            if ok or key in sizes: self.replace({key: data}, t0, kind, [key])
        elif kind == "rm" and name in "xyz" and sum(k.startswith(vm + "/") for k in self.disks) > 1:
            self.stop(vm); t0, ok, sizes = self.change("disk", "rm", self.at(), vm, name, "--yes")
            if ok or key not in sizes: self.replace({}, t0, kind, [key])
        elif kind == "vm add" and "v3" not in vms:
            images = {"v3/a": self.image(rng.randint(MIB, 6 * MIB))}
            t0, ok, sizes = self.change("vm", "add", self.at(), self.flock_file(images))
            if ok or "v3/a" in sizes: self.replace(images, t0, kind, ["v3/a"])
        elif kind == "vm rm" and "v3" in vms:
            self.quiesce("v3"); t0, ok, sizes = self.change("vm", "rm", self.at(), "v3", "--yes")
            if ok or "v3/a" not in sizes: self.replace({}, t0, kind, [k for k in self.disks if k.startswith("v3/")])
        self.launch()
    def do_protect(self):
        if self.protected and self.rng.random() < .5: self.cli.decide("protect", self.at(), "--off")
        else: self.protected = self.cli.decide("protect", self.at(), other(self.site), "--every", "5s", "--keep-last", 3)[0]
    def do_promote(self):
        old, new = self.site, other(self.site); view = self.show()
        if view["depends_on_source"] or view["job"] or not (names := self.names(new)): return
        snap = names[-1]; images = self.export(snap, new)
        if not images: return
        zombies, t0 = self.zombies(), now()
        ok, out = self.cli.decide("promote", self.at(snap, new), "--force")
        if not ok: return [c.close() for _, c in zombies]
        def heard():
            jobs = self.cli.must("job", "ls", old, "--name", self.name, "--state", "queued,running,stalled")["jobs"]
            return self.show(old)["state"] == "copy" and not any(j["flock"] == self.name and j["kind"] == "fence" for j in jobs) or time.sleep(.5)
        self.wait("the old home to hear of the promotion", heard)
        self.fenced(zombies, "promote"); self.quiesce(drop=True); t1 = now()
        kept = [n for n in self.names(old) if n.startswith("fenced") and n not in [s["name"] for s in view["snapshots"]]]
        self.log("promoted", kept=kept, t0=t0, snap=snap, quiet=t1, old=old, newest=self.newest_at(old, kept))
        for name in kept: self.cut(name, t1); self.log("saved", snap=name, site=old); self.export(name, old)
        self.site = new; self.replace(images, now(), "promote"); self.launch()
    def newest_at(self, site, kept):
        """With no `fenced-…`, one of these must hold the last writes."""
        names = [] if kept else [n for n in self.names(site) if not n.startswith("auto")][-2:]
        for name in names: self.export(name, site)
        return names
    def do_riot(self):
        """Several operators at once, with every command that must leave the disks' contents as they are."""
        end, self.rioting, lock, over = now() + 25, True, threading.Lock(), threading.Event()
        def follow():
            while not over.wait(.25):
                ok, view = self.cli.once("show", self.at(), quiet=True)
                if ok and view["state"] == "copy": self.site = view["home"]
                elif not ok and view.get("code") == "not_found": self.site = other(self.site)
                for vm in view["vms"] if ok else []:
                    for d in vm["disks"]:
                        if d["nbd_uri"]: self.disks[f"{vm['name']}/{d['name']}"].uri = d["nbd_uri"]
        def operator(rng):
            while now() < end:
                time.sleep(rng.random() * 1.2)
                with lock: snap = self.fresh("r")
                site, t0, vm = self.site, now(), rng.choice(sorted(self.disks)).split("/")[0]; at = self.at(site=site)
                words = rng.choice([["launch", at, "--disks-only"]] * 4 + [["snapshot", f"{at}@{snap}"]] * 3 + [
                    ["stop", at, "--force"], ["stop", at, "--force", "--vm", vm], ["stop", at, "--timeout", "1s"], ["stop", at, "--force", "--timeout", "1s"],
                    ["launch", at, "--disks-only", "--vm", vm], ["copy", at, other(site), "--detach"], ["move", at, other(site), "--detach", "--disks-only", "--timeout", "1s"],
                    *(["move", at, other(site), "--detach", "--disks-only", "--force", *more] for more in ([], [], ["--when", "complete"], ["--within", "3s"]))])
                ok, out = self.cli.decide(*words)
                if ok and words[0] == "snapshot": self.cut(snap, t0); self.log("saved", snap=snap, site=site)
                if ok and words[0] in ("copy", "move"):
                    jobs.append((out["job"], t0))
                    if rng.random() < .25: time.sleep(rng.random()); self.cli.decide("job", "cancel", out["job"])
        def guarded(work, *args):
            try: work(*args)
            except Stuck as stuck: self.log("stuck", error=str(stuck))
            except Exception: self.log("harness", error=traceback.format_exc())
        jobs, threads = [], [threading.Thread(target=guarded, args=(operator, random.Random(self.rng.random()))) for _ in range(3)]
        follower = threading.Thread(target=guarded, args=(follow,)); follower.start()
        for t in threads: t.start()
        for t in threads: t.join()
        for job, t0 in jobs:
            if (out := self.await_job(job))["state"] == "done": self.cut(out["snapshot"], t0) if out["kind"] == "move" else None
        over.set(); follower.join(); states = {s: self.show(s)["state"] for s in SITES}
        homes = [s for s in SITES if states[s] in ("running", "stopped")]; self.log("homes", homes=homes)
        self.site = homes[0]; self.launch(); self.progress(); self.rioting = False
        for site in SITES:
            new = [n for n in self.names(site) if (site, n) not in self.seen]
            for snap in self.rng.sample(new, min(4, len(new))): self.export(snap, site)
        self.do_delete()
    def do_idle(self): time.sleep(self.rng.choice((2, 5, 35 if self.name.endswith("0") else 3)))

    def live(self, until, weights):
        try:
            images = {"v1/a": self.image(20 * MIB + 1234), "v1/b": self.image(3 * MIB + 512), "v2/a": self.image(5 * MIB),
                      "v2/wide": self.image(self.rng.choice((9, 14, 26)) * MIB)}
            self.cli.must("import", self.flock_file(images), self.site, "--snapshot", "base")
            self.replace(images, 0, "import"); self.cut("base", now()); self.log("saved", snap="base", site=self.site); self.launch()
            for lane in self.lanes: lane.start()
            while now() < until:
                action = self.rng.choices(list(weights), weights.values())[0]
                self.log("action", action=action); getattr(self, "do_" + action)()
                if self.rng.random() < .7: self.progress()
            self.launch(); self.progress(); self.cli.must("protect", self.at(), "--off") if self.show()["protection"] else None
            for job in self.jobs: self.await_job(job)
            self.stop(); self.over = True; t0 = now()
            self.cli.must("snapshot", self.at("last")); self.cut("last", t0)
            for site in SITES:
                for snap in self.names(site): self.export(snap, site); self.cli.decide("verify", self.at(snap, site))
            self.remove(); self.log("finished")
        except Stuck as stuck: self.log("stuck", error=str(stuck))
        except Exception: self.log("harness", error=traceback.format_exc())

WEIGHTS = dict(snapshot=5, audit=2, delete=2, copy=2, clone=1.5, move=4, bounce=1.5, restore=2.5, update=.5, change=4, protect=.7, promote=.7, idle=1, riot=.5, stream=4, lock=1.5, repeat=1)
def run(binary, folder, name, seed, until):
    weights = {**WEIGHTS, **(dict(move=.5, restore=0, promote=0, update=0, bounce=.3, idle=4) if name == "f0" else {})}  # f0 grows old.
    if only := os.environ.get("HISTORY_ACTIONS"): weights = dict.fromkeys(only.split(","), 1)
    Flock(Cli(binary, folder, Record(folder / "record" / f"{name}.jsonl")), name, seed).live(until, weights)
