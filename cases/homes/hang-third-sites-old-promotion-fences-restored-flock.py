"""A flock that failed over and moved back since the backup runs at the restored site, whatever older news a third site has.

North heard of the promotion, and not of the move back. In the control a later copy has told it."""

from failed_back import fail_over_and_back, runs_after_restore
from sites_by_hand import main


def trial(s, control):
    fail_over_and_back(s)
    if control:
        s.run("copy", "east:shop@one", "north")
    return runs_after_restore(s)


main(trial)
