"""A flock that moved from east to west to north is not promoted at east without `--force`, once west is gone for good or rebuilt.

East has never heard of north. In the control west is not lost."""

from chained_sites import chain, pair_past_strangers, rebuild
from held_hand_over import launch_shop, write_at_both
from partitioned_sites import jobs_end
from sites_by_hand import main

LOST = "last lived at site west"


def is_refused(s, cause: str):
    is_done, said = s.attempt("promote", "east:shop")
    if is_done:
        s.run("launch", "east:shop", "--disks-only")
        return write_at_both(s, "east", "north")
    return "Add --force" in said and cause in said, said


def trial(s, control):
    chain(s, "east", "west", "north")
    launch_shop(s)
    for source, to in ("east", "west"), ("west", "north"):
        s.run("job", "wait", s.run("move", f"{source}:shop", to)["job"])
        jobs_end(s, to)
    if not control:
        s.stop("west1")
        s.run("site", "unpair", "east", "west", "--force")
        if not (verdict := is_refused(s, LOST))[0]:
            return verdict
        rebuild(s, "west")
        pair_past_strangers(s, "east", "west")
    return is_refused(s, "site north may have" if control else LOST)


main(trial)
