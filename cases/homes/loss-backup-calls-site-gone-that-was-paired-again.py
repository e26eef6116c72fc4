"""A flock stays at a rebuilt site that it has moved to, though its source is restored to when that site was gone for good.

In the control the backup is made after the new pairing."""

from chained_sites import asks_for_pairing, chain, rebuild
from held_hand_over import launch_shop, write_at_both
from partitioned_sites import get, jobs_end, put
from sites_by_hand import main
from verdict import need, until


def trial(s, control):
    chain(s, "east", "west")
    launch_shop(s)
    s.stop("west1")
    s.run("site", "unpair", "east", "west", "--force")
    s.run("site", "backup", "east", "gone.json")
    rebuild(s, "west")
    s.run("site", "pair", "east", "west")
    s.run("site", "backup", "east", "paired.json")
    s.run("job", "wait", s.run("move", "east:shop", "west")["job"])
    put(s, "west:shop", "paid")

    s.stop("east1")
    s.restore("east1", "paired.json" if control else "gone.json")
    s.start("east1")
    need(lambda: s.run("show", "east:shop"), 60, "the restored catalog")
    if until(lambda: s.run("launch", "east:shop", "--disks-only"), 10, 1):
        return write_at_both(s, "east", "west")
    if not control:
        if not until(lambda: asks_for_pairing(s, "east", "west"), 20):
            return False, f"east does not say what it waits for: {s.run('job', 'ls', 'east')}"
        s.run("site", "pair", "east", "west")
    jobs_end(s, "east")
    seen = s.run("show", "east:shop")["state"], get(s, "west:shop")
    return seen == ("copy", "paid"), f"its state at east, and what west reads: {seen}"


main(trial)
