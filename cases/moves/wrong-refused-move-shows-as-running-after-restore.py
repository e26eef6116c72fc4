"""A move whose hand-over had just been refused at a backup does not show as running for ever after the restore.

In the control the backup is taken once the source has started the flock again."""

import signal
import time

from held_hand_over import begin_move, found_source, hand_over_to_paused_west, launch_shop
from partitioned_sites import ALL, jobs_end
from sites_by_hand import main
from verdict import need, until


def trial(s, control):
    def view():
        return next(it for it in s.run("job", "ls", "west")["jobs"] if it["job"] == job)

    found_source(s)
    s.site("west", {"w1": ALL})
    s.run("site", "pair", "east", "west")
    launch_shop(s)
    job = begin_move(s, "--when", "complete")
    s.run("node", "maintenance", "west", "w1", "on")
    hand_over_to_paused_west(s)
    time.sleep(1)
    s.stop("e1")  # Stands in for guests that are slow to start again.
    s.signal("w1", signal.SIGCONT)
    need(lambda: "back" in view()["step"], 20, "the refusal")
    if not control:
        s.run("site", "backup", "west", "backup.json")
    s.start("e1")
    jobs_end(s, "east")
    need(lambda: view()["state"] == "failed", 20, "the end of the move")
    if control:
        s.run("site", "backup", "west", "backup.json")
    s.restart_restored("w1", s.home / "backup.json")
    if until(lambda: view()["state"] == "failed", 30):
        return True, "the move has failed"
    for word in "cancel", "wait":
        print(f"job {word}:", s.attempt("job", word, job, timeout=10))
    return False, f"at west the move is {view()['state']}: {view()['step']}"


main(trial)
