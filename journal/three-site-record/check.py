#!/usr/bin/env python3
"""Judges records of load.py. usage: check.py RECORD... [--spoil] [--errors]. Exits 1 if a promise broke.
--spoil forges the record in several ways, and exits 1 if a forgery brings no new complaint. --errors counts the refusals."""
import collections, copy, functools, hashlib, itertools, json, re, sys, zlib
from datetime import datetime
INF = float("inf"); DISKS = ("a", "b")
stamp = lambda s: datetime.fromisoformat(re.sub(r"(\.\d{6})\d*", r"\1", s).replace("Z", "+00:00")).timestamp()
def data(tag, n): return hashlib.shake_128(b"%d" % tag).digest(n)
BYTES = {}
def sums(b):
    out = []
    for o in range(0, len(b), 4096): block = b[o:o + 4096]; out.append(zlib.crc32(block)); BYTES[out[-1]] = block
    return tuple(out)
def applied(disk, e):
    a, z = e["o"] // 4096, (e["o"] + e["n"] + 4095) // 4096; b = bytearray(b"".join(BYTES.get(c, bytes(4096)) for c in disk[a:z])); o = e["o"] - a * 4096
    b[o:o + e["n"]] = data(e["tag"], e["n"]) if e["kind"] == 1 else bytes(e["n"]); return disk[:a] + sums(bytes(b)) + disk[z:]
