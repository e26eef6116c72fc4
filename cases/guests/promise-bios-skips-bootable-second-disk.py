"""A BIOS guest boots from its first bootable disk, also after `disk rm` and `disk add` have replaced its root disk."""

from bios_disks import image, printing
from cluster import cluster
from real_guests import console, shown
from verdict import CONTROL, conclude, need, until


def check():
    with cluster("--nodes", 3, "--hosts", 1, "--rtt", "20ms", "--cache", "64MiB") as c:
        root, file = c.scratch / "root.raw", c.scratch / "f.toml"
        root.write_bytes(image(printing(b"BOOTED")))
        data = "" if CONTROL else ', { name = "data", size = "8MiB" }'
        file.write_text(
            f'name = "f"\n[[vm]]\nname = "a"\nmemory = "64MiB"\ndisks = [{{ name = "root", image = "root.raw" }}{data}]\n'
        )
        c.run("import", file, "east")
        c.run("launch", "east:f")
        need(lambda: "BOOTED" in console(c, "east:f", "a")(), 60, "the first boot")
        c.run("stop", "east:f", "--force")
        c.run("disk", "rm", "east:f", "a", "root", "--yes")
        c.run("disk", "add", "east:f", "a", "root", "--image", root)
        c.run("launch", "east:f")
        log = console(c, "east:f", "a")
        has_booted, a = until(lambda: "BOOTED" in log(), 30), shown(c, "east:f", "a")
        disks = [disk["name"] for disk in a["disks"]]
        return (
            has_booted,
            f"with the disks {disks} it has {'' if has_booted else 'not '}booted; `show` says {a['state']}, error {a['error']}",
        )


conclude(check)
