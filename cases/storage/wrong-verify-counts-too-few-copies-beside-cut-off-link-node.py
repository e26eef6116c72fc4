"""While one link node cannot dial a storage node that is up, `verify` counts all three copies, or says that it could not.

In the control nothing is cut."""

import os
from concurrent.futures import ThreadPoolExecutor

from partitioned_sites import PartitionedSites, main
from verdict import need


def trial(s: PartitionedSites, control: bool) -> tuple[bool, str]:
    def verify(flock: str):
        return s.attempt("verify", f"east:{flock}@one", timeout=150)

    storage = dict.fromkeys(("s1", "s2", "s3"), "storage")
    s.site("east", {"e1": "catalog,link", "e2": "link"} | storage)
    # Each snapshot's pages go to one link node or the other, by their fingerprints.
    flocks = [f"shop{number}" for number in range(12)]
    for flock in flocks:
        s.load("east", flock, {"vm": os.urandom(1 << 20)})
    for flock in flocks:
        need(lambda: s.run("verify", f"east:{flock}@one")["copies_min"] == 3, 60, "three copies")
    if not control:
        s.drop([f"meta skgid {s.group('e2')} ip daddr {s.ip('s3')}"])
    with ThreadPoolExecutor(len(flocks)) as pool:
        replies = [reply for is_ok, reply in pool.map(verify, flocks) if is_ok]
    nodes = s.status("east")["nodes"]
    need(lambda: all(it["up"] for it in nodes if it["name"] in storage), 0, "storage to stay up")
    short = [it for it in replies if it["copies_min"] < 3 and "s3" not in str(it)]
    return not short, f"{len(short)} of {len(flocks)} are counted short: {short[:1]}"


main(trial)
