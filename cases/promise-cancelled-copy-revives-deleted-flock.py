# Expected to fail: see the known issues in the README.
"""A copy that was cancelled does not bring back a flock that was then deleted at both sites."""

import os
import time

from partitioned_sites import ALL, main


def trial(sites, control):
    sites.site("east", {"e1": ALL})
    sites.site("west", {"w1": ALL, "l1": "link"})
    sites.run("site", "pair", "east", "west")
    sites.load("east", "shop", {"a": os.urandom(1 << 20)})
    sites.cut(["e1"], ["w1"], "other")  # So that the letters go to l1.
    sites.run("copy", "east:shop@one", "west")
    sites.run("snapshot", "east:shop@two")
    time.sleep(1)
    # l1 drops off the network as the offer reaches it, or in the control just before.
    sites.cut(["l1"], ["w1", "e1"] if control else ["w1"], "site")
    job = sites.run("copy", "east:shop@two", "west", "--detach")["job"]
    time.sleep(0.5)
    sites.cut(["e1"], ["l1"])
    print("cancel ->", sites.attempt("job", "cancel", job)[1]["state"])
    sites.run("rm", "west:shop", "--yes")
    sites.run("rm", "east:shop", "--yes")
    sites.heal("site")

    def look():
        return (
            [(f["name"], f["state"]) for f in sites.run("ls", "west")["flocks"]],
            [(j["state"], j["step"]) for j in sites.run("job", "ls", "west")["jobs"]],
        )

    time.sleep(12)
    print(look())
    sites.heal()
    sites.heal("other")
    time.sleep(15)
    print(look())
    return not look()[0], f"after the cancel and both deletions, west has the flocks {look()[0]}"


main(trial)
