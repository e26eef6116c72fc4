"""A flock that was handed over gets a home, with all its writes, though its destination is restored to an earlier round.

In the control the destination is only restarted."""

import os

from held_hand_over import found, hand_over_to_paused_west
from move_in_rounds import arriving
from partitioned_sites import connect, get, put
from sites_by_hand import main
from verdict import need, until


def trial(s, control):
    found(s)
    disk = connect(s, "east:shop")
    disk.write(0, os.urandom(1 << 20))
    disk.close()
    s.run("link", "cap", "east", "west", "1mbit")
    job = s.run("move", "east:shop", "west", "--when", "complete", "--detach")["job"]
    first = need(lambda: arriving(s), 30, "the first round")
    s.run("site", "backup", "west", "backup.json")
    put(s, "east:shop", "after the first round")
    need(lambda: arriving(s) == first, 0, "a slow first round")
    need(lambda: (s.home / "asked").exists(), 60, "the shutdown")
    s.run("link", "cap", "east", "west", "off")
    hand_over_to_paused_west(s)

    s.stop("w1")
    if not control:
        s.restore("w1", s.home / "backup.json")
    s.start("w1")
    home, other = ("west", "east") if control else ("east", "west")
    if not until(lambda: s.run("launch", f"{home}:shop", "--disks-only"), 60, 1):
        return False, f"{home} does not launch it; the job: {s.run('job', 'show', job)['error']}"
    seen = get(s, f"{home}:shop"), s.attempt("launch", f"{other}:shop", "--disks-only")[0]
    saw = f"what {home} reads, and whether {other} launches it: {seen}"
    return seen == ("after the first round", False), saw


main(trial)
