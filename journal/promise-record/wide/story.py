#!/usr/bin/env python3
"""story.py RECORD_FOLDER [WORD]: the commands, faults and broken rules of a record, or those that have the word."""
import json, re, sys
for l in open(sys.argv[1] + "/record"):
    e = json.loads(re.sub(r"-20\d{6}-\d{2}", "-", l)); o = e.get("out", {})
    if e["e"] == "fault": print(e["t"], "FAULT", *list(e.values())[2:])
    elif sys.argv[2:] and sys.argv[2] not in l or e["e"] == "act" or e.get("holds"): pass
    elif e["e"] == "cmd":
        w = re.sub(r" --project \S+|/\S*/|(?<=--request-id \w{4})\w{28}", "", " ".join(e["w"]))
        print(f"{e['t0']:.1f}-{e['t']:.1f}", w, "=>", " ".join(str(o.get(k) or "") for k in ("job", "snapshot", "saved_as", "removed")) + " ".join(f"{it.get('state')} {it.get('snapshot')} {it.get('note')}" for it in (o["flocks"] if "plan" in o else []) if isinstance(it, dict)) if o["ok_"] else f"FAIL {o.get('code')} {str(o.get('error'))[:220]}")
    else: print(*(str(v)[:900] for v in e.values()))
