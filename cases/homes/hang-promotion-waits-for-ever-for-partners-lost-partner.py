"""A fail-over between two sites ends, or can be ended, although the old home was once paired with a site that is lost.

North never had the flock, and the promoted site is not paired with it. In the control it is up."""

from partitioned_sites import ALL, jobs_end
from sites_by_hand import main
from verdict import need, until


def trial(s, control):
    def promotion():
        return next(it for it in s.run("job", "ls", "west")["jobs"] if it["kind"] == "promote")

    for site in ("east", "west", "north"):
        s.site(site, {f"{site}1": ALL})
    s.run("site", "pair", "east", "north")
    s.run("site", "pair", "east", "west")
    if not control:
        s.stop("north1")
    s.load("east", "shop", {"vm": b"imported".ljust(1 << 20, b".")})
    s.run("copy", "east:shop@one", "west")
    jobs_end(s, "east")
    s.run("promote", "west:shop", "--force")
    need(lambda: s.run("show", "east:shop")["state"] == "copy", 40, "east to be fenced")
    if until(lambda: promotion()["ended"], 70, 1):
        return True, f"the promotion is {promotion()['state']}"
    cancel = s.attempt("job", "cancel", promotion()["job"])
    job, status = promotion(), s.status("west")
    return bool(job["ended"]), (
        f"the promotion is {job['state']}; west is healthy: {status['healthy']}, "
        f"{status['problems']}; `job cancel` gives {cancel}"
    )


main(trial)
