"""A drain moves idle guests of 2 GiB, with no fault at all.

In the control they have 128 MiB."""

from idle_guests import await_halts, launch
from real_guests import killing_qemus
from sites_by_hand import main


def trial(s, control):
    s.site("east", {"e": "catalog,link,storage", "h1": "host"})
    launch(s, "128MiB" if control else "2GiB")
    s.join("east", "h2", "host")
    s.settle("east")
    await_halts(s)
    is_drained, said = s.attempt("node", "drain", "east", "h1", "--wait")
    return is_drained, f"the drain: {said}"


main(killing_qemus(trial))
