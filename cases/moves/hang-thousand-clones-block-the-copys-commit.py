# Takes 3 minutes.
"""A copy ends, however many clones were launched from it while it arrived, unless such a launch is refused."""

import time
from concurrent.futures import ThreadPoolExecutor

from api_calls import Api
from cluster import cluster, noise
from two_sites import attempt, snapshots
from verdict import CONTROL, SetUpFailed, conclude, wait_for

VMS, CLONES = 60, 500 if CONTROL else 1000
VM = """[[vm]]
name = "web-server-{n}"
kernel = "vmlinuz"
initrd = "initrd"
files = ["vm.xml"]
cmdline = "root=UUID=0b8b8fb7-2c3e-4d0b-9f5e-6f1d2a3c4b5d ro console=tty0 console=ttyS0,115200 earlyprintk=ttyS0,115200 consoleblank=0 net.ifnames=0"
nics = [{{ mac = "52:54:00:12:00:{n:02x}", network = "public" }}]
disks = [{{ name = "root", image = "root.raw" }}]
"""


def scenario():
    with cluster("--nodes", 3, "--hosts", 2, "--link", "100mbit", "--cache", "128MiB") as c:
        for name, mib in ("root.raw", 16), ("vmlinuz", 1), ("initrd", 1):
            noise(c.scratch / name, mib)
        (c.scratch / "vm.xml").write_text("<domain/>")
        (c.scratch / "shop.toml").write_text(
            'name = "shop"\n' + "".join(VM.format(n=n) for n in range(VMS))
        )
        c.run("import", c.scratch / "shop.toml", "east", "--snapshot", "base")
        c.run("link", "cap", "east", "west", "100kbit")  # Stands in for a large flock.
        job = c.run("copy", "east:shop@base", "west", "--detach")["job"]
        wait_for("the offer", lambda: c.run("job", "show", job)["offered"])
        api = Api(c.home, "west")

        def launch(n):
            # One VM of each is started, to spare the machine. The records are as large with all.
            request = {
                "as": f"c{n}",
                "snapshot": "base",
                "disks_only": True,
                "vms": ["web-server-0"],
            }
            return (
                api.call("POST", "/v1/flocks/shop/launch", request, node=n % 3, timeout=120)[0]
                == 200
            )

        with ThreadPoolExecutor(6) as pool:
            launched = sum(pool.map(launch, range(CLONES)))
        if launched < 100 or c.run("job", "show", job)["state"] == "done":
            raise SetUpFailed(f"{launched} clones were launched before the copy ended")
        c.run("link", "cap", "east", "west", "off")
        wait_for("all data", lambda: c.run("job", "show", job)["bytes_remaining"] == 0, 60, 0.5)
        deadline, error = time.time() + 40, None
        while (view := c.run("job", "show", job))["state"] != "done" and time.time() < deadline:
            error = view["error"] or error
            time.sleep(0.5)
        if view["state"] == "done":
            return snapshots(c, "west:shop") == ["base"], f"the copy ended under {launched} clones"
        _, refusal = attempt(c, "job", "cancel", job)
        return False, (
            f"under {launched} clones the copy has not ended 40 s after its last byte: {error!r}; west lists "
            f"{snapshots(c, 'west:shop')}, and `job cancel` {'is refused' if refusal else 'works'}"
        )


conclude(scenario)
