#!/usr/bin/env python3
"""story.py RUN_FOLDER [views]: the operator's steps and the faults of a record."""
import json, re, sys
last = {}
for l in open(sys.argv[1] + "/record"):
    e = json.loads(re.sub(r"-2027\d+-\d+-", "-", l))
    if e["e"] == "cmd" and e["w"][0] != "link": print(f"{e['t0']:.1f}-{e['t']:.1f}", *e["w"], "=>", " ".join(str(e["out"].get(k) or "") for k in ("job", "snapshot")) if e["ok"] else "FAIL " + e["out"][:150])
    elif e["e"] in ("fault", "healed", "begin", "stuck", "status"): print(*e.values())
    elif e["e"] == "view" and sys.argv[2:]:
        for k, v in e["v"].items():
            key = [v[0], v[1], bool(v[2]), v[3], v[4]]
            if last.get(k) != key: print(f"      {e['t']:.1f}", k, *v); last[k] = key
