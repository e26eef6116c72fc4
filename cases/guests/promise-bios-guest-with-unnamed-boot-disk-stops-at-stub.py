# Expected to fail: With no `boot = true`, a BIOS guest stops at a data disk that has an unknown boot stub.
"""A BIOS guest boots from its second disk if the code on its first has nothing to start, and hands back to the BIOS."""

from bios_disks import image, printing
from cluster import cluster
from real_guests import console
from verdict import CONTROL, conclude, until

NEXT_DEVICE = b"\xcd\x18"
FLOCK = """name = "f"
[[vm]]
name = "a"
memory = "64MiB"
disks = [{ name = "data", image = "data.raw" }, { name = "root", image = "root.raw" }]
"""


def check():
    with cluster("--nodes", 3, "--hosts", 1, "--cache", "64MiB") as c:
        stub = image(printing(b"NO SYSTEM") + NEXT_DEVICE)
        (c.scratch / "data.raw").write_bytes(bytes(len(stub)) if CONTROL else stub)
        (c.scratch / "root.raw").write_bytes(image(printing(b"BOOTED")))
        (c.scratch / "f.toml").write_text(FLOCK)
        c.run("import", c.scratch / "f.toml", "east")
        c.run("launch", "east:f")
        log = console(c, "east:f", "a")
        return until(lambda: "BOOTED" in log(), 30), f"the guest printed {log()[-40:]!r}"


conclude(check)
