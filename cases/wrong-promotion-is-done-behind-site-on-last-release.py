"""A promotion's job is not `done` while the old home, which only a site on 0.6.0 leads to, confirms writes."""

from chained_sites import chain, promotion, spread
from cluster import binary, old_release
from partitioned_sites import put
from sites_by_hand import main
from verdict import until


def trial(s, control):  # In the control the hub is upgraded too.
    chain(s, "east", "hub", "west")
    spread(s, "east", "hub", "west")
    s.program = binary()
    for site in ["east", "west", *["hub"] * control]:
        s.stop(f"{site}1")
        s.start(f"{site}1")
        s.settle(site)
    s.run("promote", "west:shop", "--force")
    until(lambda: promotion(s, "west")["ended"], 20)
    state = promotion(s, "west")["state"]
    if state != "done" or until(lambda: s.run("show", "east:shop")["home"] == "west", 10):
        return True, f"the job is {state}"
    put(s, "east:shop", "still here")
    return False, "the job is done, and east has confirmed a write since"


main(trial, old_release("06ac382"))
