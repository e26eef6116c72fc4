"""While a site has a lock, a token alone makes no node. The step that the refusal names does, and members can repeat their join.

The control has no lock, and its join must work at once."""

import os

from sites_by_hand import Sites, main


def trial(s: Sites, control: bool) -> tuple[bool, str]:
    def join(name: str) -> tuple[bool, object]:
        return s.attempt("node", "join", "--token", s.token("east"), *s.options(name))

    s.site("east", {"e1": "catalog,link,storage", "h1": "host"})
    s.load("east", "f", {"vm": os.urandom(4096)})
    if not control:
        s.run("lock", "east:f@one", "--until", "30d")
    s.describe("east", "new", "catalog,link")
    has_joined, said = join("new")
    if has_joined or control:
        return has_joined == control, f"the join says {said}"
    if not (again := join("h1"))[0]:
        return False, f"a member's join says {again[1]}"
    s.run("node", "remove", "east", "h1")
    s.stop("h1")
    if join("h1")[0]:
        return False, "a token alone gave a removed node's name to a new key"

    s.rejoin("new")
    s.start("new")
    names = [node["name"] for node in s.settle("east")["nodes"]]
    return names == ["e1", "new"], f"the site has {names}, after {said}"


main(trial)
