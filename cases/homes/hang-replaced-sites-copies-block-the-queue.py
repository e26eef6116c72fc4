"""After `site pair --replace`, the lost site's unfinished copies end, so the new site's copies run."""

import os
import re
import time

from sites_by_hand import main

ALL = "catalog,link,storage,host"


def trial(sites, control):
    sites.found_pair()
    sites.run("job", "limits", "west", "--copies", "1")  # With the default, it takes 32 copies.
    sites.load("east", "big", {"a": os.urandom(32 << 20)})
    sites.run("link", "cap", "east", "west", "8mbit")
    if not control:
        sites.run("copy", "east:big", "west", "--detach")
        time.sleep(2)
    # East is lost, and founded anew on another machine.
    sites.stop("e1")
    sites.nodes["e1"].update(site="lost")
    sites.config.write_text(
        re.sub(r"\[sites.east\][^\[]*\[[^\]]*\][^\[]*", "", sites.config.read_text())
    )
    sites.site("east", {"n1": ALL})
    sites.run("site", "pair", "east", "west", "--replace")
    sites.run("link", "cap", "east", "west", "off")
    sites.load("east", "fresh", {"a": os.urandom(1 << 20)})
    if sites.attempt("copy", "east:fresh", "west", timeout=45)[0]:
        return True, "the new site's copy arrived"
    jobs = sites.run("job", "ls", "west")["jobs"]
    print(
        "status:",
        [
            (site, sites.status(site)["state"], sites.status(site)["damaged"])
            for site in ("east", "west")
        ],
    )
    print("job cancel:", sites.attempt("job", "cancel", jobs[0]["job"]))
    return (
        False,
        f"after 45 s west has {[(job['flock'], job['state'], job['error'] or job['step']) for job in jobs]}",
    )


main(trial)
