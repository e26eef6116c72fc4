"""A node that was off during `site init --backup` comes back by `node admit`, with `node join` if need be, as the runbook says,
also if it was removed and joined again after the backup. The control does that before the backup."""

import shutil

from sites_by_hand import Sites, main
from verdict import need, until


def trial(s: Sites, control: bool) -> tuple[bool, str]:
    def is_back() -> bool:
        return bool(until(lambda: s.status("east")["healthy"], 25, 1))

    s.site("east", {"e1": "catalog,link,storage", "h": "host"})
    s.run("site", "backup", "east", "older")
    s.run("node", "remove", "east", "h")
    need(lambda: s.exit_status("h"), 60, "h to leave")
    s.rejoin("h")
    s.start("h")
    s.settle("east")
    s.run("site", "backup", "east", "newer")

    s.stop("e1", "h")
    shutil.rmtree(s.home / "e1")
    backup = ["--backup", "newer" if control else "older", *s.lose_config()]
    s.run("site", "init", "east", *s.options("e1"), *backup, "--write-config", s.config)
    s.start("e1")
    need(lambda: not s.status("east")["healthy"], 60, "the site to miss h")
    s.start("h")
    s.admit_as_logged("h", "e1")
    if is_back():
        return True, "h came back with no join"
    s.stop("h")
    said = s.attempt("node", "join", "--token", s.token("east"), *s.options("h"))[1]
    s.start("h")
    return is_back(), f"h did not come back by itself, and its join says {said}"


main(trial)
