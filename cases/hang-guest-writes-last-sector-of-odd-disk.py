# Expected to fail: see the known issues in the README.
"""A guest can write every sector that it sees of a disk whose length is no multiple of 512, or the
disk is clearly refused at import or launch; the guest is never left stalled for good."""

import os
import subprocess
import time
from pathlib import Path

from cluster import cluster
from verdict import (
    CONTROL,
    report,
)

SIZE = 1_000_448 if CONTROL else 1_000_000


def main() -> tuple[int, str]:
    guest = Path(
        subprocess.run(
            ["scripts/tiny-guest.sh"], check=True, capture_output=True, text=True
        ).stdout.strip()
    )
    with cluster("--nodes", 3, "--hosts", 1) as site:
        image, file = site.scratch / "data.raw", site.scratch / "flock.toml"
        image.write_bytes(os.urandom(SIZE))
        # With flock=disks the guest writes the last sector of its data disk, as a GPT tool would.
        file.write_text(f'''name = "odd"
[[vm]]
name = "vm"
memory = "128MiB"
kernel = "{guest}/vmlinuz"
initrd = "{guest}/initrd.img"
cmdline = "console=ttyS0 quiet no_timer_check flock=disks"
disks = [{{ name = "root", image = "{guest}/root.raw" }}, {{ name = "data", image = "{image}" }}]
''')
        try:
            site.run("import", file, "east", "--snapshot", "first")
            site.run("launch", "east:odd")
        except RuntimeError as error:
            return (0 if "sector" in str(error) or "512" in str(error) else 2), f"refused: {error}"
        try:
            began, stalled = time.time(), []
            while time.time() - began < 140:
                time.sleep(1)
                vm = site.run("show", "east:odd")["vms"][0]
                console = Path(vm["console"]).read_text(errors="replace")
                if "FLOCK-DISK data" in console:
                    return 0, f"the guest wrote the last sector of its disk of {SIZE} bytes"
                if vm["state"] == "stalled":
                    stalled.append(time.time())
                if (
                    stalled
                    and stalled[-1] - stalled[0] > 30
                    and site.run("status", "east")["healthy"]
                ):
                    stopped = site.works("stop", "east:odd", "--timeout", "10s")
                    return 1, (
                        f"the guest wrote the last sector of a disk of {SIZE} bytes and has been stalled for 30 s "
                        f"on a healthy site, with error={vm['error']}; a clean stop {'worked' if stopped else 'failed'}"
                    )
            return 2, "the guest never got as far as the write"
        finally:
            site.works("stop", "east:odd", "--force")


report(main)