key = lambda st: tuple(hash(tuple(st[d])) for d in DISKS)
keys = lambda may: set(itertools.product(*([hash(x) for x in may[d]] for d in DISKS)))
def check(events):
    n, bads, by = collections.Counter(), [], collections.defaultdict(list)
    for e in events: by[e["e"]].append(e)
    def judge(ids, holds, what, **k):
        for i in ids.split(): n[i] += 1
        if not holds: bads.append((ids, what, k))
    ios = collections.defaultdict(list); [ios[e["s"]].append(e) for e in by["io"]]
    cmds = collections.defaultdict(list)
    for e in by["cmd"]:
        if m := re.fullmatch(r"(\w+):(f\d+)(?:@(.+))?", e["w"][1]): e["site"], e["f"], e["snap"] = m.groups(); cmds[e["f"]].append(e)
    maybe = lambda c: c["rc"] == 0 or c["out"].get("code") in ("unavailable", "noanswer", "internal")
    rows = [dict(x, plan=e) for e in by["plan"] if e["job"]["kind"] == "failover" for x in e["job"]["flocks"]]
    hist = collections.defaultdict(lambda: collections.defaultdict(list)); imgs = collections.defaultdict(set); [imgs[e["f"]].add(key(e["st"])) for e in by["img"]]
    named = {(e["f"], e["snap"]): key(e["st"]) for e in by["img"]}; forks = collections.defaultdict(list)
    for e in events:
        if e["e"] == "fork": forks[e["f"]].append([e["t"], INF])
        if e["e"] == "unfork" and forks[e["f"]]: forks[e["f"]][-1][1] = min(e["t"], forks[e["f"]][-1][1])
    # A line holds, for each disk, the contents that it may have, and those that a power cut of its site may bring back.
    for made in by["made"]:
        f = made["f"]; H = hist[f]; first = {d: {sums(data(made["tags"][d], made["blocks"] * 4096))} for d in DISKS}
        def move_on(l, may, t0, t1):
            for k in keys(may) - l["open"].keys(): l["open"][k] = [t0, INF]; H[k].append(l["open"][k])
            for k in l["open"].keys() - keys(may): l["open"].pop(k)[1] = t1
            l["may"] = may
        def line(may, site, t): l = dict(may=None, open={}, back={d: [] for d in DISKS}, site=site, wrote=False, first=min(keys(may)), t=t, acked=0); move_on(l, may, t, t); return l
        def after_cut(l, t):
            may = {d: set(l["may"][d]) for d in DISKS}
            for d in DISKS:
                for site, at, old in l["back"][d]:
                    if any(p.get("all", len(p["nodes"]) > 1) and site in p["sites"] and at < p["t"] < min(t, at + 90) for p in by["power"]): may[d] |= old
            return may
        cur = line(first, made["site"], 0); lines = [cur]
        for s in (s for s in by["session"] if s["f"] == f):
            ops = ios[s["s"]]; fork = next((w for w in forks[f] if w[0] <= s["t"] <= w[1]), None); about = dict(f=f, site=s["site"], t=s["t"], s=s["s"])
            if s["whole"]:
                if len(ops) < 2 or not ops[1]["ok"]: continue
                st = {e["d"]: tuple(e["got"]) for e in ops[:2]}; fits = lambda l: key(st) in keys(after_cut(l, ops[1]["t"]))
                l = next((l for l in [cur] + lines[::-1] if fits(l) and (l is cur or fork and l["t"] > fork[0] - 200)), None); n["(whole reads)"] += 1
                if l and key(st) not in keys(l["may"]): n["(unflushed writes lost in a power cut)"] += 1
                if not l:
                    [H[k].append([cur["t"], s["t"]]) for k in keys(after_cut(cur, INF)) - H.keys()]
                    forced = fork and ([c for c in cmds[f] if c["w"][0] in ("promote", "restore") and maybe(c) and fork[0] <= c["t0"] <= s["t"]] or [x for x in rows if x["flock"] == f and fork[0] <= x["plan"]["t0"] <= s["t"] and x["state"] != "skipped"])
                    if forced:
                        judge("B2 P2 E5 W14 I18", key(st) in H, "a promoted or restored flock is in no state that it had", **about)
                        c = forced[-1]; snap = c["out"].get("snapshot") if "w" in c else None
                        if (f, snap) in named and len(forced) == 1: judge("W14 I18", named[f, snap] == key(st), "it runs another state than was named", snap=snap, **about)
                        for x in forced if key(st) in H else []:
                            if x.get("work_lost_s") is not None and x["plan"]["job"]["to"] == s["site"]: off = max(p["t"] for p in by["power"] if p["t"] < x["plan"]["t0"] and x["plan"]["job"]["from"] in p["sites"]); lost = min(off, cur["acked"]) - max(b for a, b in H[key(st)]); judge("E8", lost <= x["work_lost_s"] + .5, "work lost is understated", lost=lost, said=x["work_lost_s"], **about)
                    else: judge("P1 D1 S6 P7", False, "a flock's disks are not as they were left", earlier=H.get(key(st)), blocks={d: min(sum(a != b for a, b in zip(x, st[d])) for x in cur["may"][d]) for d in DISKS}, was=cur["site"], **about)
                    l = line({d: {st[d]} for d in DISKS}, s["site"], fork[0] if fork else s["t"]); lines.append(l)
                else: judge("P1 D1 S6 P7", True, ""); move_on(l, {d: {st[d]} for d in DISKS}, l["t"], ops[1]["t"])
                cur = l; ops = ops[2:]
            else: move_on(cur, after_cut(cur, s["t"]), cur["t"], s["t"])
            l = cur
            if l["site"] != s["site"] and any(e["ok"] and e["kind"] for e in ops): judge("P7 M1", l["acked"] < min(e["t"] for e in ops if e["ok"] and e["kind"]), "two sites confirmed writes", **about)
            l["site"] = s["site"]
            for e in ops:
                d = e["d"]; l["t"] = e["t0"]
                if e["kind"] == 0 and e["ok"]:
                    a = e["o"] // 4096; left = {x for x in l["may"][d] if list(x[a:a + len(e["got"])]) == e["got"]}; n["(reads)"] += 1
                    judge("D2 D3 D4 P3 B3", left, "a read differs", **about, at=e["t"]); move_on(l, {**l["may"], d: left or l["may"][d]}, e["t0"], e["t"])
                elif e["kind"] == 3 and e["ok"]: l["back"][d] = []
                elif e["kind"] in (1, 4, 6):
                    old = l["may"][d]; new = {applied(x, e) for x in old}; move_on(l, {**l["may"], d: new if e["ok"] else new | old}, e["t0"], e["t"])
                    if e["ok"]: l["wrote"], l["acked"] = True, e["t0"]; n["(writes)"] += 1; l["back"][d] = [] if e["fua"] else l["back"][d] + [(s["site"], e["t0"], old)]
                    else: n["(write failed) " + e["err"][:30]] += 1
        if any(e["f"] == f for e in by["last"]):
            for l in lines:
                if any(c["out"].get("set_aside_as") and c["site"] == l["site"] and abs(c["t"] - l["t"]) < 3 for c in cmds[f]): n["(lines set aside, not read back)"] += 1
                elif l is not cur and l["wrote"]:
                    ends = keys(after_cut(l, INF)); holders = [e["snap"] for e in by["img"] if e["f"] == f and key(e["st"]) in ends]
                    judge("F9 W16 E9 I19", any(x.startswith(("fenced-", "before-")) for x in holders) or ends & {x.get("first") for x in lines}, "replaced writes are in no saving snapshot", f=f, site=l["site"], t=l["t"], holders=holders)
    seen = {}
    for e in by["img"]:
        k = key(e["st"]); about = dict(f=e["f"], site=e["site"], snap=e["snap"], t=e["t"]); judge("B1 B2 P2 P4 S2", k in hist[e["f"]], "an image is no state that the flock had", **about)
        judge("I8 M13", seen.setdefault((e["f"], e["snap"]), k) == k, "two exports differ", **about)
    spans = lambda f, snap: hist[f].get(named.get((f, snap)))
    for e in by["saved"]:
        if e["cut"] and (s := spans(e["f"], e["snap"])): judge("P2 M15", any(a <= e["t"] and b >= e["t0"] for a, b in s), "a cut is outside its command", **e, spans=s)
    for e in by["kept"]: judge("B1 B4 G1", e["ok"], "a listed snapshot cannot be read at the end", **e)
    shows = collections.defaultdict(list); [shows[e["f"], e["site"]].append(e) for e in by["show"]]; project = {e["f"]: e["project"] for e in by["made"]}
    for (f, site), ss in shows.items():
        ss.sort(key=lambda e: e["t0"]); policy = next((p for p in by["project lock"] if (p["site"], p["project"]) == (site, project.get(f))), None)
        removals = [c for c in cmds[f] if c["site"] == site and c["w"][0] in ("rm", "prune") and maybe(c)]; facts = collections.defaultdict(list)
        for e in ss:
            for name, (_, until, _) in e["snaps"].items(): facts[name].append((e["t"], until and stamp(until)))
            if (p := e["p"]) and p["age_s"] is not None and (s := spans(f, p["snapshot"])): true = e["t0"] - max(b for a, b in s); judge("W9", true <= p["age_s"] + .3, "a copy is older than it is said to be", f=f, site=site, t=e["t"], true=true, p=p)
        for e in by["saved"]:
            if (e["f"], e["site"]) == (f, site): facts[e["snap"]].append((e["t"], None))
        for c in cmds[f]:
            if c["w"][0] == "lock" and c["site"] == site and not c["rc"]: facts[c["snap"]].append((c["t"], stamp(c["out"]["locked_until"])))
        for name, fs in facts.items():
            t, until = min(fs, key=lambda x: x[0])[0], 0; gone = next((e for e in ss if e["t0"] > t and name not in e["snaps"]), None); about = dict(f=f, site=site, snap=name, t=gone and gone["t"])
            if until := max((u for at, u in fs if u and (not gone or at < gone["t0"])), default=0): judge("Q19 Q20 Q22", not gone or gone["t"] >= until - 1, "a locked snapshot is gone", early=gone and until - gone["t"], **about)
            if policy and gone and not name.startswith("move-"): came = max((e["t0"] for e in ss if e["t"] < t and name not in e["snaps"]), default=0); judge("Q21", gone["t"] - came >= policy["s"], "a project's lock did not hold", kept=gone["t"] - came, **about)
            if not name.startswith(("auto-", "move-")):
                plain = not name.startswith(("fenced-", "before-", "salvaged-"))
                judge("B1 S6 W6 I19 Q18", not gone or any(c["t0"] < gone["t"] and c["t"] > t - 5 and (c["snap"] == name or not c["snap"] and (plain or c["w"][0] == "rm")) for c in removals), "a snapshot went that nobody deleted", **about)
    for a, b in itertools.combinations([x for x in rows if x["state"] == "done"], 2):
        if a["flock"] == b["flock"] and abs(a["plan"]["t0"] - b["plan"]["t0"]) < 45 and a["plan"]["job"]["from"] == b["plan"]["job"]["from"]: judge("F4 F3", False, "two sites failed one flock over", f=a["flock"], t=a["plan"]["t0"])
    for x in rows:
        if x["state"] == "done":
            n["F4"] += 1; n["F3"] += 1; end = next((w[1] for w in forks[x["flock"]] if w[0] <= x["plan"]["t0"] <= w[1]), 0)
            judge("F7", not [s for s in by["session"] if s["f"] == x["flock"] and s["site"] == x["plan"]["job"]["from"] and x["plan"]["t"] < s["t"] < end], "a returned site served a flock that was taken", f=x["flock"], t=x["plan"]["t"])
    for e in by["plan"]:
        j = e["job"]; c = collections.Counter(x["state"] for x in j["flocks"]); judge("E12", (j["state"] == "done") == (c["done"] + c["skipped"] == len(j["flocks"])), "a plan's state", job=j["job"], rows=c)
    ends = collections.defaultdict(dict)
    for e in by["jobs"] + [dict(site=e["site"], t=e["t"], out=e["jobs"].get("jobs", [])) for e in by["quiet"]]:
        for j in e["out"]:
            if j["ended"] and j["state"] != "unknown": ends[j["job"]].setdefault((e["site"], j["state"]), j["error"])
    for job, v in ends.items(): judge("M16 M2", len({state for _, state in v}) == 1, "a job shows two outcomes", job=job, v=list(v.items()))
    once = {}
    for e in by["cmd"]:
        w, out = e["w"], e["out"]; n["(commands)"] += 1; judge("R15 R13", e["rc"] in (0, -1) or e["rc"] == 1 and out.get("code") not in (None, "nojson"), "exit status or JSON", w=w, rc=e["rc"], out=out)
        if "--request-id" in w:
            gist = {k: out.get(k) for k in (("job",) if w[0] == "move" else ("job", "snapshot", "saved_as", "locked_until"))} if w[0] not in ("protect", "launch", "stop") else {}
            if (was := once.get(w[-1])) is not None and (not e["rc"] or not maybe(e)): judge("R11", (not e["rc"] or "--detach" in w) and was == gist, "a repeated request is answered otherwise", w=w, was=was, now=out.get("error") or gist, t=e["t"])
            if not e["rc"]: once[w[-1]] = gist
        if w[:2] == ["job", "cancel"] and not e["rc"] and out.get("state") == "cancelled": judge("M18", all(state != "done" for _, state in ends[w[2]]), "a cancelled job is done", w=w)
        if w[0] == "verify" and "ok" in out: judge("S21", out["ok"], "verify fails", out=out, t=e["t"])
    for a in by["audit"]:
        asked = collections.Counter((c["f"], c["w"][0]) for f in cmds for c in cmds[f] if c["site"] == a["site"] and not c["rc"]); logged = collections.Counter(tuple(x["path"].split("?")[0].split("/")[-2:]) for x in a["entries"])
        for (f, verb), count in asked.items(): judge("Q14", logged[f, {"rm": "remove"}.get(verb, verb)] >= count, "requests are missing from the audit log", site=a["site"], f=f, verb=verb, count=count, logged=logged[f, verb])
    for e in by["status"]:
        judge("R2", (e["state"] == "ok") == (not e["problems"]), "state and problems differ", **e); judge("R1", not (e["healthy"] and e["down"]), "healthy with a node down", **e); judge("S3 S16 P4", not e["damaged"], "status names damage", **e)
    last = {}
    for e in by["usage"]:
        for p in e["out"]["projects"]:
            was = last.get((e["site"], p["project"]), p); last[e["site"], p["project"]] = p
            for fig in ("link_sent_bytes", "link_received_bytes"): judge("T13", p[fig] >= was[fig], f"usage fell: {fig}", site=e["site"], was=was[fig], now=p[fig], t=e["t"])
    for kind in "node had exited", "plan hangs", "not whole", "no single home", "jobs stay open", "index called damaged":
        n["S22"] += len(by["whole"]) * (kind == "not whole")
        for e in by[kind]: judge("S22", False, kind, **e)
    for e in by["found stopped"]:
        mine = [c for c in cmds[e["f"]] if c["w"][0] in ("stop", "launch", "promote", "restore") and c["t"] < e["t"]]
        judge("M6 M7 M8 M18", not (mine[-1]["w"][0] == "launch" and not mine[-1]["rc"]), "a flock is stopped that nobody stopped", **e)
    # Guests that run guest.s.
    whose = {e["path"].rsplit("/", 1)[1]: (e["f"], e["vm"]) for e in by["console"]}; said = collections.defaultdict(list)
    for e in by["printed"]:
        for m in re.finditer(r"([BWXE])([a-p]{8})\n", e["text"]): said[whose.get(e["log"])].append((e["t"], e["node"], m[1], int("".join("%x" % (ord(c) - 97) for c in m[2]), 16)))
    for (f, vm), ls in ((k, v) for k, v in said.items() if k):
        about = dict(f=f, vm=vm); counts = collections.Counter(x[3] for x in ls if x[2] == "W"); n["(guests' writes)"] += len(counts)
        if not by["returns"]: judge("P8 P7 L1 D1", max(counts.values()) == 1 or any(p["all"] for p in by["power"]), "a guest counted a number twice", twice=[x for x in ls if x[2] == "W" and counts[x[3]] > 1][:4], **about)
        judge("P8 H1", not (bad := [x for x in ls if x[2] in "XE"]), "a guest's disk failed or differs from its memory", first=bad[:3], **about)
        for i, x in enumerate(ls):
            if x[2] == "B" and i:
                n["(guests' reboots)"] += 1; was = ls[i - 1]; jobs = [c["out"] for c in by["cmd"] if c["w"][:2] == ["job", "wait"] and c["out"].get("flock") == f and c["t0"] < x[0] and c["t"] > was[0]]
                lost = {was[1]} | {m[1] for e in by["vms"] if e["f"] == f and was[0] < e["t"] < x[0] + 2 for m in e["vms"] if m[0] == vm}
                judge("L6 L7 L8 L9 H1", any(was[0] - 3 < p["t"] < x[0] and (lost & set(p["nodes"]) or any(j["to"] in p["sites"] for j in jobs)) for p in by["power"]), "a guest booted again though no host of it lost power", t=x[0], was=was, now=x, jobs=[(j["job"], j["state"], j["error"], j.get("lost_memory")) for j in jobs], **about)
        for e in by["over"]: judge("S22 L7 L9", ls[-1][0] > e["t"] - 10, "a guest does not run at the end", last=ls[-1], **about)
    for c in by["cmd"]:
        if c["w"][:2] == ["job", "wait"] and "state" in c["out"]: n["(live move) " + c["out"]["state"]] += 1
    for e in by["logs"]: judge("S22", not e["panics"], "a panic", **e)
    for e in by["fault"]: n["(fault) " + e["kind"]] += 1
    n["(harness errors)"] = len(by["HARNESS"]); return n, bads
