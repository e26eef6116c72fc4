"""docs/plans.md: "If east returns meanwhile, the flocks that are left fail, and stay there".

The operator's word is true: east is down when the failover is given. It has lost two voters of three, and comes back by
`site recover`, behind a firewall that drops calls to its WAN port. West answers its questions, so it knows that east is back.
In the control east has lost no voter, and simply starts again."""

import time
from concurrent.futures import ThreadPoolExecutor

from failed_over import FAILOVER, copied
from lost_voters import found_with_three_voters, overwrite, shut_wan_port
from partitioned_sites import ALL, PartitionedSites, jobs_end, main, put
from verdict import need, until


def trial(s: PartitionedSites, control: bool) -> tuple[bool, str]:
    def both() -> bool:
        return bool(overwrite(s, "west") and overwrite(s, "east"))

    found_with_three_voters(s, "east")
    s.site("west", {"w1": ALL})
    s.run("site", "pair", "east", "west")
    copied(s, "shop")
    put(s, "east:shop", "before the loss")
    jobs_end(s, "east")
    s.stop("e1", "e2", "e3")
    if not control:
        s.recover("e1", lost=["e2", "e3"])
    time.sleep(8)  # Long enough to count as an outage.
    shut_wan_port(s, of="e1", to="w1")
    with ThreadPoolExecutor() as pool:
        failover = pool.submit(s.attempt, *FAILOVER)
        time.sleep(1.5)
        for node in ["e1", "e2", "e3"] if control else ["e1"]:
            s.start(node)
        need(lambda: s.run("ls", "east"), 60, "east")
        if not control:
            for node in "e2", "e3":
                need(
                    lambda it=node: s.run("node", "remove", "east", it, "--force"), 60, "a removal"
                )
            until(lambda: s.run("launch", "east:shop", "--disks-only"), 20)
        is_done, said = failover.result()
    if not until(both, 5, 1):
        return True, f"one writer, and the failover said: {said!s:.200}"
    time.sleep(20)
    return False, (
        f"the failover is done: {is_done}, and both sites confirm writes. They still do 20 s later: {both()}. "
        f"East's problems: {s.status('east')['problems']}"
    )


main(trial)
