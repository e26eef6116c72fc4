"""A source's link node that reaches no storage is passed over and named. So is the last one named, which stays. Needs root."""

import time

from arriving_reads import are_reads_prompt, arriving_disk
from partitioned_sites import main
from site_reports import becomes_ok, comes_to_name, seen
from verdict import until


def trial(s, control):  # In the control nothing is cut.
    # The destination's link node asks the first by name, which is e1.
    s.site("east", {"e2": "catalog,link", "e1": "link", "es": "storage"}, apart=True)
    s.site("west", {"w1": "catalog,link,storage,host"})
    disk, image = arriving_disk(s)
    if control:
        return are_reads_prompt(disk, image, stall_s=15)

    s.cut(["e1"], ["es"])
    time.sleep(10)
    are_prompt, saw = are_reads_prompt(disk, image, stall_s=15)
    if not (are_prompt and comes_to_name(s, "east", "^e1: cannot reach storage")):
        return False, f"{saw}; {seen(s, 'east')}"
    s.run("link", "cap", "east", "west", "1gbit")
    (job,) = (it["job"] for it in s.run("job", "ls", "east")["jobs"] if it["kind"] == "move")
    if not (waited := s.attempt("job", "wait", job))[0]:
        return waited

    s.stop("e2")
    if not until(lambda: "e1: cannot reach storage" in seen(s, "east"), 60, 1):
        return False, f"with e1 alone, `status` says {s.attempt('status', 'east')[1]!s:.400}"
    s.heal()
    s.start("e2")
    s.settle("east")
    return becomes_ok(s, "east"), f"{saw}; {seen(s, 'east')}"


main(trial)
