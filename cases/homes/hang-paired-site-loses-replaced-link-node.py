"""A paired site follows the replacement of the other's link node by itself, so copies go on without pairing again."""

import os
import time

from sites_by_hand import main
from verdict import (
    SetUpFailed,
    until,
)


def trial(sites, control):
    sites.site("east", {"e1": "catalog,link,storage"})
    sites.site(
        "west", {"w1": "catalog,link,storage", "w2": "catalog,storage", "w3": "catalog,storage"}
    )
    sites.run("site", "pair", "east", "west")
    images = {"a": os.urandom(2 << 20)}
    sites.load("east", "shop", images)
    sites.run("copy", "east:shop@one", "west")
    time.sleep(8)  # Past the quick first tries that follow a pairing.

    # West replaces its link node as docs/nodes.md says: join the new one, then drain and remove the old.
    sites.join("west", "w4", "catalog,link,storage")
    sites.list_urls("west")
    sites.settle("west")
    if control:
        time.sleep(65)
    for words in (["drain", "west", "w1", "--wait"], ["remove", "west", "w1"]):
        if not until(lambda: sites.run("node", *words), 80):
            raise SetUpFailed(f"node {words[0]} failed")
    if until(lambda: sites.exit_status("w1"), 30) != 3:
        raise SetUpFailed("w1 did not exit")

    sites.run("snapshot", "east:shop@two")
    job = sites.run("copy", "east:shop@two", "west", "--detach")["job"]
    if until(lambda: sites.run("job", "show", job)["state"] == "done", 125, 2):
        return sites.export("west:shop@two") == images, "the copy went through"
    shown, healthy = (
        sites.run("job", "show", job),
        [sites.status(site)["healthy"] for site in ("east", "west")],
    )
    sites.run("site", "pair", "east", "west")
    print(
        "after pairing again:", until(lambda: sites.run("job", "show", job)["state"] == "done", 20)
    )
    return (
        False,
        f"both sites healthy {healthy}, but the copy stays {shown['state']}: {shown['error']}",
    )


main(trial)
