"""After `site recover --lost`, and once the lost nodes are removed, `status` calls what only they had damaged, with no `gc`.

In the control `gc` is run."""

import os

from sites_by_hand import Sites, main
from verdict import need, until

LOST = ["s2", "s3", "s4"]


def trial(s: Sites, control: bool) -> tuple[bool, str]:
    s.site("east", {"e1": "catalog,link,storage", **dict.fromkeys(["s1", *LOST], "storage")})
    need(lambda: len(s.voters("e1")) == 5, 60, "five voters")
    s.load("east", "shop", {"vm": os.urandom(16 << 20)})
    s.settle("east")
    s.stop(*LOST)
    s.recover("e1", LOST)
    for name in LOST:
        need(lambda: s.status("east"), 60, "the catalog")
        s.attempt("node", "remove", "east", name, "--force")
    need(lambda: len(s.status("east")["nodes"]) == 2, 10, "the removals")
    need(lambda: not s.attempt("verify", "east:shop@one")[0], 0, "a loss")
    if control:
        s.attempt("gc", "east")
    is_named = until(lambda: s.status("east")["damaged"], 40, 1)
    return bool(is_named), f"problems: {s.status('east')['problems']}"


main(trial)
