# Expected to fail: Under the packaged hooks, a libvirt guest that reads a salvaged hole stays paused until it is filled.
"""Under the packaged QEMU hook, a guest that reads a salvaged hole gets an I/O error and runs on.
In the control it reads nothing of that disk."""

from cluster import cluster, noise
from own_libvirt import Libvirt
from real_guests import kill_qemus, load, shown, vm
from verdict import CONTROL, conclude, need, until

SCRIPT = f"""button=$(grep -A5 'Power Button' /proc/bus/input/devices | grep -o 'event[0-9]*')
echo WAITING; dd if=/dev/input/$button of=/dev/null bs=24 count=1; echo READING
dd if=/dev/{"zero" if CONTROL else "vdb"} of=/dev/null bs=4096 skip=16000 count=1; echo PAST"""


def check() -> tuple[bool, str]:
    with cluster("--nodes", 1, "--link-nodes", 1, "--hosts", 1, "--cache", "64MiB") as c:
        data = f'{{ name = "data", image = "{noise(c.scratch / "data.raw", 64)}" }}'
        load(c, "west", "seed", vm(c.scratch, "a", script=SCRIPT))
        entry = vm(c.scratch, "a", script=SCRIPT, disks=data)
        load(c, "east", "shop", entry, flags=("--snapshot", "base"))
        virt = Libvirt(c, c.nodes("west", "host")[0], "f", ["a"])
        xml = virt.home / "default/f/a.xml"
        xml.write_text(xml.read_text().replace("rdinit=", "flock=deaf rdinit="))

        def is_reading() -> bool:
            virt.virsh("shutdown", "default:f:a")
            return "READING" in virt.console("a")

        try:
            c.run("link", "cap", "east", "west", "500kbit")
            job = c.run("copy", "east:shop@base", "west", "--detach")["job"]
            need(lambda: c.run("job", "show", job)["offered"], 200, "the offer")
            c.run("launch", "west:shop@base", "--as", "f", "--disks-only")
            need(lambda: "WAITING" in virt.console("a"), 400, "the guest to boot")
            c.dev("link", "cut")
            c.run("salvage", "west:f")
            need(is_reading, 200, "the read", 1)
            is_past = until(lambda: "PAST" in virt.console("a"), 30)
            state = shown(c, "west:f", "a")["state"]
            return bool(
                is_past
            ), f"the guest {'got' if is_past else 'is not'} past it, and is {state}"
        finally:
            kill_qemus(c)
            virt.close()


conclude(check)
