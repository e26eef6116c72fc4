"""A flock that was running while it arrived can run again once its one-node site is recovered.

Its `confirm` job says to `promote --force`, and docs/homes.md that a flock with no sound snapshot then keeps its
present state. The source and the link are up throughout. In the control all of the flock arrives first."""

import shutil

from partitioned_sites import get, jobs_end, put
from sites_by_hand import Sites, main
from slow_arrival import move_slowly
from verdict import need, until


def trial(s: Sites, control: bool) -> tuple[bool, str]:
    s.found_pair()
    move_slowly(s, 96)
    put(s, "west:shop", "written here")
    if control:
        s.run("link", "cap", "east", "west", "off")
        jobs_end(s, "west", 120)
    s.stop("w1")
    s.clear_memory("w1")
    shutil.rmtree(s.home / "w1/node")
    s.run("site", "recover", "--dir", s.home / "w1/node", "--data", s.home / "w1/data")
    s.start("w1")
    need(lambda: s.run("site", "pair", "east", "west"), 60, "east to trust the new key")

    def advice() -> list[str]:
        jobs = s.run("job", "ls", "west")["jobs"]
        confirms = [it for it in jobs if it["kind"] == "confirm" and it["flock"] == "shop"]
        errors = [it["error"] or "" for it in confirms if not it["ended"]]
        return [it for it in errors if "promote" in it] if errors else ["nothing"]

    (said,) = need(advice, 90, "the confirm job to wait or end")
    promotion = s.attempt("promote", "west:shop", "--force")[1]
    if not until(lambda: s.run("launch", "west:shop", "--disks-only"), 20, 1):
        return False, f"no launch. The job says: {said}; `promote --force` says: {promotion}"
    return True, f"it runs, with {get(s, 'west:shop')!r}"


main(trial)
