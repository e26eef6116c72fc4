"""`site unpair` refuses at either site while a flock is arriving. With `--force` it names the flock, and pairing again completes it.

In the control the sites stay paired."""

import os

from partitioned_sites import put
from sites_by_hand import main
from verdict import until


def trial(s, control):
    s.found_pair()
    image = os.urandom(16 << 20)
    s.load("east", "shop", {"db": image})
    s.run("link", "cap", "east", "west", "100kbit")
    s.run("move", "east:shop", "west", "--disks-only")
    put(s, "west:shop", "new")
    for site, other in [] if control else [("east", "west"), ("west", "east")]:
        worked, said = s.attempt("site", "unpair", site, other)
        if worked or "shop is still arriving at site west" not in said:
            return False, f"at {site}, with no --force: {said}"
    for site, other in [] if control else [("east", "west"), ("west", "east")]:
        said = s.run("site", "unpair", site, other, "--force")
        (job,) = s.run("job", "ls", site)["jobs"]
        named = [it["flock"] for it in said["stranded"]]
        if named != ["default/shop"] or job["state"] != "unknown" or not job["ended"]:
            return False, f"at {site}, with --force: {said}; {job}"
        for _ in range(3):
            s.attempt("gc", site)
    s.run("site", "pair", "east", "west")
    s.run("link", "cap", "east", "west", "off")
    if not until(lambda: not s.run("show", "west:shop")["depends_on_source"], 60):
        return False, f"the rest never came: {s.run('job', 'ls', 'west')}"
    s.run("stop", "west:shop")
    is_whole = s.export("west:shop") == {"db": b"new".ljust(4096, b".") + image[4096:]}
    return is_whole, f"the flock has its image and its write: {is_whole}"


main(trial)
