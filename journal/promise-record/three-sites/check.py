#!/usr/bin/env python3
"""check.py RUN_FOLDER: judges a record of load.py. Uses none of the product's code."""
import hashlib, json, sys
from collections import Counter, defaultdict
from pathlib import Path
import model

def main(folder):
    E = [json.loads(l) for l in open(folder / "record")]; B = E[0]; bad, n = [], Counter()
    def rule(ids, holds, text):
        n.update(ids.split())
        if not holds: bad.append(f"{ids}: {text}")
    S, W, R, acks = {}, defaultdict(dict), defaultdict(list), defaultdict(list)
    must, snap, ceiling, exists, locks, backups, final = defaultdict(dict), {}, {}, {}, {}, {}, {}
    restores, salvaged, ended = [], False, False
    # `must` is, for each flock, how many writes of each session its present state has to hold.
    for e in sorted(E[1:], key=lambda e: e.get("t0", e["t"])):
        k = e["e"]
        if k == "session": S[e["s"]] = e
        elif k == "write": W[e["s"]][e["k"]] = e
        elif k == "read": R[e["s"], e["k"]].append(e)
        elif k == "eio":
            own = any(w["at"] <= e["at"] and e["at"] + e["n"] <= w["at"] + w["n"] for w in W[e["s"]].values())
            goes_on = any(x["e"] == "ack" and x["s"] == e["s"] and x["t"] > e["t"] for x in E) if own or not salvaged else False
            rule("W26 D4", not goes_on, f"EIO where no hole can be: {e}")
        elif k == "ack": must[S[e["s"]]["flock"]][e["s"]] = e["k"]; acks[e["s"]].append(e["t"])
        elif k == "view" and not ended: final = e["v"]
        elif k == "fault" and e["kind"] != "long cut": fault = e["kind"]
        elif k == "end": ended = True
        elif k == "freed": rule("C23", True, "")
        elif k == "stuck": rule("C23 S22 W29", False, e)
        elif k == "exited": rule("S22", False, e)
        elif k == "harness": bad.append("HARNESS " + e["why"])
        elif "wild" in B["mode"] and k in ("unreadable", "status"):  # Collected after the backup: excused if `status` names it.
            if k == "unreadable":
                site, rest = e["name"].split(":")
                rule("C22", any(x["e"] == "status" and x["site"] == site and rest.split("@")[-1] in str(x) for x in E), f"unnamed: {e}")
        elif k == "unreadable" and not ("@auto-" in e["name"] and "no snapshot" in e["why"]): rule("P1 P4 C22", False, f"{e['name']} {e['why'][:200]}")
        elif k == "status": rule("S22", not e["damaged"], e)
        elif k == "cmd":
            w, ok = e["w"], e["ok"]; maybe = ok or "no answer" in e["out"] or "unavailable" in e["out"] or "request" in e["out"]
            site, _, rest = w[1].partition(":"); flock, _, name = rest.partition("@")
            if w[0] == "salvage": salvaged = True; n["salvages"] += ok
            if w[0] == "move": n["moves"] += ok
            if w[:2] == ["site", "unpair"]: n["unpairings"] += ok
            if w[:2] == ["site", "recover"] and ok: n["recoveries"] += 1; rule("C8", e["out"]["lost_nothing"] or fault == "voters", e)
            if w[0] == "snapshot" and ok: snap[rest] = dict(must[flock]); exists[w[1]] = e["t"]; ceiling[rest] = e["t"]
            if w[0] == "snapshot" and maybe and not ok: snap[rest] = dict(must[flock])  # It may finish later.
            if w[0] == "launch" and "--as" in w: must[w[3]] = dict(snap.get(rest, {}))
            if w[0] == "restore" and maybe:
                must[flock] = {s: c if ok else min(c, must[flock].get(s, 0)) for s, c in snap.get(rest, {}).items()}; restores.append((site, flock, e["t"]))
            if w[0] == "promote" and maybe: n["promotions"] += 1
            if w[0] == "lock" and ok: locks[w[1]] = e["t0"] + 39
            if w[0] in ("rm", "prune"):
                hit = lambda it: it == w[1] or it.startswith(w[1] + "@")
                for it, end in locks.items():
                    if w[0] == "rm" and hit(it) and e["t"] < end: rule("Q19 Q22", not ok, f"{w} deleted the locked {it} at {e['t']}")
                if maybe: exists = {it: t for it, t in exists.items() if not hit(it) or locks.get(it, 0) > e["t"]}
            if w[:2] == ["site", "backup"]: backups[w[3]] = (w[2], e["t0"], final)
            if w[:2] == ["site", "restore"]:
                x, t, then = backups[w[2]]; n["restores"] += ok
                exists = {it: at for it, at in exists.items() if not (it.startswith(x) and at > t)}
                locks = {it: at for it, at in locks.items() if not it.startswith(x) or it.split("@")[1] in then.get(it.split("@")[0], [0, 0, 0, {}])[3]}
                for m in must.values():
                    for s in m:
                        # A journal may be gone, so what was not folded at the backup is excused.
                        if S[s]["site"] == x and then.get(f"{x}:{S[s]['flock']}", ["copy"])[0] not in ("copy", "stopped") or S[s]["site"] == x and acks[s][-1] > t:
                            m[s] = min(m[s], max([v.get(s, 0) for it, v in snap.items() if ceiling.get(it, t) < t], default=0))
                for a in S.values():  # What came to the site after its backup is lost with it.
                    if a["site"] == x and a["t"] > t and then.get(f"{x}:{a['flock']}", ["copy"])[0] != "copy":
                        must[a["flock"]] = {s: c for s, c in must[a["flock"]].items() if S[s]["t"] < t}
                for rx, f, rt in restores:
                    if rx == x and rt > t: must[f] = {}
    if not ended: final, exists = {}, {}
    for it in exists:
        f, name = it.split("@"); rule("B1 P1 W6 W22", f in final and name in final[f][3], f"{it} has vanished")
    for f, (state, depends, missing, snaps, arriving) in final.items():
        rule("W29 W23 M11", not (depends or missing or arriving or any(snaps.values())), f"{f} is not whole: {depends} {missing} { {k: v for k, v in snaps.items() if v} } {arriving}")
    homes = Counter(f.split(":")[1] for f, v in final.items() if v[0] != "copy")
    if ended: rule("P7 M1 W20", max(homes.values(), default=0) <= 1 and (homes["shop"] or n["restores"]), f"homes: {homes}")
    if n["promotions"]: must.clear(); snap.clear()
    for a in [] if n["promotions"] else S.values():
        for b in S.values():
            if a["t"] < b["t"] and (a["flock"], a["vm"]) == (b["flock"], b["vm"]) and a["site"] != b["site"] and acks[a["s"]] and acks[b["s"]]:
                rule("P7", W[a["s"]][len(acks[a["s"]])]["t"] < acks[b["s"]][0], f"two writers: {a} {b}")
    seen, read, most = set(), set(), Counter()
    for e in (e for e in E if e["e"] == "image"):
        image = (folder / f"{e['h']}.img").read_bytes(); rest = e["name"].split(":")[1]
        mine = [s for s in sorted(S, key=lambda s: S[s]["t"]) if S[s]["vm"] == e["vm"]]
        has = {s: int.from_bytes(image[s * 4096:s * 4096 + 8], "big") for s in mine}
        most |= Counter(has)
        wanted = snap.get(rest, {}) if "@" in rest else must[rest]
        short = {s: (has[s], c) for s, c in wanted.items() if s in has and has[s] < c}
        rule("P1 D1 W24", not short, f"{e['name']} {e['vm']} lacks confirmed writes (has, confirmed): {short}")
        if rest in ceiling: rule("P2", all(W[s][c]["t"] < ceiling[rest] for s, c in has.items() if c), f"{e['name']} holds later writes")
        if e["h"] in seen: continue
        seen.add(e["h"]); want, doubt = model.base(B["seed"], e["vm"], B["size"]), bytearray(B["size"])
        for s in mine:
            for k in range(has[s] + 1):
                if k:
                    w = W[s][k]; at, end = w["at"], w["at"] + w["n"]
                    want[at:end] = model.data(f"{B['seed']}/{s}/{k}", w["kind"], w["n"]); doubt[at:end] = bytes(w["n"])
                    want[s * 4096:s * 4096 + B["width"]] = model.counter(k, B["width"])
                if has[s] and (s, k) not in read:
                    read.add((s, k))
                    for r in R[s, k]:
                        part = slice(r["at"], r["at"] + r["n"])
                        if 1 not in doubt[part]: rule("D2 D3 B3", hashlib.md5(want[part]).hexdigest() == r["h"], f"wrong read {r} by {e['name']}")
            if w := W[s].get(has[s] + 1): doubt[w["at"]:w["at"] + w["n"]] = b"\1" * w["n"]  # It may have been made without its count.
        wrong = [at for at in range(0, len(want), 4096) if image[at:at + 4096] != want[at:at + 4096] and 0 in doubt[at:at + 4096]
                 and any(a != b and not d for a, b, d in zip(image[at:at + 4096], want[at:at + 4096], doubt[at:at + 4096]))]
        rule("P3 B1 B4 P4 C21 C22 W27 W29", not wrong and len(image) == len(want), f"{e['name']} {e['vm']} {e['h']} has {len(wrong)} wrong blocks: {wrong[:5]}")
    if "promote" in B["mode"] and ended:
        for s in S: rule("W16 W18 I19", most[s] >= len(acks[s]), f"no state or snapshot holds writes {most[s]}..{len(acks[s])} of {S[s]}, last at {acks[s][-1:]}")
    n["faults"] = sum(e["e"] == "fault" for e in E); n["writes"] = sum(map(len, acks.values()))
    (folder / "verdict.json").write_text(json.dumps({"checked": n, "bad": bad}))
    print(f"{folder.name} {','.join(B['mode'])} {'BAD' if bad else 'ok'}", {k: n[k] for k in ("writes", "moves", "salvages", "restores", "unpairings", "faults", "P3", "D2")}, *(f"\n    {b[:500]}" for b in bad[:6]))
    return bad
if __name__ == "__main__": sys.exit(bool(main(Path(sys.argv[1]))))
