"""A snapshot taken after a catalog restore verifies, and `gc` works, although its flock's boot profile has been collected."""

from collected_profile import restore_earlier_profile
from sites_by_hand import main
from verdict import need


def trial(sites, control):  # The control collects nothing.
    restore_earlier_profile(sites, collect=not control)
    need(lambda: sites.run("snapshot", "east:shop@after"), 60, "a snapshot", 1)
    is_whole, reply = sites.attempt("verify", "east:shop@after")
    has_collected, said = sites.attempt("gc", "east")
    return is_whole and has_collected, f"verify: {reply}; gc: {said}"


main(trial)
