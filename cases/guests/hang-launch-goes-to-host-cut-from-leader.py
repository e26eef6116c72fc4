"""With one host cut off from the node that leads the catalog and has the link role, a launch goes to the other host, as in 0.6.0."""

import os
import sys
import time

from partitioned_sites import main


def trial(s, control):
    others = "catalog,link,storage" if "--three-links" in sys.argv else "catalog,storage"
    # The founder leads.
    s.site(
        "east",
        {"e1": "catalog,link,storage", "e2": others, "e3": others, "h1": "host", "h2": "host"},
    )
    s.load("east", "a", {vm: os.urandom(1 << 20) for vm in "abcd"})
    # The control cuts more, so that no voter can pass the host's heartbeats on.
    s.cut(["e1", "e2", "e3"] if control else ["e1"], ["h1"])
    time.sleep(15)
    before = s.status("east")
    began = time.time()
    worked, reply = s.attempt("launch", "east:a", "--disks-only", timeout=60)
    saw = f"status said {before['state']} {before['problems']}; launch after {time.time() - began:.0f} s: {'ok' if worked else reply}"
    if not worked:
        print("status:", s.status("east")["state"], s.status("east")["problems"])
        print(
            "jobs:",
            [
                (j["kind"], j["state"], j["step"], j["error"])
                for j in s.run("job", "ls", "east")["jobs"]
            ],
        )
        print("show:", str(s.attempt("show", "east:a", timeout=15))[:700])
        print("stop --force:", str(s.attempt("stop", "east:a", "--force", timeout=20))[:300])
    return worked, saw


main(trial)
