"""A `promote` job is not `done` while the old home writes on, however many pairings lie between. Needs root.

The old home is cut off for a while. In the control it is two pairings away, and not three."""

from chained_sites import asks_for_pairing, chain, promotion, spread
from partitioned_sites import main, put
from verdict import until


def trial(s, control):
    names = ["east", "west", "north", "south"][: 3 if control else 4]
    chain(s, *names)
    spread(s, *names)
    s.cut(["east1"], ["west1"])
    s.run("promote", f"{names[-1]}:shop", "--force")
    if until(lambda: promotion(s, names[-1])["ended"], 20, 1):
        put(s, "east:shop", "later")
        return False, f"the job is {promotion(s, names[-1])['state']}, and east confirms writes"
    cause = promotion(s, names[-1])["error"]
    s.heal()
    if not asks_for_pairing(s, names[-1], "east"):
        return False, f"the job does not say what it waits for: {cause}"
    s.run("site", "pair", names[-1], "east")
    is_done = until(lambda: promotion(s, names[-1])["state"] == "done", 60)
    state = s.run("show", "east:shop")["state"]
    return bool(is_done) and state == "copy", f"it said: {cause}; done: {is_done}; east: {state}"


main(trial)
