"""Repeating `network grant` or `network set` changes only what is given, and an empty value takes a limit away.
In the control the grant is repeated with its prefix."""

from cluster import cluster
from verdict import CONTROL, conclude

PREFIX, RANGE = "52:54:00:0a", "192.0.2.16/28"


def check() -> tuple[bool, str]:
    with cluster("--nodes", 1, "--link-nodes", 1, "--hosts", 1) as c:

        def after(verb: str, *words: str) -> tuple[str, list[str]]:
            c.run("network", verb, "east", "public", *words)
            (network,) = c.run("network", "ls", "east")["networks"]
            return network["projects"].get("acme"), network.get("addresses", {}).get("acme", [])

        after("set", "--bridge", "br0")
        after("grant", "acme", "--mac-prefix", PREFIX)
        steps = [
            (["grant", "acme", *["--mac-prefix", PREFIX] * CONTROL], (PREFIX, [])),
            (["grant", "acme", "--addresses", RANGE], (PREFIX, [RANGE])),
            (["set", "--bridge", "br1"], (PREFIX, [RANGE])),
            (["grant", "acme", "--mac-prefix", ""], ("", [RANGE])),
            (["grant", "acme", "--addresses", ""], ("", [])),
        ]
        for words, wanted in steps:
            if (found := after(*words)) != wanted:
                return False, f"after {words} the grant is {found}"
        return True, "each command changed only what it gave"


conclude(check)
