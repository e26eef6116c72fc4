"""A restored destination ends a copy that its source has since ended and collected, also if the source has given up a dead node.

Needs cc. In the control no node dies."""

from given_up import give_up
from revived_copy import restore_cancelled_copy
from sites_by_hand import main
from verdict import until


def trial(s, control):
    s.site("east", {"e": "catalog,link", **{f"s{n}": "storage" for n in range(1, 5)}})
    s.site("west", {"w1": "catalog,link,storage"})
    s.run("site", "pair", "east", "west")
    if not control:
        give_up(s, "s4", "s1")  # Before there is any data, so it never had a chunk.
    copy = restore_cancelled_copy(s, is_collected=True)
    until(lambda: copy()["ended"], 90, 1)
    last = copy()
    return last[
        "state"
    ] == "cancelled", f"the copy is {last['state']}: {last['step']}; {last['error']}"


main(trial)
