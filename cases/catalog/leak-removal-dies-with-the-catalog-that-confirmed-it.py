"""A node whose removal was confirmed stays removed after a restore, also if the catalog stops at once.

In the control it stops ten seconds later."""

import time

from sites_by_hand import Sites, main
from verdict import need, until


def trial(s: Sites, control: bool) -> tuple[bool, str]:
    s.site("east", {"head": "catalog,link", "s1": "storage", "h": "host"})
    s.run("site", "backup", "east", "backup")
    s.stop("h")
    time.sleep(5)
    s.run("node", "remove", "east", "h", "--force")
    time.sleep(10 if control else 1)
    s.stop("head")
    s.restore("head", s.home / "backup")
    s.start("head")
    need(lambda: s.status("east"), 60, "the restored site")

    s.start("h")
    is_shut_out = until(lambda: s.exit_status("h") == 3, 20)
    seen = [it for it in s.status("east")["nodes"] if it["name"] == "h"]
    return bool(is_shut_out), f"the removed node's exit status is {s.exit_status('h')}: {seen}"


main(trial)
