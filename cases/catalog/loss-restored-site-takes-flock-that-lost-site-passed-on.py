"""A flock that moved from east to west to north stays at north, if east is restored to before that and west is gone for good.

Nor does east take it once west is rebuilt. East is not paired with north until the end. In the control it is."""

from chained_sites import chain, mesh, pair_past_strangers, rebuild
from held_hand_over import launch_shop, write_at_both
from partitioned_sites import jobs_end
from sites_by_hand import main
from verdict import need, until


def asks_for_force(said) -> bool:
    return "site west, which was given up" in str(said) and "shop --force`" in str(said)


def trial(s, control):
    (mesh if control else chain)(s, "east", "west", "north")
    launch_shop(s)
    s.run("site", "backup", "east", "backup.json")
    for source, to in ("east", "west"), ("west", "north"):
        s.run("job", "wait", s.run("move", f"{source}:shop", to)["job"])
        jobs_end(s, to)
    s.stop("east1", "west1"), s.restore("east1", "backup.json"), s.start("east1")
    need(lambda: s.run("site", "unpair", "east", "west", "--force"), 60, "the unpairing")
    if until(lambda: s.run("launch", "east:shop", "--disks-only"), 30, 1):
        return write_at_both(s, "east", "north")
    if not control:
        for said in s.attempt("launch", "east:shop", "--disks-only"), s.run("job", "ls", "east"):
            if not asks_for_force(said):
                return False, f"east does not name the next step: {said}"
        rebuild(s, "west")
        pair_past_strangers(s, "east", "west")
        if until(lambda: s.run("launch", "east:shop", "--disks-only"), 15, 1):
            return write_at_both(s, "east", "north")
        pair_past_strangers(s, "east", "north")
    jobs_end(s, "east")
    state = s.run("show", "east:shop")["state"]
    return state == "copy", f"east does not launch it, and its state there is {state}"


main(trial)
