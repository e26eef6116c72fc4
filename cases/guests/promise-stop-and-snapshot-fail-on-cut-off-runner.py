"""A runner that cannot reach a flock's host gives a `snapshot`, `stop` or `move` to a link node that can."""

import os
from concurrent.futures import ThreadPoolExecutor

from partitioned_sites import main

COMMANDS = [("snapshot",), ("stop",), ("move", "west")] * 8


def trial(sites, control):
    sites.site("east", {"e1": "catalog,link,storage", "e2": "link", "e3": "link", "h1": "host"})
    sites.site("west", {"w1": "catalog,link,storage,host"})
    sites.run("site", "pair", "east", "west")
    for n in range(len(COMMANDS)):
        sites.load("east", f"f{n}", {"db": os.urandom(1 << 16)})
        sites.run("launch", f"east:f{n}", "--disks-only")
    if not control:
        sites.cut(["e2"], ["h1"])

    def run(n):
        verb, *rest = COMMANDS[n]
        return verb, *sites.attempt(verb, f"east:f{n}", *rest, timeout=90)

    with ThreadPoolExecutor(len(COMMANDS)) as pool:
        failed = [(v, said) for v, ok, said in pool.map(run, range(len(COMMANDS))) if not ok]
    return not failed, f"{len(failed)} of {len(COMMANDS)} failed: {dict(failed)}"


main(trial)
