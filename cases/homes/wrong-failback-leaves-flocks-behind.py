"""A failback returns every flock that was taken from the site, also one that an evacuation had once brought there.

It names the flock that it is not meant to take. In the control both flocks begin at east."""

import os

from failed_over import FAILOVER, copied, run_plan
from sites_by_hand import Sites, main
from verdict import need

FAILBACK = ("site", "failback", "west", "east")


def trial(sites: Sites, control: bool) -> tuple[bool, str]:
    def homes() -> dict[str, str]:
        return {it: sites.run("show", f"west:{it}")["home"] for it in ("came", "born", "own")}

    sites.found_pair()
    sites.load("east" if control else "west", "came", {"vm": os.urandom(1 << 20)})
    if not control:
        sites.run("site", "evacuate", "west", "east")
    sites.run("copy", "east:came", "west")
    copied(sites, "born")
    sites.load("west", "own", {"vm": os.urandom(1 << 20)})
    for take in (*FAILOVER, "--even-if-up"), ("site", "evacuate", "east", "west"):
        sites.run(*take)
        need(lambda: sites.run(*FAILBACK, "--dry-run"), 60, "the failback to be ready", 0.5)
        report = run_plan(sites, *FAILBACK)
        named = [it["flock"] for it in report["plan"].get("left_out", [])]
        saw = f"after `{take[1]}` the failback is {report['state']}, and names {named}: {homes()}"
        if homes() != {"came": "east", "born": "east", "own": "west"}:
            return False, saw
    return control or named == ["own"], saw


main(trial)
