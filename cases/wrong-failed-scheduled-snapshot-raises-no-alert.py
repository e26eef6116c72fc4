# Expected to fail: see the known issues in the README.
"""A schedule's snapshot job that failed is listed by `job ls`, and counted in the metric behind FlockshiftJobFailed."""

import os
import re
import ssl
import tomllib
import urllib.request

from sites_by_hand import main
from verdict import (
    SetUpFailed,
    until,
)


def metrics(s, site):
    entry = tomllib.loads(s.config.read_text())["sites"][site]
    context = ssl.create_default_context(cafile=s.home / entry["ca"])
    opener = urllib.request.build_opener(
        urllib.request.ProxyHandler({}), urllib.request.HTTPSHandler(context=context)
    )
    request = urllib.request.Request(
        entry["urls"][0] + "/metrics", headers={"Authorization": f"Bearer {entry['token']}"}
    )
    return opener.open(request, timeout=30).read().decode()


def trial(s, control):
    s.site("east", {"e1": "catalog,link,storage,host"})
    s.site("west", {"w1": "catalog,link,storage,host"})
    s.run("site", "pair", "east", "west")
    s.load("east", "shop", {"db": os.urandom(1 << 20)})
    s.run("launch", "east:shop", "--disks-only")
    # The schedule's snapshot fails, or in the control its copy.
    s.run("project", "set", "east", "default", *(("--jobs", 0) if control else ("--snapshots", 1)))
    s.run("protect", "east:shop", "west", "--every", "24h")
    if not (error := until(lambda: s.run("show", "east:shop")["protection"]["error"], 30)):
        raise SetUpFailed("nothing failed")
    job = re.search(r"east-auto\w+", error)[0]
    state = s.run("job", "show", job)["state"]
    listed = [it["job"] for it in s.run("job", "ls", "east", "--state", "failed")["jobs"]]
    failed = int(re.search(r"^flockshift_status_jobs_failed (\d+)", metrics(s, "east"), re.M)[1])
    return (
        job in listed and failed > 0,
        f"job {job} is {state}; `job ls --state failed` lists {listed}; jobs_failed is {failed}",
    )


main(trial)
