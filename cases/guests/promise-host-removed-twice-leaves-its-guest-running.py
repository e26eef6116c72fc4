"""A host that was removed, joined again and removed again without being started ends its old guest when it is."""

import shutil
import time

from real_guests import kill_qemus, qemus, vm
from sites_by_hand import main
from verdict import need, until


def trial(sites, control):
    def remove():
        need(lambda: sites.attempt("node", "remove", "east", "h1", "--force")[0], 30, "a removal")

    sites.site("east", {"e1": "catalog,link,storage", "h1": "host"})
    (sites.home / "f.toml").write_text('name = "f"\n' + vm(sites.home, "a"))
    sites.run("import", sites.home / "f.toml", "east")
    try:
        sites.run("launch", "east:f")
        sites.stop("h1")
        remove()
        if not control:
            shutil.rmtree(sites.home / "h1/node")
            sites.rejoin("h1")
            remove()
        time.sleep(10)  # Until then, a removed node may still read the catalog.
        sites.start("h1")
        need(lambda: sites.exit_status("h1") is not None, 60, "the host's exit")
        has_ended = bool(until(lambda: not qemus(sites, b"virtio-blk"), 5))
        return has_ended, f"the host has exited; its guest has ended: {has_ended}"
    finally:
        sites.stop(*sites.nodes)
        kill_qemus(sites)


main(trial)
