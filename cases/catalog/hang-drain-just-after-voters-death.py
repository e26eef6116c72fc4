"""A drained voter keeps its seat while the voters that would remain have no live majority, so the catalog goes on."""

import time

from sites_by_hand import main
from verdict import SetUpFailed, until

ALL = "catalog,link,storage,host"


def trial(sites, control):
    sites.site("east", {"e1": "catalog,link,storage", "e2": "catalog", "e3": "catalog"})
    if not until(lambda: len(sites.voters("e1")) == 3, 30):
        raise SetUpFailed("there are not three voters")
    sites.stop("e3")
    time.sleep(3 if control else 0)
    print("drain:", sites.attempt("node", "drain", "east", "e2"))
    time.sleep(5)
    worked, reply = sites.attempt(
        "credential", "create", "east", "probe", "--role", "read-only", timeout=45
    )
    print(*[line for line in sites.log("e1").splitlines() if "SetVoters" in line][-1:])
    return (
        worked,
        "the catalog works"
        if worked
        else f"with one of three voters dead and two running, the catalog has stopped: {reply}",
    )


main(trial)
