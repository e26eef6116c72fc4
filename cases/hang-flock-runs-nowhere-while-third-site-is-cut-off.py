# Expected to fail: see the README's known issues.
"""A source gets its flock back from a restored destination once the third site has answered that it has not moved on.

East's link to north is cut during a move, so the operator cancels it and moves the flock to west instead.
In the control the first move is cancelled just before the same cut."""

from held_hand_over import begin_move, found, hand_over_to_paused_west, runs
from partitioned_sites import jobs_end, main
from verdict import need, until


def trial(s, control):
    found(s)
    s.run("site", "backup", "west", "backup.json")
    s.run("job", "limits", "north", "--copies", "0")  # Stands in for a long first round.
    first = s.run("move", "east:shop", "north", "--detach", "--when", "complete")["job"]
    need(lambda: s.run("job", "ls", "north")["jobs"], 20, "the offer")
    if control:
        s.run("job", "cancel", first)
        jobs_end(s, "north")
    s.cut(["e1"], ["n1"])
    s.run("job", "cancel", first)
    job = begin_move(s, "--when", "complete")
    hand_over_to_paused_west(s)
    s.restart_restored("w1", s.home / "backup.json")
    if until(lambda: runs(s, "east"), 60):
        return True, "east runs the flock again"
    stuck = next(it for it in s.run("job", "ls", "east")["jobs"] if it["job"] == job)
    return False, f"the flock ran nowhere for 60 s: {stuck['state']}, {stuck['error']}"


main(trial)
