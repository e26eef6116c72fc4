"""Narrower rules for a project say how many snapshots they would delete at each site, and need --yes.

They then reach every flock, though the link node is killed during the command. In the control it is not."""

import threading
import time

from cluster import cluster
from two_sites import attempt, make, snapshots
from verdict import CONTROL, conclude, need

FLOCKS = [f"f{number}" for number in range(6)]


def check():
    with cluster("--nodes", 1, "--hosts", 1, "--link-nodes", 1, "--rtt", "10ms") as c:

        def held(site: str) -> set[str]:
            names = (name for flock in FLOCKS for name in snapshots(c, f"{site}:{flock}"))
            return {name for name in names if name.startswith("auto-")}

        def rules() -> set[int]:
            return {c.run("show", f"east:{it}")["protection"]["keep"]["last"] for it in FLOCKS}

        project = "project", "set", "east", "default"
        for flock in FLOCKS:
            make(c, flock, 1)
        c.run(*project, "--protect", "west", "--every", "1s", "--keep-last", 500)
        need(lambda: all(len(snapshots(c, f"west:{it}")) > 4 for it in FLOCKS), 90, "some copies")
        c.run(*project, "--every", "1h")
        before = held("east"), held("west")
        narrow = *project, "--keep-last", 2
        _, said = attempt(c, *narrow)
        if not all(f"of project default at {site}" in (said or "") for site in ("east", "west")):
            return False, f"fewer snapshots, without --yes: {said}"
        c.dev("link", "cut")
        _, said = attempt(c, *narrow)
        c.dev("link", "heal")
        if "at west, which does not answer" not in (said or ""):
            return False, f"behind a cut link: {said}"
        if rules() != {500} or not (before[0] <= held("east") and before[1] <= held("west")):
            return False, f"a refused change left the rules {rules()}, or deleted snapshots"

        node = c.nodes("east", "link")[0]
        command = threading.Thread(target=attempt, args=(c, *narrow, "--yes"))
        command.start()
        if not CONTROL:
            time.sleep(0.03)
            c.kill(node)
            c.dev("start", node["name"])
        command.join()
        need(lambda: c.works("ls", "east"), 60, "the site")

        def chosen() -> int:
            return c.run("project", "ls", "east")["projects"][0]["settings"]["protection"]["keep"][
                "last"
            ]

        if chosen() != 2:
            c.run(*narrow, "--yes")
        need(lambda: rules() == {2}, 60, "the rule to reach every flock")
        few = 3 * len(FLOCKS)
        need(lambda: max(len(held("east")), len(held("west"))) <= few, 90, "the pruning")
        return True, "history went only with --yes"


conclude(check)