def forgeries(events):
    def nth(test, change):
        hits = [i for i, e in enumerate(events) if test(e)]
        if not hits: return None
        forged = list(events); i = hits[len(hits) // 2]; forged[i] = copy.deepcopy(events[i]); change(forged[i]); return forged
    yield "a wrong block in a read", nth(lambda e: e["e"] == "io" and e.get("got") and e["n"] < 1 << 19, lambda e: e["got"].__setitem__(0, 7))
    yield "a wrong block in an image", nth(lambda e: e["e"] == "img", lambda e: e["st"]["a"].__setitem__(0, 7))
    yield "a lost write", nth(lambda e: e["e"] == "io" and e["ok"] and e["kind"] == 1 and e["fua"] and e["n"] > 1 << 17, lambda e: e.update(tag=-1))
    yield "a locked snapshot gone", nth(lambda e: e["e"] == "show" and any(s[1] and stamp(s[1]) > e["t"] + 15 for s in e["snaps"].values()), lambda e: e.update(snaps={}))
    yield "no fenced snapshots", [e for e in events if not (e["e"] == "img" and e["snap"].startswith(("fenced", "before")))]
    yield "ages too low", [{**e, "p": {**e["p"], "age_s": 0}} if e["e"] == "show" and e["p"] and e["p"]["age_s"] else e for e in events]
    yield "an empty audit log", nth(lambda e: e["e"] == "audit", lambda e: e.update(entries=[]))
if __name__ == "__main__":
    status, total = 0, collections.Counter()
    for path in (a for a in sys.argv[1:] if a[0] != "-"):
        events = [json.loads(line) for line in open(path) if line.endswith("\n")]; BYTES.clear(); n, bads = check(events); total += n; kinds = collections.defaultdict(list)
        if "--spoil" in sys.argv:
            for name, forged in forgeries(events):
                caught = forged and len(check(forged)[1]) > len(bads); print(name, "not in this record" if not forged else "caught" if caught else "MISSED"); status |= bool(forged and not caught)
            continue
        if "--errors" in sys.argv:
            errors = [(e["w"][0], e["out"].get("code"), e["out"].get("error")) for e in events if e["e"] == "cmd" and e["rc"]] + [(j["kind"], j["state"], j["error"]) for e in events if e["e"] == "quiet" for j in e["jobs"].get("jobs", []) if j["error"]]
            for k, c in sorted(collections.Counter(re.sub(r"(\w+/)?f\d+(@[\w.-]+)?|east|west|north|[\w.:/-]*\d[\w.:/-]*", "_", " ".join(map(str, x)))[:230] for x in errors).items()): print(c, k)
        for ids, what, k in bads: kinds[ids, what].append(k); status = 1
        for (ids, what), ks in kinds.items():
            print(f"BROKEN {ids}: {what} ({len(ks)}) in {path}")
            for k in ks[:5]: print("   ", json.dumps(k, default=str)[:600])
    print("checked:", json.dumps(dict(sorted(total.items())))); sys.exit(status)
