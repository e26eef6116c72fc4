"""A plain `promote` is refused where a copy came at second hand, if its home passed the flock on and was then lost and rebuilt.

In the control south stays paired with west, which knew the lost east."""

from chained_sites import chain, pair_past_strangers, pass_on, rebuild, spread
from held_hand_over import write_at_both
from partitioned_sites import ALL, jobs_end
from sites_by_hand import main


def trial(s, control):
    def fault(site: str) -> tuple[bool, str] | None:
        is_taken, said = s.attempt("promote", f"{site}:shop")
        if is_taken:
            s.run("launch", f"{site}:shop", "--disks-only")
            return write_at_both(s, site, "north")
        return None if "site east, which was lost" in said else (False, f"{site} says: {said}")

    chain(s, "east", "west", "south")
    s.site("north", {"north1": ALL})
    s.run("site", "pair", "east", "north")
    spread(s, "east", "west", "south")
    if not control:
        s.run("site", "unpair", "south", "west")
    pass_on(s, "east", "north")
    s.stop("east1")
    rebuild(s, "east")
    pair_past_strangers(s, "south", "east")
    if found := fault("south"):
        return found

    s.run("copy", "south:shop@one", "east")
    jobs_end(s, "south")
    if not control:
        s.run("site", "unpair", "south", "east")
    return fault("east") or (True, "south and the new east ask for --force")


main(trial)
