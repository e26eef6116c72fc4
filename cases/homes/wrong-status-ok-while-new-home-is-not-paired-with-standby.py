"""If a protected flock moves to a site that is not paired with its standby, `status` there says that no copy is made.

In the control the two are paired."""

import re

from chained_sites import chain, mesh, spread
from partitioned_sites import jobs_end
from sites_by_hand import Sites, main
from verdict import need, until


def trial(s: Sites, control: bool) -> tuple[bool, str]:
    def is_honest() -> bool:
        shown = s.run("show", "north:shop")["protection"]
        return bool(
            not shown
            or shown["snapshot"]
            or re.search("shop|west", str(s.status("north")["problems"]))
        )

    (mesh if control else chain)(s, "west", "east", "north")
    spread(s, "east")
    s.run("protect", "east:shop", "west", "--every", "24h")
    need(lambda: s.run("show", "east:shop")["protection"]["snapshot"], 60, "the first copy")
    has_moved, answer = s.attempt("move", "east:shop", "north", "--when", "complete")
    if not has_moved:
        return "west" in str(answer), f"the move was refused: {answer}"
    jobs_end(s, "east")
    until(
        lambda: any(
            it["kind"] == "copy" and it["ended"] for it in s.run("job", "ls", "north")["jobs"]
        ),
        30,
        1,
    )
    is_right = bool(until(is_honest, 25, 1))
    jobs = [(it["kind"], it["state"], it["error"]) for it in s.run("job", "ls", "north")["jobs"]]
    return (
        is_right,
        f"north is {s.status('north')['state']}, with {s.run('show', 'north:shop')['protection']}, and the jobs {jobs}",
    )


main(trial)
