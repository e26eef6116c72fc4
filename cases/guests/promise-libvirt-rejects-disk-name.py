"""A disk whose name has letters outside ASCII starts under the packaged libvirt hooks, or is refused when it is made."""

from cluster import cluster
from own_libvirt import Libvirt
from real_guests import kill_qemus, load, vm
from verdict import (
    CONTROL,
    conclude,
    need,
)

NAME = "donnees" if CONTROL else "données"


def check():
    with cluster("--nodes", 3, "--hosts", 1) as c:
        try:
            load(c, "east", "f", vm(c.scratch, "a", disks=f'{{ name = "{NAME}", size = "8MiB" }}'))
        except RuntimeError as error:
            return not CONTROL, f"the import was refused: {error}"
        host = Libvirt(c, c.nodes("east", "host")[0], "f", ["a"])
        try:
            try:
                c.run("launch", "east:f", "--disks-only")
            except RuntimeError as error:
                return False, f"with a disk named {NAME}: {error}"
            need(lambda: "FLOCK-READY" in host.console("a"), 90, "the guest")
            return True, f"the guest booted with a disk named {NAME}"
        finally:
            kill_qemus(c)
            host.close()


conclude(check)
