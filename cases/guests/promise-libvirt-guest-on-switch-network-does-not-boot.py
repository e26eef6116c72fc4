"""The packaged hooks start a domain whose card is on a libvirt network of Open vSwitch, as the last release's did.

Such a network has the `<virtualport>`, and the card only names it. `ovs-vsctl` is a stand-in that agrees to
everything. The control has the last release's start hook."""

import os
import subprocess
from pathlib import Path

import system_domain
from sites_by_hand import Sites, main
from system_domain import FILES, launch_domain
from system_libvirt import system_libvirt, virsh
from verdict import Refused, enter_namespace, need, shell

NETWORK = """<network><name>switch</name><forward mode='bridge'/><bridge name='br0'/>
<virtualport type='openvswitch'/></network>"""
CARD = "<interface type='network'><source network='switch'/><model type='virtio'/><rom enabled='no'/></interface>"
LAST_RELEASE = "363d1411"


def trial(s: Sites, control: bool) -> tuple[bool, str]:
    tools = s.home / "tools"
    tools.mkdir()
    (tools / "ovs-vsctl").symlink_to("/bin/true")
    os.environ["PATH"] = f"{tools}:{os.environ['PATH']}"
    system_domain.DOMAIN = system_domain.DOMAIN.replace("</devices>", f"{CARD}</devices>")
    if control:
        for hook in "libvirt-qemu", "libvirt-start":
            show = ["git", "show", f"{LAST_RELEASE}:packaging/{hook}.sh"]
            (tools / hook).write_bytes(subprocess.check_output(show))
            (tools / hook).chmod(0o755)
        system_domain.HOOK = system_domain.HOOK.replace(f"PATH={FILES}", f"PATH={tools}:{FILES}")
    with system_libvirt():
        shell("ip", "link", "add", "br0", "up", "type", "bridge")
        Path("/run/switch.xml").write_text(NETWORK)
        need(lambda: virsh("net-create", "/run/switch.xml").returncode == 0, 10, "the network")
        try:
            launch_domain(s)
        except Refused as error:
            if "did not start" not in str(error):
                raise
            return False, str(error)
        return True, "the guest booted"


enter_namespace()
main(trial)
