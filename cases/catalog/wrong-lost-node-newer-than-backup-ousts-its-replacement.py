"""A machine that has joined in place of a lost node stays a member when the lost one is switched on again,
also if that was newer than a restored backup. The control runs `node remove --force` on the unlisted name first."""

import os

from sites_by_hand import Sites, main
from verdict import need, until


def trial(s: Sites, control: bool) -> tuple[bool, str]:
    s.site("east", {"e1": "catalog,link,storage", "e2": "storage"})
    s.run("site", "backup", "east", "backup")
    s.join("east", "n", "storage")
    s.settle("east")
    need(lambda: '"n"' in (s.home / "e1/node/catalog-spares.json").read_text(), 60, "news of n")
    s.stop("e1")
    s.restore("e1", s.home / "backup")
    s.stop("n")
    s.start("e1")
    token = need(lambda: s.token("east"), 60, "the restored catalog")

    s.describe("east", "new", "storage")
    join = ["node", "join", "--token", token, "--name", "n", *s.options("new")[2:]]
    if control or not s.attempt(*join)[0]:
        s.run("node", "remove", "east", "n", "--force")
        s.run(*join)
    s.start("new")
    s.settle("east")
    images = {"vm": os.urandom(1 << 20)}
    s.load("east", "f", images)

    s.start("n")
    until(lambda: s.exit_status("new") or s.exit_status("n"), 30)
    if s.exit_status("new") is None:
        return s.export("east:f@one") == images, "the replacement stays"
    return (
        False,
        f"the replacement exits with {s.exit_status('new')}, and the lost node with {s.exit_status('n')}",
    )


main(trial)
