"""VMs that `stop --force` has ended stay off when a later `move` fails, also if the site was too full to fold their writes."""

import os

from partitioned_sites import ALL, connect
from sites_by_hand import main
from verdict import need

MIB = 1 << 20


def trial(sites, control):  # In the control there is no move.
    def states():
        return [vm.get("state") for vm in sites.run("show", "east:shop")["vms"]]

    def fill(size):
        name = f"filler{os.urandom(3).hex()}"
        (sites.home / "filler.raw").write_bytes(os.urandom(size))
        disks = 'disks = [{ name = "d", image = "filler.raw" }]'
        (sites.home / "filler.toml").write_text(f'name = "{name}"\n[[vm]]\nname = "a"\n{disks}\n')
        return sites.attempt("import", "filler.toml", "east")[0]

    sites.found("east", "e1", ALL, more=["--capacity", "64MiB"])
    sites.settle("east")
    sites.site("west", {"w1": ALL})
    sites.run("site", "pair", "east", "west")
    sites.load("east", "shop", {"a": os.urandom(16 * MIB)})
    sites.run("launch", "east:shop", "--disks-only")
    for size in (8 * MIB, MIB):
        while fill(size):
            pass
    disk = connect(sites, "east:shop")
    for at in range(8):
        disk.write(at * MIB, os.urandom(MIB))
    disk.flush()
    disk.close()

    _, error = sites.attempt("stop", "east:shop", "--force")
    need(lambda: "full" in str(error) and "serving" not in states(), 0, "a stop that cannot fold")
    if not control:
        need(lambda: not sites.attempt("move", "east:shop", "west", "--force")[0], 0, "a failure")
    return "serving" not in states(), f"the VM that was stopped by force is now {states()}"


main(trial)
