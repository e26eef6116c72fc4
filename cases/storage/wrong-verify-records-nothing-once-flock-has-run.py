"""A snapshot that `verify` has found damaged is listed, and `copy` refuses it, also if its flock has run since it was taken.

A cut link keeps the mending of another flock busy, as a large site would. In the control the flock has never run."""

import time

from client_tools import SMALL
from cluster import cluster
from lose_chunks import lose
from two_sites import attempt, get, make
from verdict import CONTROL, conclude, need


def check():
    with cluster(*SMALL) as c:

        def spoil_and_verify(flock):
            lose(c, "east", images[flock][1 << 19 :][:64])
            error = attempt(c, "verify", f"east:{flock}@base")[1]
            need(lambda: "no good copy" in str(error), 0, "`verify` to fail")

        images = {it: make(c, it, mib=1)["a"]["d"].read_bytes() for it in ("other", "shop")}
        if not CONTROL:  # This gives its disk a boot profile.
            c.run("launch", "east:shop", "--disks-only")
            get(c, "east:shop")
            c.run("stop", "east:shop")
        time.sleep(2)  # For the third copies.
        c.dev("link", "cut")
        spoil_and_verify("other")
        time.sleep(1)
        spoil_and_verify("shop")
        damaged = c.run("status", "east")["damaged"]
        c.dev("link", "heal")
        copy, refusal = attempt(c, "copy", "east:shop@base", "west", "--detach")
        is_right = "default/shop@base" in damaged and not copy
        return is_right, f"after `verify` failed, damaged: {damaged}; copy: {refusal or 'accepted'}"


conclude(check)
