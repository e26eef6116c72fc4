"""A move to hosts whose UEFI code does not fit a VM's variables is refused while the guest runs on,
or else the guest boots there with its variables."""

from client_tools import attempt
from cluster import cluster
from real_guests import console, load, shown
from uefi_guests import SET_ONE, uefi_vm
from verdict import CONTROL, conclude, need, until


def check():
    with cluster("--nodes", 3, "--hosts", 1, "--rtt", "20ms", "--cache", "64MiB") as c:
        host = c.nodes("west", "host")[0]
        settings = c.home / host["name"] / "node/node.toml"
        if not CONTROL:
            # The older, 2 MB build of the same firmware, which some distributions ship.
            settings.write_text(settings.read_text().replace("OVMF_CODE_4M.fd", "OVMF_CODE.fd"))
        c.kill(host)
        c.dev("start", host["name"])
        load(c, "east", "f", uefi_vm(c.scratch, SET_ONE, "/usr/share/OVMF/OVMF_VARS_4M.fd"))
        c.run("launch", "east:f")
        east = console(c, "east:f", "a")
        need(lambda: "SET" in east() and "FLOCK-READY" in east(), 60, "the guest")
        rehearsed = attempt(c, "move", "east:f", "west", "--dry-run")[0]
        status, reply = attempt(c, "move", "east:f", "west")
        if status:
            if CONTROL:
                raise RuntimeError(reply["error"])
            runs_on = shown(c, "east:f", "a")["state"] == "running" and "FLOCK-OFF" not in east()
            return (
                runs_on,
                f"the move was refused, and the guest {'ran on' if runs_on else 'was stopped'}",
            )
        west = console(c, "west:f", "a")
        has_booted = until(lambda: "ALL-DONE" in west(), 60)
        seen = (
            "has its variable"
            if "HAS 1." in west()
            else "booted without its variable"
            if has_booted
            else "never booted"
        )
        state = shown(c, "west:f", "a")["state"]
        return (
            "HAS 1." in west(),
            f"--dry-run ended with {rehearsed} and the move with 0; the guest is {state} and {seen}",
        )


conclude(check)
