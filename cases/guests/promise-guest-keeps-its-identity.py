"""A guest reads the same SMBIOS UUID throughout. Its generation id outlasts restarts and moves, and is new
after an update, a restore, a clone and a promotion."""

import re
from pathlib import Path

from cluster import cluster
from real_guests import console, load, qemus, shown, vm
from verdict import conclude, need

UUID = "4c4c4544-0042-3510-8052-b4c04f385931"
SCRIPT = "mount -t sysfs sys /sys; while sleep 0.2; do echo UUID $(cat /sys/class/dmi/id/product_uuid) .; done"


def check():
    with cluster("--nodes", 3, "--hosts", 1, "--rtt", "2ms") as c:
        generations, faults = [], []

        def look(step: str, flock: str, is_new: bool) -> None:
            said = console(c, flock, "web")
            uuid = need(lambda: re.search(r"UUID (\S*) ?\.", said()), 120, "the guest's word")[1]
            (pid,) = qemus(c, shown(c, flock, "web")["console"].encode())
            (given,) = re.findall(
                r"vmgenid,guid=([-\w]+)", Path(f"/proc/{pid}/cmdline").read_text()
            )
            if uuid != UUID or (given in generations if is_new else given != generations[-1]):
                faults.append(f"after {step}: UUID {uuid}, generation {given} after {generations}")
            generations.append(given)

        def boot(step: str, flock: str, is_new: bool) -> None:
            c.run("launch", flock)
            look(step, flock, is_new)
            c.run("stop", flock, "--force")

        first = vm(c.scratch, "web", script=SCRIPT, more=f'uuid = "{UUID}"')
        load(c, "east", "shop", first, flags=("--snapshot", "first"))
        boot("import", "east:shop", True)
        load(c, "east", "shop", vm(c.scratch, "web", script=SCRIPT), flags=("--update",))
        boot("update", "east:shop", True)
        c.run("restore", "east:shop@first")
        boot("restore", "east:shop", True)
        # The move finds a snapshot that has the same bytes, and the generation before.
        c.run("snapshot", "east:shop@second")
        c.run("restore", "east:shop@second", "--vm", "web")
        c.run("job", "wait", c.run("move", "east:shop", "west")["job"])
        look("restore and move", "west:shop", True)
        c.run(
            "job", "wait", c.run("move", "west:shop", "east", "--live", "--max-pause", "30s")["job"]
        )
        look("live move", "east:shop", False)
        c.run("stop", "east:shop", "--force")
        boot("restart", "east:shop", False)
        c.run("snapshot", "east:shop@last")
        c.run("copy", "east:shop@last", "west")
        c.run("launch", "west:shop@last", "--as", "twin")
        look("clone", "west:twin", True)
        c.run("promote", "west:shop@last", "--force")
        boot("promotion", "west:shop", True)
        c.run("export", "west:shop@last", c.scratch / "out")
        if UUID not in (c.scratch / "out" / "flock.toml").read_text():
            faults.append("the export lacks the UUID")
        return not faults, "; ".join(faults) or f"right in {len(generations)} steps"


conclude(check)
