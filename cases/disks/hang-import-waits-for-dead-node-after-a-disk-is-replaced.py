"""In a site of three storage nodes with one dead, imports and arriving copies go on after another gets a new disk and is refilled."""

import os
import shutil
import time

from storage_site import main
from verdict import need


def trial(s, control):  # In the control the second node restarts on its own disk.
    s.site("west", {"w": "catalog,link,storage"})
    s.site("east", {"e": "catalog,link", "s1": "storage", "s2": "storage", "s3": "storage"})
    s.run("site", "pair", "east", "west")
    s.load("east", "old", {"vm": os.urandom(1 << 20)})
    s.load("west", "sent", {"vm": os.urandom(1 << 20)})
    s.settle("east")

    s.stop("s3", "s2")
    if not control:
        shutil.rmtree(s.data("s2"))
        s.data("s2").mkdir()
    s.start("s2")

    def is_refilled():
        nodes = {node["name"]: node for node in s.status("east")["nodes"]}
        return nodes["s2"]["up"] and nodes["s2"]["stored_bytes"] == nodes["s1"]["stored_bytes"]

    need(is_refilled, 60, "s2 to hold all that s1 does")
    time.sleep(3)

    job = s.run("copy", "west:sent@one", "east", "--detach")["job"]
    image = s.home / "new.raw"
    image.write_bytes(os.urandom(1 << 20))
    imported, said = s.try_import("new", image, timeout=45)
    copied, _ = s.attempt("job", "wait", job, timeout=10)
    view = s.run("job", "show", job)
    return imported and copied, (
        f"import of 1 MiB: {'done' if imported else said}; copy: {view['state']}, {view['error']}"
    )


main(trial)
