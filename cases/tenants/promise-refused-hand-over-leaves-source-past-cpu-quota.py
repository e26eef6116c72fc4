"""A project gets over its quota only by a lowered quota, saved writes, or pruning that was held back.

Its quota at east is one CPU. While its flock is being handed over to a paused west, it imports another. West
then refuses the flock, since its host is in maintenance. With --control the import comes after that."""

import signal

from held_hand_over import begin_move, found_source, hand_over_to_paused_west, launch_shop
from partitioned_sites import ALL, jobs_end
from sites_by_hand import main
from verdict import Refused


def trial(s, control):
    def import_another():
        try:
            s.load("east", "mail", {"a": b"new".ljust(1 << 20, b".")})
        except Refused as refusal:
            print(refusal)

    found_source(s)
    s.site("west", {"w1": ALL})
    s.run("site", "pair", "east", "west")
    s.run("project", "set", "east", "default", "--cpus", 1)
    launch_shop(s)
    begin_move(s)
    s.run("node", "maintenance", "west", "w1", "on")
    hand_over_to_paused_west(s)
    if not control:
        import_another()
    s.signal("w1", signal.SIGCONT)
    jobs_end(s, "east")
    if control:
        import_another()
    (project,) = s.run("project", "ls", "east")["projects"]
    used = project["usage"]["cpus"]
    return used <= 1, f"the project has {used} CPUs at east, with a quota of 1"


main(trial)
