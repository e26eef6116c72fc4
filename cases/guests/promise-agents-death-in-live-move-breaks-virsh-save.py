"""Under the QEMU hook and QEMU 9 or later, `virsh save` and `restore` still work for a domain whose agent died
in a live move. In the control there is no move."""

from cluster import Cluster
from own_libvirt import Libvirt
from real_guests import shown
from spoilt_move import save_after
from verdict import conclude, need

SCRIPT = "while sleep 1; do echo > /mnt/log && sync && echo WROTE; done"


def restart_agent(c: Cluster, east: Libvirt, _job: str) -> None:
    host = c.nodes("east", "host")[0]
    c.kill(host)
    c.dev("start", host["name"])
    need(lambda: shown(c, "east:f", "a")["state"] == "running", 240, "the agent to find the guest")
    before = east.console("a").count("WROTE")
    need(lambda: east.console("a").count("WROTE") > before + 2, 240, "the guest to write again")


conclude(lambda: save_after(restart_agent, SCRIPT))
