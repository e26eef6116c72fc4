"""A move that is still open ends, and its flock has a home, though its destination is restored to before the hand-over.

The source has heard that the flock was taken, and its data is still crossing. In the control the backup is from after the hand-over."""

import os

from held_hand_over import begin_move, found_source, runs
from partitioned_sites import ALL
from sites_by_hand import main
from verdict import need, until


def trial(s, control):
    found_source(s)
    s.site("west", {"w1": ALL})
    s.run("site", "pair", "east", "west")
    images = {"a": os.urandom(48 << 20)}
    s.load("east", "shop", images)
    s.run("launch", "east:shop", "--disks-only")
    s.run("link", "cap", "east", "west", "16mbit")
    job = begin_move(s)
    if not control:
        s.run("site", "backup", "west", "backup.json")
    (s.home / "off").touch()
    need(lambda: runs(s, "west"), 30, "the launch")
    need(lambda: s.run("job", "show", job)["downtime_s"], 30, "east to hear of it")
    if control:
        s.run("site", "backup", "west", "backup.json")
    need(lambda: not s.run("job", "show", job)["ended"], 0, "an open move")

    s.stop("w1")
    s.restore("w1", s.home / "backup.json")
    s.start("w1")
    need(lambda: s.run("link", "cap", "east", "west", "off"), 30, "west")
    home, other = ("west", "east") if control else ("east", "west")
    if until(lambda: s.run("job", "show", job)["ended"], 45) and until(
        lambda: s.run("show", f"{home}:shop")["state"] == "stopped", 30
    ):
        is_only_home = not s.attempt("launch", f"{other}:shop", "--disks-only")[0]
        saw = f"the move is {s.run('job', 'show', job)['state']}, and {home} has the flock"
        return is_only_home and until(lambda: s.export(f"{home}:shop"), 30) == images, saw
    for site in "east", "west":
        print(
            site,
            s.status(site)["state"],
            [
                [it[k] for k in ("kind", "state", "step", "error")]
                for it in s.run("job", "ls", site)["jobs"]
            ],
        )
        print("launch:", s.attempt("launch", f"{site}:shop", "--disks-only", timeout=10)[1])
    return False, "the move never ends, and the flock runs nowhere"


main(trial)
