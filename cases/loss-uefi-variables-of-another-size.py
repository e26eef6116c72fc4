"""A UEFI variable that a guest has set is there at its next boot. A store that does not fit the
host's firmware is either made to work, or refused at `import` or `launch`."""

import re
from pathlib import Path

from cluster import cluster
from real_guests import console, kernel_module, load, vm
from verdict import (
    CONTROL,
    conclude,
    need,
)

SCRIPT = """
mount -t sysfs sys /sys; insmod /efivarfs.ko; mount -t efivarfs none /sys/firmware/efi/efivars
cd /sys/firmware/efi/efivars
echo "HAS $(ls | grep -c ^Probe)."
printf '\\007\\000\\000\\000a-value' > /value
dd if=/value of=Probe-12345678-1234-1234-1234-123456789abc 2> /dev/null && echo SET
echo ALL-DONE
"""


def check():
    with cluster("--nodes", 3, "--hosts", 1, "--rtt", "20ms", "--cache", "64MiB") as c:
        fitting = Path("/usr/share/OVMF/OVMF_VARS_4M.fd").read_bytes()
        stores = {
            # The store of the older 2 MB build, which long-lived VMs still have.
            "older": Path("/usr/share/OVMF/OVMF_VARS.fd").read_bytes(),
            # The right store, as it is read from a logical volume of one 4 MiB extent.
            "padded": fitting.ljust(4 << 20, b"\0"),
        }
        files = {"efivarfs.ko": kernel_module(c.scratch, "efivarfs")}
        faults = []
        for name, store in stores.items():
            path = c.scratch / f"{name}.fd"
            path.write_bytes(fitting if CONTROL else store)
            entry = vm(
                c.scratch,
                "a",
                script=SCRIPT,
                files=files,
                memory="256MiB",
                more=f'firmware_vars = "{path}"',
            )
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
