"""A node whose folder `site recover --data` made again is shut out once it is removed.

After a power cut e3 has lost its folder. The command waits for the other voters, so all three are started, the new key is admitted, and the site
goes on. In the control e3 keeps its folder."""

import shutil

from sites_by_hand import Sites, main
from verdict import need, until

VOTERS = ["e1", "e2", "e3"]


def trial(s: Sites, control: bool) -> tuple[bool, str]:
    s.site("east", dict.fromkeys(VOTERS, "catalog,link,storage"))
    need(lambda: s.voters("e1") == VOTERS, 60, "three voters")
    s.stop(*VOTERS)
    s.clear_memory(*VOTERS)
    if not control:
        shutil.rmtree(s.home / "e3/node")
        s.attempt("site", "recover", "--dir", s.home / "e3/node", "--data", s.home / "e3/data")
    for name in VOTERS:
        s.start(name)
    if not control:
        s.admit_as_logged("e1", "e3")
    token = need(lambda: s.token("east"), 60, "the catalog")
    is_healthy = until(lambda: s.status("east")["healthy"], 20)
    joined = s.attempt("node", "join", "--token", token, *s.options("e3"))[1]

    s.run("node", "remove", "east", "e3", "--force")
    has_ended = until(lambda: s.exit_status("e3") is not None, 30)
    saw = f"healthy: {is_healthy}; a repeated join says {joined}"
    return bool(has_ended), f"{saw}; once removed, its exit status is {s.exit_status('e3')}"


main(trial)
