# Expected to fail: see the README's known issues.
"""Under the packaged QEMU hook, `stop --force` destroys the domain and `launch` starts another,
whatever text its XML holds."""

from cluster import cluster
from own_libvirt import Libvirt
from real_guests import kill_qemus, load, qemus, vm
from two_sites import attempt
from verdict import CONTROL, conclude, need, until

# Debian's /bin/sh ends an `echo` at a backslash that a "c" follows.
OWNER = r"CORP\dana" if CONTROL else r"CORP\chris"


def check():
    with cluster("--nodes", 1, "--link-nodes", 1, "--hosts", 1, "--cache", "64MiB") as c:
        load(c, "east", "f", vm(c.scratch, "a"))
        virt = Libvirt(c, c.nodes("east", "host")[0], "f", ["a"])
        try:
            xml, note = virt.home / "default/f/a.xml", f"<description>Ask {OWNER}</description>"
            xml.write_text(xml.read_text().replace("<memory ", f"{note}\n  <memory "))
            need(lambda: c.works("launch", "east:f", "--disks-only"), 60, "the launch")
            need(lambda: "FLOCK-READY" in virt.console("a"), 120, "the guest")
            (first,) = qemus(c)
            stop_error = attempt(c, "stop", "east:f", "--force", timeout=60)[1]
            is_gone = until(lambda: first not in qemus(c), 30)
            launch_error = attempt(c, "launch", "east:f", "--disks-only", timeout=90)[1]
            return bool(is_gone) and not launch_error, (
                f"stop --force: {stop_error or 'done'}; the domain {'ended' if is_gone else 'runs on'}; "
                f"launch: {launch_error or 'done'}"
            )
        finally:
            kill_qemus(c)
            virt.close()


conclude(check)
