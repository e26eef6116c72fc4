# Expected to fail: see the known issues in the README.
"""Retiring a site's only link node is refused, or else the site can still be reached and its snapshots read."""

import os

from sites_by_hand import main
from verdict import (
    until,
)


def trial(sites, control):
    # The site of docs/installing.md. The control has a second link node.
    rest = "catalog,storage,host"
    sites.site(
        "east",
        {"e1": "catalog,link,storage", "e2": rest + ",link" * control, "e3": rest, "e4": rest},
    )
    images = {"a": os.urandom(4 << 20)}
    sites.load("east", "shop", images)
    token = sites.token("east")
    for words in (["drain", "east", "e1", "--wait"], ["remove", "east", "e1"]):
        done, why = sites.attempt("node", *words)
        if not done:
            return sites.export("east:shop@one") == images, f"refused: {why}"
    until(lambda: sites.exit_status("e1") is not None, 30)
    print("e1 exited with", sites.exit_status("e1"))
    if sites.attempt("status", "east")[0]:
        return sites.export("east:shop@one") == images, "the site still answers"

    # Everything that the manual offers: start it again, join it again, give another node the role.
    sites.start("e1")
    until(lambda: sites.exit_status("e1") is not None, 10)
    print("e1, started again, exited with", sites.exit_status("e1"))
    sites.nodes["e2"]["roles"] += ",link"
    for name in ("e1", "e2"):
        done, why = sites.attempt("node", "join", "--token", token, *sites.options(name))
        print("node join", name, "->", why)
        if done:
            sites.stop(name)
            sites.start(name)
    sites.list_urls("east")
    if until(lambda: sites.export("east:shop@one") == images, 10):
        return True, "the site was brought back"
    return (
        False,
        "`node remove` took the only link node: no command, export, backup or `node join` reaches the site any more",
    )


main(trial)
