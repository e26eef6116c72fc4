"""A guest that `stop --force` ends is killed, at the latest once its agent has file descriptors again."""

import resource
import time

from real_guests import kill_qemus, qemus, tiny
from sites_by_hand import main
from verdict import (
    SetUpFailed,
    until,
)


def trial(sites, control):
    guest = tiny().resolve()
    sites.site("east", {"e1": "catalog,link,storage", "h1": "host"})
    (sites.home / "shop.toml").write_text(f"""name = "shop"
[[vm]]
name = "vm"
memory = "128MiB"
kernel = "{guest}/vmlinuz"
initrd = "{guest}/initrd.img"
cmdline = "console=ttyS0 quiet no_timer_check"
disks = [{{ name = "root", image = "{guest}/root.raw" }}]
""")
    sites.run("import", sites.home / "shop.toml", "east")
    try:
        sites.run("launch", "east:shop")
        time.sleep(10)
        if len(first := qemus(sites)) != 1:
            raise SetUpFailed(f"QEMUs after the launch: {first}")
        agent = sites.nodes["h1"]["process"].pid
        limits = resource.prlimit(agent, resource.RLIMIT_NOFILE)
        if not control:
            resource.prlimit(agent, resource.RLIMIT_NOFILE, (3, limits[1]))
        stopped, reply = sites.attempt("stop", "east:shop", "--force", timeout=60)
        time.sleep(2)
        resource.prlimit(agent, resource.RLIMIT_NOFILE, limits)
        if not stopped:
            return True, f"the stop was refused: {reply}"
        until(lambda: not qemus(sites), 20)
        sites.run("launch", "east:shop")
        until(lambda: first[0] not in qemus(sites), 20)
        left = qemus(sites)
        state = "is still there" if first[0] in left else "is gone"
        return (
            first[0] not in left,
            f"`stop --force` succeeded; after the next launch the old QEMU {state}, and the VM has {len(left)}",
        )
    finally:
        sites.stop("h1")
        kill_qemus(sites)


main(trial)
