"""A restored destination ends a copy that its source has since ended and collected.

In the control the source keeps the snapshot, so all of it arrives. Either way the copy ends as it did at its source."""

from revived_copy import restore_cancelled_copy
from sites_by_hand import main
from verdict import until


def trial(sites, control):
    sites.found_pair()
    copy = restore_cancelled_copy(sites, is_collected=not control)
    until(lambda: copy()["ended"], 90)
    if control:
        sites.run("verify", "west:shop@one")
    return copy()["state"] == "cancelled", f"the copy is {copy()}"


main(trial)
