"""`verify` and `gc` say that a chunk may be on a given-up node that has it, and do not call it missing.

Needs cc. In the control the node is removed, and they must call it missing."""

import os

from given_up import give_up_last_copy
from sites_by_hand import main
from verdict import need


def trial(s, control):
    stores, image = [f"s{n}" for n in range(1, 5)], os.urandom(2 << 20)
    s.site("east", {"head": "catalog,link", **dict.fromkeys(stores, "storage")})
    s.load("east", "f", {"vm": image})
    need(lambda: s.run("verify", "east:f")["copies_min"] == 3, 30, "three copies")
    keeper = give_up_last_copy(s, stores, image[1000:1100])
    if control:
        s.run("node", "remove", "east", keeper, "--force")
        need(lambda: s.status("east")["damaged"], 60, "the survey")
    verify, gc = str(s.attempt("verify", "east:f@one")[1]), str(s.run("gc", "east")["warnings"])
    named = [f"may be on {keeper}" in said for said in (verify, gc)]
    denied = ["no good copy;" in verify, "found on no node" in gc]
    is_right = "vm/root" in verify and (named, denied) == ([not control] * 2, [control] * 2)
    return is_right, f"verify: {verify}; gc: {gc}"


main(trial)
