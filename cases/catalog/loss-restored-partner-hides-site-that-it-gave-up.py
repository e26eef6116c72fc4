"""A flock that moved from east through west and south to north stays there, if east and west are restored and west gives south up.

In the control west is not restored."""

from chained_sites import chain, pass_on
from held_hand_over import launch_shop, write_at_both
from sites_by_hand import main
from verdict import need, until


def trial(s, control):
    chain(s, "east", "west", "south", "north")
    launch_shop(s)
    for site in "east", "west":
        s.run("site", "backup", site, f"{site}.json")
    pass_on(s, "east", "west", "south", "north")
    s.stop("south1")
    if not control:
        s.stop("west1"), s.restore("west1", "west.json"), s.start("west1")
    need(lambda: s.run("site", "unpair", "west", "south", "--force"), 60, "the unpairing")

    s.stop("east1"), s.restore("east1", "east.json"), s.start("east1")
    need(lambda: s.run("show", "east:shop"), 60, "the restored catalog")
    if until(lambda: s.run("launch", "east:shop", "--disks-only"), 15, 1):
        return write_at_both(s, "east", "north")
    said, state = s.run("job", "ls", "east"), s.run("show", "east:shop")["state"]
    is_right = state == "copy" if control else "site south, which was given up" in str(said)
    return is_right, f"at east the flock is {state}, with the jobs {said}"


main(trial)
