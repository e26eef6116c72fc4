"""A node and a paired site that were off while a site replaced its voter and its link node follow it by themselves.

They know none of the new keys. In the control they stay on."""

import os

from sites_by_hand import Sites, main
from verdict import need, until


def trial(s: Sites, control: bool) -> tuple[bool, str]:
    s.site("east", {"e1": "catalog,link", "s1": "storage", "h1": "host"})
    s.site("west", {"w1": "catalog,link,storage"})
    s.run("site", "pair", "east", "west")
    s.load("east", "shop", {"a": os.urandom(1 << 20)})
    away = [] if control else ["h1", "w1"]
    s.stop(*away)
    for name in "n1", "n2", "n3":
        s.join("east", name, "catalog,link")
    s.nodes["e1"]["roles"] = "catalog"
    s.list_urls("east")
    for words in ["drain", "east", "e1", "--wait"], ["remove", "east", "e1", "--force"]:
        need(lambda: s.run("node", *words), 80, f"node {words[0]}")
    need(lambda: s.exit_status("e1") == 3, 30, "e1 to exit")
    for name in away:
        s.start(name)
    is_up = until(lambda: all(it["up"] for it in s.status("east")["nodes"]), 40)
    is_copied = until(lambda: s.run("copy", "east:shop@one", "west"), 60)
    return bool(is_up and is_copied), f"h1 is up: {bool(is_up)}; a copy ends: {bool(is_copied)}"


main(trial)
