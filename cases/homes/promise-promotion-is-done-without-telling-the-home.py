"""A `promote` job is not `done` while the flock's old home has not been told and goes on writing.

Three sites, all up: east is paired with west and with north. The control pairs west with north too.
"""

from chained_sites import asks_for_pairing
from nbd import NbdError
from partitioned_sites import ALL, main, put
from verdict import until


def trial(s, control):
    for site in ("east", "west", "north"):
        s.site(site, {f"{site}1": ALL})
    s.run("site", "pair", "east", "west")
    s.run("site", "pair", "east", "north")
    if control:
        s.run("site", "pair", "west", "north")
    s.load("west", "shop", {"db": b"a" * (1 << 20)})
    s.run("launch", "west:shop", "--disks-only")
    s.run("copy", "west:shop@one", "east")
    s.run("copy", "east:shop@one", "north")
    print("north knows the home as", s.run("show", "north:shop")["home"])
    s.run("promote", "north:shop", "--force")
    s.run("launch", "north:shop", "--disks-only")

    def promotion():
        return next(j for j in s.run("job", "ls", "north")["jobs"] if j["kind"] == "promote")

    if not control and until(lambda: asks_for_pairing(s, "north", "west"), 30):
        s.run("site", "pair", "north", "west")
    if not until(lambda: promotion()["state"] == "done", 30):
        return False, f"the job waits: {promotion()['error']}"
    writers = []
    for site in ("west", "north"):
        if s.run("show", f"{site}:shop")["state"] == "running":
            try:
                put(s, f"{site}:shop", site)
                writers.append(site)
            except (OSError, NbdError):
                pass
    return writers == ["north"], f"once the promote job was done, {writers} confirm writes"


main(trial)
