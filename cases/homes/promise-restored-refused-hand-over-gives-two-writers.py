"""A restore revives no flock that has moved away, also if the backup shows an earlier hand-over that was refused.

In the control the backup is taken just after the refusal."""

import signal

from held_hand_over import begin_move, found, hand_over_to_paused_west, stays_at_north
from sites_by_hand import main
from verdict import need


def trial(s, control):
    found(s)
    job = begin_move(s)
    s.run("node", "maintenance", "west", "w1", "on")
    hand_over_to_paused_west(s)
    s.run("site", "backup", "east", "backup.json")
    s.signal("w1", signal.SIGCONT)
    need(lambda: s.run("job", "show", job)["state"] == "failed", 60, "the refusal")
    s.run("node", "maintenance", "west", "w1", "off")
    if control:
        s.run("site", "backup", "east", "backup.json")
    s.run("job", "wait", s.run("move", "east:shop", "north")["job"])
    s.restart_restored("e1", s.home / "backup.json")
    return stays_at_north(s, "east")


main(trial)
