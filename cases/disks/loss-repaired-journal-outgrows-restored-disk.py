"""A disk that grew after the backup keeps its flushed writes, also if its journal is repaired before the flock is confirmed."""

import os

from partitioned_sites import jobs_end, put, text_of
from sites_by_hand import main
from verdict import until

MIB = 1 << 20
VOTERS = ["s1", "s2", "s3"]


def repairs(sites):
    return sum(sites.log(name).count("restored the copies of a journal") for name in VOTERS)


def trial(sites, control):
    sites.site(
        "east",
        {"e1": "catalog,link", **dict.fromkeys(VOTERS, "catalog,storage"), "h1": "host"},
    )
    sites.load("east", "shop", {"a": os.urandom(16 * MIB)})
    sites.run("launch", "east:shop", "--disks-only")
    put(sites, "east:shop", "before the backup")
    sites.run("site", "backup", "east", "backup.json")
    if not control:
        sites.run("disk", "resize", "east:shop", "a", "root", "64MiB")
    put(sites, "east:shop", "may be lost", (8 if control else 40) * MIB)

    sites.stop(*sites.nodes)
    sites.restore("s1", "backup.json")
    for name in VOTERS:
        sites.start(name)
    until(lambda: repairs(sites), 45)  # The link node is the last to be started.
    sites.start("h1")
    sites.start("e1")
    jobs_end(sites, "east", 90)
    until(lambda: all(node["up"] for node in sites.status("east")["nodes"]), 30)

    done, reply = sites.attempt("launch", "east:shop", "--disks-only")
    if not done:
        return False, f"the launch is refused: {reply}"
    put(sites, "east:shop", "after the restore", 4 * MIB)
    print("problems:", sites.status("east")["problems"])
    name, (done, said) = "two", sites.attempt("snapshot", "east:shop@two")
    print("snapshot ->", said)
    if not done:
        print("stop --force ->", sites.attempt("stop", "east:shop", "--force")[1])
        name = sites.run("restore", "east:shop@one")["saved_as"]
    image = sites.export(f"east:shop@{name}")["a"]
    writes = {0: "before the backup", 4 * MIB: "after the restore"}
    lost = [text for offset, text in writes.items() if text_of(image[offset:]) != text]
    return not lost, f"flushed writes that {name} lacks: {lost}"


main(trial)
