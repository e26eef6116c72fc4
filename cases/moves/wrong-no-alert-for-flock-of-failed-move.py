"""While a moved flock runs on data that has not arrived, `/metrics` says so, also if its first launch had failed."""

import contextlib
import re
import ssl
import tomllib
import urllib.request

from failed_launch import move_and_launch
from sites_by_hand import main
from verdict import (
    SetUpFailed,
    until,
)


def raised(sites, name):
    """Whether either site has this series at 1, which is what packaging/alerts.yml looks for."""
    text = ""
    for site in tomllib.loads(sites.config.read_text())["sites"].values():
        trust = ssl.create_default_context(cafile=sites.home / site["ca"])
        opener = urllib.request.build_opener(
            urllib.request.ProxyHandler({}), urllib.request.HTTPSHandler(context=trust)
        )
        request = urllib.request.Request(
            site["urls"][0] + "/metrics", headers={"Authorization": f"Bearer {site['token']}"}
        )
        with contextlib.suppress(OSError):
            text += opener.open(request, timeout=20).read().decode()
    if "flockshift_status_healthy" not in text:
        raise SetUpFailed("no site gave metrics")
    return bool(re.search(rf"^flockshift_status_{name}\{{.*\}} 1$", text, re.M))


def trial(sites, control):
    move_and_launch(sites, "2mbit", fail_first=not control)
    shown = sites.run("show", "west:shop")
    if (shown["state"], shown["depends_on_source"]) != ("running", True):
        raise SetUpFailed(f"the flock is not running on arriving data: {shown}")
    depends = bool(until(lambda: raised(sites, "job_depends_on_source"), 5))
    sites.stop("e1")
    if not until(
        lambda: any("stalled" in problem for problem in sites.status("west")["problems"]), 30
    ):
        raise SetUpFailed("the transfer did not stall")
    stalled = bool(until(lambda: raised(sites, "job_stalled"), 10))
    return (
        depends and stalled,
        f"the flock depends on its source, which then goes down; job_depends_on_source {depends}, job_stalled {stalled}",
    )


main(trial)
