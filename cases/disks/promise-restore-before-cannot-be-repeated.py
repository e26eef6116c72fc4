"""`restore --before` with a length of time gives the same answer when it is repeated under its request id."""

import time

from sites_by_hand import Sites, main


def trial(sites: Sites, control: bool) -> tuple[bool, str]:  # The control gives a date.
    sites.site("east", {"e1": "catalog,link,storage,host"})
    sites.load("east", "shop", {"vm": bytes(4096)})
    time.sleep(2)
    before = "2200-01-01" if control else "1s"
    command = ("restore", "east:shop", "--before", before, "--request-id", "once")
    first = sites.run(*command)
    time.sleep(1)
    second = sites.attempt(*command)[1]
    return first == second, f"the repeat gave {second}"


main(trial)
