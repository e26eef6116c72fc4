"""A forced promotion is refused if plain unpairings have left no way to the flock's home, which would never hear of it.

The flock is copied from east to west, and on to north. East then parts from west, and goes down. In the control it stays paired."""

from chained_sites import chain, spread
from sites_by_hand import Sites, main
from verdict import need


def trial(s: Sites, control: bool) -> tuple[bool, str]:
    chain(s, "east", "west", "north")
    spread(s, "east", "west", "north")
    if not control:
        need(lambda: s.run("site", "unpair", "east", "west"), 60, "the unpairing")
    s.stop("east1")
    is_promoted, said = s.attempt("promote", "north:shop", "--force")
    if control or is_promoted or "`site unpair north east --force`" not in str(said):
        return control and is_promoted, f"the promotion said: {said}"
    s.run("site", "unpair", "north", "east", "--force")
    is_promoted, said = s.attempt("promote", "north:shop", "--force")
    return is_promoted, f"once east was given up, the promotion said: {said}"


main(trial)
