"""A source gets its flock back from a destination that was restored before it took it, once the third site has answered.

In the control the third site stays up."""

import time

from held_hand_over import begin_move, found, hand_over_to_paused_west
from partitioned_sites import get, jobs_end
from sites_by_hand import main


def trial(s, control):
    found(s)
    s.run("site", "backup", "west", "backup.json")
    begin_move(s, "--when", "complete")
    hand_over_to_paused_west(s)
    if not control:
        s.stop("n1")
    s.restart_restored("w1", s.home / "backup.json")
    if not control:
        time.sleep(10)
        if s.run("show", "east:shop")["home"] == "east":
            return False, "east took the flock back, though north may have it"
        s.start("n1")
    jobs_end(s, "east", 90)
    state = s.run("show", "east:shop")["state"]
    return state == "running" and get(s, "east:shop").startswith("old"), f"at east it is {state}"


main(trial)
