"""A UEFI variable that a guest has set is there at its next boot. A store that does not fit the
host's firmware is either made to work, or refused at `import` or `launch`."""

import re
from pathlib import Path

from cluster import cluster
from real_guests import console, load
from uefi_guests import SET_ONE, uefi_vm
from verdict import (
    CONTROL,
    conclude,
    need,
)


def check():
    with cluster("--nodes", 3, "--hosts", 1, "--rtt", "20ms", "--cache", "64MiB") as c:
        fitting = Path("/usr/share/OVMF/OVMF_VARS_4M.fd").read_bytes()
        stores = {
            # The store of the older 2 MB build, which long-lived VMs still have.
            "older": Path("/usr/share/OVMF/OVMF_VARS.fd").read_bytes(),
            # The right store, as it is read from a logical volume of one 4 MiB extent.
            "padded": fitting.ljust(4 << 20, b"\0"),
        }
        faults = []
        for name, store in stores.items():
            path = c.scratch / f"{name}.fd"
            path.write_bytes(fitting if CONTROL else store)
            entry = uefi_vm(c.scratch, SET_ONE, path)
            try:
                load(c, "east", name, entry)
                c.run("launch", f"east:{name}")
            except RuntimeError as error:
                if CONTROL or not re.search("firmware|variables", str(error)):
                    raise
                continue
            said = console(c, f"east:{name}", "a")
            need(lambda: "ALL-DONE" in said(), 60, "the first boot")
            if "SET" not in said():
                raise RuntimeError("the guest could set no variable")
            c.run("stop", f"east:{name}")
            c.run("launch", f"east:{name}")
            said = console(c, f"east:{name}", "a")
            need(
                lambda: "FLOCK-READY boot 2" in said() and "ALL-DONE" in said(),
                60,
                "the second boot",
            )
            if "HAS 1." not in said():
                faults.append(f"{name} ({len(store)} bytes)")
            c.run("stop", f"east:{name}")
        if faults:
            return (
                False,
                f"import and launch succeeded, but a variable that the guest set was gone at the next boot: {', '.join(faults)}",
            )
        return True, "each store kept the guest's variable or was refused"


conclude(check)
