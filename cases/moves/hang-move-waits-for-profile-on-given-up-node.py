"""A flock moves while the only good copy of its boot profile is on a given-up node, and its source keeps that profile.

Needs cc. In the control the node is back before the move."""

from given_up import give_up
from partitioned_sites import ALL
from sites_by_hand import main
from stranded_profile import chunks, strand_profile
from verdict import need


def trial(s, control):
    keeper, _, whole = strand_profile(s)
    s.site("west", {"w": ALL})
    s.run("site", "pair", "east", "west")
    image = s.export("east:shop@one")
    if control:
        s.start(keeper)
    else:
        give_up(s, keeper, "s1")
    need(lambda: "are checked" not in str(s.status("east")["problems"]), 60, "the survey")
    moved, said = s.attempt("move", "east:shop", "west", "--disks-only", timeout=40)
    if moved:
        moved, said = s.attempt("job", "wait", said["job"], timeout=40)
    if not moved:
        return False, f"the move: {said}"
    s.run("stop", "west:shop")
    if not control:
        s.start(keeper)
    left = need(lambda: chunks(s, "east:shop@booted"), 90, "repair")
    is_whole = s.export("west:shop") == image
    return is_whole and left == whole, f"moved whole: {is_whole}; {left} of {whole} chunks are left"


main(trial)
