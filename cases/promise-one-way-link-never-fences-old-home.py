"""An old home that keeps talking to the promoted site about a copy is fenced, though that site cannot call it back.

In the control the link comes back in both directions."""

import os

from partitioned_sites import ALL, main, put
from verdict import need, until


def trial(s, control):
    def view():
        return s.run("show", "east:shop")

    def copies(site):
        return [
            j for j in s.run("job", "ls", site)["jobs"] if j["kind"] == "copy" and not j["ended"]
        ]

    s.site("east", {"e1": ALL})
    s.site("west", {"w1": ALL})
    s.run("site", "pair", "east", "west")
    s.load("east", "shop", {"db": os.urandom(1 << 20)})
    s.run("launch", "east:shop", "--disks-only")
    s.run("protect", "east:shop", "west", "--every", "3s")
    need(lambda: view()["protection"]["snapshot"], 60, "the first copy")
    # West can no longer call east, so the next copy cannot fetch its data.
    s.drop([f"meta skgid {s.group('w1')} ip daddr {s.ip('e1')}"])
    put(s, "east:shop", "new")
    need(lambda: any(j["state"] == "stalled" for j in copies("west")), 60, "a stalled copy")
    s.run("promote", "west:shop", "--force")
    s.run("launch", "west:shop", "--disks-only")
    if control:
        s.heal()
    if until(lambda: view()["home"] == "west", 45, 0.5):
        return True, "east is fenced"
    put(s, "east:shop", "east")
    put(s, "west:shop", "west")
    return False, f"both sites take writes; east's copy says: {copies('east')[0]['error']}"


main(trial)
