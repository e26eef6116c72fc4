# Expected to fail: see the README's known issues.
"""A status hook has 10 s to answer. One that always takes 7 s must not make a `stop` fail, also after an
earlier `stop` has timed out. With --control it takes 1 s."""

import time

from cluster import cluster
from hooks import set_hooks
from two_sites import attempt, make
from verdict import CONTROL, SetUpFailed, conclude, need

SECONDS = 1 if CONTROL else 7


def check():
    with cluster("--nodes", 1, "--link-nodes", 1, "--hosts", 1) as c:
        make(c)
        on, obeys, slow, looks = (c.scratch / it for it in ("on", "obeys", "slow", "looks"))
        set_hooks(
            c,
            c.nodes("east", "host")[0],
            start=f"#!/bin/sh\ntouch {on}\n",
            stop=f"#!/bin/sh\n[ ! -e {obeys} ] || rm -f {on}\n",
            status=f"#!/bin/sh\n[ ! -e {slow} ] || {{ touch {looks}; sleep {SECONDS}; }}\n"
            f"[ -e {on} ] && echo on || echo off\n",
        )
        need(lambda: c.works("launch", "east:shop", "--disks-only"), 60, "the launch")
        if c.works("stop", "east:shop", "--timeout", "1s"):
            raise SetUpFailed("the first stop succeeded")
        slow.touch()
        obeys.touch()
        need(looks.exists, 20, "the agent to look at the guest")
        time.sleep(1)
        _, error = attempt(c, "stop", "east:shop")
        return not error, error or "the second stop worked"


conclude(check)
