"""UEFI variables in a container are decoded, or refused by that container's name.

In the control every file is raw."""

import gzip
import os

from cluster import cluster
from two_sites import attempt
from verdict import CONTROL, conclude, shell


def check():
    with cluster("--nodes", 3, "--hosts", 1) as c:
        raw, variables = c.scratch / "vars.fd", os.urandom(540672)
        raw.write_bytes(variables)
        for name in "vars.qcow2", "misnamed.fd":
            shell("qemu-img", "convert", "-f", "raw", "-O", "qcow2", raw, c.scratch / name)
        (c.scratch / "vars.fd.gz").write_bytes(gzip.compress(variables))

        def load(flock, name):
            file = c.scratch / "f.toml"
            file.write_text(
                f'name = "{flock}"\n[[vm]]\nname = "vm"\nfirmware_vars = "{name}"\n'
                'disks = [{ name = "root", size = "1MiB" }]\n'
            )
            return attempt(c, "import", file, "east")[1]

        for n, name in enumerate(["vars.fd"] + ["vars.qcow2", "vars.fd.gz"] * (not CONTROL)):
            if error := load(f"f{n}", name):
                return False, error
            c.run("export", f"east:f{n}", c.scratch / f"out{n}")
            if (c.scratch / f"out{n}/vm/firmware-vars.raw").read_bytes() != variables:
                return False, f"{name} was stored as other bytes than its variables"
        if CONTROL:
            return True, "raw variables came back"
        error = load("misnamed", "misnamed.fd")
        return "end its name with .qcow2" in str(error), f"of a misnamed file it said {error}"


conclude(check)
