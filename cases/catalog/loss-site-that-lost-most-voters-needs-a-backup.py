"""`site recover` keeps a confirmed snapshot and a flushed write with three of five voters lost, the only link node among them.

It runs on a voter that lags, and refuses while the one that has them is silent. In the control it is given a stopped node."""

import shutil

from partitioned_sites import get, jobs_end, put
from sites_by_hand import main
from verdict import need, until

STORES, LOST = ("s1", "s2", "s3", "s4"), ("c", "s1", "s2")


def trial(s, control):
    s.site("east", {"c": "catalog,link", **dict.fromkeys(STORES, "storage"), "h": "host"})
    s.load("east", "shop", {"a": b"imported".ljust(1 << 20, b".")})
    s.settle("east")
    s.stop("s3")
    s.run("launch", "east:shop", "--disks-only")
    put(s, "east:shop", "paid")
    s.run("snapshot", "east:shop@evening")
    need(lambda: s.run("verify", "east:shop@evening"), 30, "the snapshot's copies")
    s.stop("s4", *LOST)
    for name in LOST:
        shutil.rmtree(s.home / name)
    if not control:
        s.start("s3")

    worked, said = s.attempt("site", "recover", "--dir", s.home / "s3/node", "--lost", *LOST)
    if worked or "s4 may hold later changes" not in said:
        return False, f"with s4 stopped: {said}"
    s.start("s4")
    done = need(lambda: s.recover("s3", LOST), 30, "the recovery")
    if control:
        s.start("s3")
    s.nodes["s3"]["roles"], s.nodes["c"]["roles"] = "storage,link", "catalog"
    s.list_urls("east")
    if not (shown := until(lambda: s.run("show", "east:shop", timeout=20), 60)):
        return False, f"the site does not answer after {done}: {s.log('s3')[-400:]}"
    for name in LOST:
        s.run("node", "remove", "east", name, "--force")
    jobs_end(s, "east")
    need(lambda: s.run("launch", "east:shop", "--disks-only"), 60, "the launch", 1)
    names, text = [it["name"] for it in shown["snapshots"]], get(s, "east:shop")
    return (
        "evening" in names and text == "paid" and done["from"] == "s4" and not done["lost_nothing"],
        f"snapshots: {names}; the disk reads {text!r}; the command said {done}",
    )


main(trial)
