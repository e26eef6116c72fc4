"""A flock that moved from east to west to north stays at north, if west is lost and rebuilt and east is then restored to before it all.

In the control east is paired with north."""

from chained_sites import chain, mesh, pair_past_strangers, pass_on, rebuild
from held_hand_over import launch_shop, write_at_both
from partitioned_sites import jobs_end
from sites_by_hand import main
from verdict import need, until


def trial(s, control):
    (mesh if control else chain)(s, "east", "west", "north")
    launch_shop(s)
    s.run("site", "backup", "east", "backup.json")
    pass_on(s, "east", "west", "north")
    s.stop("west1")
    s.run("site", "unpair", "east", "west", "--force")
    rebuild(s, "west")
    pair_past_strangers(s, "east", "west")

    s.stop("east1"), s.restore("east1", "backup.json"), s.start("east1")
    need(lambda: s.run("site", "pair", "east", "west"), 60, "the pairing")
    if until(lambda: s.run("launch", "east:shop", "--disks-only"), 15, 1):
        return write_at_both(s, "east", "north")
    if not control:
        if "site west, which was given up" not in str(said := s.run("job", "ls", "east")):
            return False, f"east does not say what it waits for: {said}"
        pair_past_strangers(s, "east", "north")
    jobs_end(s, "east")
    state = s.run("show", "east:shop")["state"]
    return state == "copy", f"east does not launch it, and its state there is {state}"


main(trial)
