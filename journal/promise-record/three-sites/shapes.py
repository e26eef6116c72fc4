#!/usr/bin/env python3
"""shapes.py SEED: one client, so its truth is exact. Sparse and resized disks, scattered writes, and salvages that lack pages of the map, in a mesh or a chain."""
import os, random, sys, time
from itertools import combinations, pairwise
from chained_sites import chain, mesh
from nbd import NbdError
from partitioned_sites import main
from salvaged import connect
from verdict import need, until
os.environ["TOKIO_WORKER_THREADS"] = "2"
SEED, SITES, MIB, P = int(sys.argv[1]), ("east", "west", "north"), 1 << 20, 1 << 16
def trial(s, _):
    d = random.Random(SEED); is_mesh = d.random() < .5; (mesh if is_mesh else chain)(s, *SITES)
    pairs = list(combinations(SITES, 2) if is_mesh else pairwise(SITES)); cut = set(); t0 = time.time()
    def run(*w, **k): print(f"{time.time() - t0:.1f}", *w, flush=True); return s.run(*w, **k)
    def link(p, up):
        if up == (p in cut): print("heal" if up else "cut", p); s.heal("".join(p)) if up else s.cut([p[0] + "1"], [p[1] + "1"], "".join(p)); cut.symmetric_difference_update([p])
    def sizes(): return d.choice([MIB, 3 * MIB, 4 * MIB, 9 * MIB, 40 * MIB, 40 * MIB, 200 * MIB, 1100 * MIB]) + d.choice([0, 0, 512, 777])
    size, truth, home, snaps = sizes(), {}, "east", {}
    def put(at, data):
        for p in range(at // P, (at + len(data) - 1) // P + 1):
            b = bytearray(truth.get(p, bytes(P))); lo, hi = max(at, p * P), min(at + len(data), p * P + P); b[lo - p * P:hi - p * P] = data[lo - at:hi - at]; truth[p] = bytes(b)
    spots = []
    def work(count, big=True):
        with connect(s, f"{home}:shop") as disk:
            for _ in range(count):
                at = d.choice(spots) + d.randrange(-6000, 6000) if spots and d.random() < .5 else d.choice([d.randrange(size)] * 12 + [size - 100, 4 * MIB - 100])
                n = d.choices([d.randrange(1, 9000), 4096, 70000, 1500000], [10, 10, 3, big * 20 / (count + 10)])[0]; at = max(0, at) % size
                if n == 4096: at -= at % 4096
                n = min(n, size - at); spots.append(at); kind = d.choices([1, 4], [8, 1])[0]; data = d.randbytes(n) if kind == 1 else bytes(n)
                disk._request(kind, at, n, data if kind == 1 else b""); put(at, data)
            disk.flush()
    def look(name, truth, size, count=None):
        with connect(s, name) as disk:
            assert disk.size == size, f"{name} has size {disk.size}"
            places = [(p * P, P) for p in [*truth, *(d.randrange(size) // P for _ in range(30))]] if count is None else [(d.choice(spots), d.choice([1, 100, 4096])) for _ in range(count)]
            for at, n in places:
                if (n := min(n, size - at, P - at % P)) > 0:
                    try: assert disk.read(at, n) == truth.get(at // P, bytes(P))[at % P:at % P + n], f"WRONG bytes in {name} at {at}+{n}"
                    except NbdError:
                        if count is None: raise
    s.load(home, "shop", {"a": bytes(4096)}); run("disk", "resize", "east:shop", "a", "root", size); run("launch", "east:shop", "--disks-only"); work(60)
    for step in range(d.choice([3, 5, 8])):
        f = f"{home}:shop"
        for k in range(d.randrange(4)):
            work(d.choice([2, 20, 150])); a = d.choice(["snap", "snap", "snap", "resize", "back", "stop"])
            if a == "snap": run("snapshot", f"{f}@s{step}{k}"); snaps[f"{f}@s{step}{k}"] = dict(truth), size; continue
            run("stop", f)
            if a == "resize":
                size = sizes(); run("disk", "resize", f, "a", "root", size, "--yes"); truth = {p: b for p, b in truth.items() if p * P < size}
                if size % P: put(size, bytes(P - size % P))
            elif a == "back" and (own := [it for it in snaps if it.startswith(f)]):
                it = d.choice(own); run("restore", it); truth, size = dict(snaps[it][0]), snaps[it][1]
            run("launch", f, "--disks-only")
        p = d.choice([p for p in pairs if home in p]); source, home = home, p[p[0] == home]; was_cut = p in cut; link(p, True)
        rate = d.choice(["10kbit", "10kbit", "40kbit", "300kbit", "4mbit"]); need(lambda: run("link", "cap", *p, rate), 60, "the cap")
        run("move", f, home)
        if d.random() < .4: look(f"{home}:shop", truth, size, d.randrange(5)); time.sleep(d.random() * 2)
        if d.random() < .8: link(p, False)
        if d.random() < .6: run("rm", f, "--yes"); snaps = {k: v for k, v in snaps.items() if not k.startswith(f)}
        if p not in cut: work(10)
        print("salvage", s.attempt("salvage", f"{home}:shop", "--force")); work(d.choice([0, 5, 40])); look(f"{home}:shop", truth, size, 100)
        for q in pairs:
            if d.random() < .25: link(q, True); until(lambda: run("link", "cap", *q, d.choice(["off", "2mbit"])), 20); time.sleep(d.uniform(1, 6)); link(q, False)
        for x in SITES * 3: s.attempt("gc", x)
        look(f"{home}:shop", truth, size, 100)
    d.shuffle(pairs)
    for q in pairs:
        link(q, True); need(lambda: run("link", "cap", *q, "off"), 60, "the cap"); time.sleep(6)
        for x in SITES * 3: s.attempt("gc", x)
    def holes(): return [(x, it["name"], it["missing_bytes"]) for x in SITES if s.run("ls", x)["flocks"] for v in [s.run("show", f"{x}:shop")] for it in [v, *v["snapshots"]] if it["missing_bytes"]]
    if not until(lambda: not holes(), 120, 1): return False, f"HOLES stay: {holes()}"
    time.sleep(3); [s.attempt("gc", x) for x in SITES * 3]; look(f"{home}:shop", truth, size)
    for n, (name, (then, size)) in enumerate(snaps.items()): run("launch", name, "--as", f"c{n}", "--disks-only"); look(f"{name.split(':')[0]}:c{n}", then, size)
    return True, "ok"
main(trial)
