"""A live move takes idle guests of 2 GiB, in no longer a pause than a drain allows.

In the control they have 128 MiB."""

from idle_guests import await_halts, launch
from real_guests import killing_qemus
from sites_by_hand import main


def trial(s, control):
    s.found_pair()
    launch(s, "128MiB" if control else "2GiB")
    await_halts(s)
    has_moved, said = s.attempt("move", "east:f", "west", "--live", "--max-pause", "6s")
    return has_moved, f"it paused for {said['pause_ms']} ms" if has_moved else said


main(killing_qemus(trial))
