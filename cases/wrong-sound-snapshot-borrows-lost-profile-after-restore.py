"""After a catalog restore, a snapshot that was never deleted verifies, although its flock's boot profile has been collected."""

from collected_profile import restore_earlier_profile
from sites_by_hand import main


def trial(sites, control):  # The control collects nothing.
    restore_earlier_profile(sites, collect=not control)
    is_whole, reply = sites.attempt("verify", "east:shop@one")
    return is_whole, "the snapshot is whole" if is_whole else reply


main(trial)
