"""A site's only link node does not call storage nodes down because it is cut off from one or all. Needs root."""

from partitioned_sites import main
from site_reports import becomes_ok, seen
from verdict import until

STORES = ["s1", "s2", "s3"]


def trial(s, control):  # In the control nothing is cut.
    def named(field, value):
        return [it["name"] for it in s.status("east")["nodes"] if it.get(field) == value]

    roles = {"e1": "catalog,link", "c1": "catalog", "c2": "catalog", "e2": "link"}
    s.site("east", roles | dict.fromkeys(STORES, "storage"))
    s.stop("e1")
    for cut in [] if control else [STORES[:1], STORES]:
        s.cut(["e2"], cut)
        # Both before and after the link node has found that it lacks storage.
        for _ in range(4):
            status = s.status("east")
            down = {it["name"] for it in status["nodes"] if not it["up"]}
            if down - {"e1"} or status["state"] != "degraded" or status["healthy"]:
                return False, f"{status['state']}: {status['problems']}"
        if named("unreached", True) != cut:
            return False, seen(s, "east")
        if s.attempt("node", "ok-to-stop", "east", "s1")[0]:
            return False, "s1 is called safe to stop, though its copies were not counted"
    s.stop("s3")
    if not until(lambda: named("up", False) == ["e1", "s3"], 60, 1):
        return False, f"with s3 stopped, {seen(s, 'east')}"
    s.heal()
    s.start("s3")
    s.start("e1")
    return becomes_ok(s, "east"), seen(s, "east")


main(trial)
