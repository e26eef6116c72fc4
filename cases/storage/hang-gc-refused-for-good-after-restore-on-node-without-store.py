"""If a node with no store restores a catalog, and nobody remembers that an earlier restore's clock was ahead, the remedy in collection.md brings `gc` back.

In the control that clock was right."""

import os
from unittest.mock import patch

from sites_by_hand import main
from stepped_clock import Clock


def trial(s, control):
    def restore(backup, env=()):
        s.stop("c1", "s1")
        for file in "c1/node/restored.json", "c1/node/catalog-mark", "s1/node/restored.json":
            (s.home / file).unlink(missing_ok=True)
        with patch.dict(os.environ, env):
            s.restore("c1", backup)
        s.start("c1"), s.start("s1")
        s.settle("east")

    clock, kept = Clock(s.home), {"a": os.urandom(1 << 20)}
    clock.set(0 if control else 300 * 86400)
    s.site("east", {"c1": "catalog,link", "s1": "storage"})
    s.load("east", "kept", kept)
    s.run("site", "backup", "east", "first.json")
    restore("first.json", clock.env)
    s.load("east", "lost", {"a": os.urandom(1 << 20)})
    s.run("gc", "east")
    restore("first.json")
    first = s.attempt("gc", "east")
    if not first[0]:
        s.run("site", "backup", "east", "second.json")
        restore("second.json")
    cycles = [s.attempt("gc", "east") for _ in range(3)]
    freed = sum(said["bytes_freed"] for worked, said in [first, *cycles] if worked)
    return freed >= 1 << 20 and s.export("east:kept@one") == kept, f"gc: {cycles[0][1]}"


main(trial)
