# Expected to fail: see the known issues in the README.
"""A flock that was promoted away and back since the backup runs at the restored site, whatever older news a third site has.

North heard of the first promotion, and was down for the second. In the control it is up."""

from chained_sites import chain, spread
from failed_back import runs_after_restore
from partitioned_sites import jobs_end
from sites_by_hand import main
from verdict import need


def trial(s, control):
    chain(s, "north", "east", "west")
    spread(s, "east", "west")
    s.run("site", "backup", "east", "backup.json")
    s.run("promote", "west:shop", "--force")
    jobs_end(s, "west")
    if not control:
        s.stop("north1")
    s.run("promote", "east:shop", "--force")
    need(lambda: s.run("show", "west:shop")["state"] == "copy", 30, "west to give way")
    if control:
        jobs_end(s, "east")
    s.stop("east1", "north1")
    s.start("north1")
    return runs_after_restore(s)


main(trial)
