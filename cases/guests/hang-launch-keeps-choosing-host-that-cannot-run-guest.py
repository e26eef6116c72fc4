"""A VM whose last host can no longer start it is launched on one that can."""

from client_tools import attempt
from cluster import cluster
from real_guests import load, vm
from verdict import CONTROL, conclude, need

UEFI = 'firmware_vars = "/usr/share/OVMF/OVMF_VARS_4M.fd"'


def check():
    with cluster("--nodes", 1, "--link-nodes", 1, "--hosts", 2, "--cache", "64MiB") as c:
        load(c, "east", "shop", vm(c.scratch, "db", memory="256MiB", more=UEFI))
        first = c.run("launch", "east:shop")["vms"][0]["host"]
        c.run("stop", "east:shop", "--force")
        if not CONTROL:
            settings = c.home / first / "node/node.toml"
            settings.write_text(settings.read_text().replace("OVMF_CODE_4M", "OVMF_CODE"))
        c.kill(next(host for host in c.nodes("east", "host") if host["name"] == first))
        c.dev("start", first)
        need(lambda: c.run("status", "east")["healthy"], 60, "the host")
        status, reply = attempt(c, "launch", "east:shop")
        if status:
            return False, reply["error"]
        now = reply["vms"][0]["host"]
        return (now == first) == CONTROL, f"it ran on {first}, and now runs on {now}"


conclude(check)
