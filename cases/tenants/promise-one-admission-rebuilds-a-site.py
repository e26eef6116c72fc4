"""One `node admit` lets a new machine rebuild its site. The other nodes, one that was off, and the partner then follow it.

The refusal before that leaves the nodes unfenced. In the control every node is off during the rebuild: they then keep the machine out
until one of them admits it."""

import os
import re
import shutil

from partitioned_sites import ALL
from sites_by_hand import Sites, main
from verdict import need, until

OTHERS = ["s1", "s2", "h"]


def trial(s: Sites, control: bool) -> tuple[bool, str]:
    def up() -> list[str]:
        return [it["name"] for it in s.status("east")["nodes"] if it["up"]]

    s.site("east", {"e1": "catalog,link", "s1": "storage", "s2": "storage", "h": "host"})
    s.site("west", {"w1": ALL})
    s.run("site", "pair", "east", "west")
    s.load("east", "shop", images := {"a": os.urandom(1 << 20)})
    s.run("site", "backup", "east", "backup")
    s.stop("e1", *(OTHERS if control else ["h"]))
    shutil.rmtree(s.home / "e1")
    own = s.home / "new/admin.toml"
    words = ["site", "init", "east", *s.options("e1"), "--backup", "backup", "--force"]
    words += ["--write-config", own]
    if control:
        s.run(*words, "--lost", *OTHERS)
    else:
        is_done, said = s.attempt(*words)
        step = re.search(r"`flockshift (node admit .+?)` on node (\S+),", str(said))
        if is_done or not step or (s.home / "s1/node/restored.json").exists():
            return False, f"with no admission: {said}"
        s.run(*step[1].split(), "--dir", s.home / step[2] / "node")
        s.run(*words)
    old = s.config.read_text()
    s.config.write_text(own.read_text() + old[old.index("[sites.west]") :])
    for name in ["e1", *(OTHERS if control else ["h"])]:
        s.start(name)
    need(up, 60, "the rebuilt catalog")
    if control:
        if until(lambda: set(up()) & set(OTHERS), 15, 1):
            return False, f"with no admission these are up: {up()}"
        s.admit_as_logged("s1", "e1")
    if not until(lambda: set(up()) >= set(OTHERS), 90, 1):
        return False, f"only these are up: {up()}"
    has_come = until(lambda: s.run("copy", "east:shop@one", "west"), 120, 1)
    return bool(has_come) and s.export("west:shop@one") == images, f"west took a copy: {has_come}"


main(trial)
