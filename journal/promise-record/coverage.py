#!/usr/bin/env python3
"""coverage.py FOLDER: a row for each promise, from the records of run.sh. `notes.tsv` says what no record can."""
import json, re, sys
from collections import Counter, defaultdict
from pathlib import Path
HERE = Path(__file__).resolve().parent; sys.path.insert(0, str(HERE / "two-sites"))
import check
folder, checked, broken, runs, sums = Path(sys.argv[1]), defaultdict(Counter), defaultdict(set), Counter(), Counter()
for record in sorted(folder.glob("wide/*/record")):
    kind = "cross" if record.parent.name.startswith("cross") else "trials"; runs[kind] += 1
    for e in map(json.loads, open(record)):
        sums[e["e"]] += 1
        for i in e["ids"].split() if e["e"] == "rule" else []: checked[i][kind] += 1; e["holds"] or broken[i].add(record.parent.name)
for file in folder.glob("three/*/verdict.json"):
    v = json.loads(file.read_text()); runs["three-sites"] += 1; sums["fault"] += v["checked"].get("faults", 0); sums["write"] += v["checked"].get("writes", 0)
    for i, n in v["checked"].items(): checked[i]["three-sites"] += n
    for i in (i for text in v["bad"] for i in text.split(":")[0].split()): broken[i].add(file.parent.name)
for record in folder.glob("two*/record"):
    events = check.load(record); counts, bad = check.judge(events); runs["two-sites"] += 1; sums.update(e["e"] for e in events)
    for i, n in counts.items(): checked[i]["two-sites"] += n
    for i in (i for ids, _, _ in bad for i in ids.split()): broken[i].add(record.parent.name)
notes = {i: (kind, text) for l in (HERE / "notes.tsv").read_text().splitlines() for ids, kind, text in [l.split("\t")] for i in ids.split()}
rows, tally = [], Counter()
for i in re.findall(r"(?m)^- ([A-Z]\d+)\.", (HERE / "promises.md").read_text()):
    kind, text = notes.get(i, ("", "")); n = sum(checked[i].values())
    verdict = "broken" if broken[i] or kind == "broken" else "held" if n else "one machine cannot check it" if kind == "cannot" else "not reached"; tally[verdict] += 1
    said = f"**broken**, of {n} checks" + (f", in {', '.join(sorted(broken[i]))}" if broken[i] else "") if verdict == "broken" else f"held, {n}" if n else verdict
    rows.append(f"| {i} | {said} | {', '.join(k for k, c in checked[i].items() if c)} | {text} |")
print(f"# Coverage\n\nRuns: {', '.join(f'{n} of {k}' for k, n in runs.items())}. They made {sums['fault']} faults and {sums['write']} writes.\nOf {len(rows)} promises: {', '.join(f'{k} {n}' for k, n in tally.most_common())}.\n")
print("A count is of rule checks, and one check can count for several promises. **A rule mostly checks only part of its promise.**\nA promise with only `trials` was checked by a script, and not under random faults.\n\n| Promise | Verdict | By | Note |\n|---|---|---|---|", *rows, sep="\n")
