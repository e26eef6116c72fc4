"""Root's libvirt, whose QEMUs are all one other user, in a case's own mount and network namespaces."""

import os
import shutil
import subprocess
from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path

from verdict import need, shell

# The nodes are root's here, so its group stands for `flockshift`.
SETTINGS = """user = "libvirt-qemu"
group = "root"
stdio_handler = "file"
cgroup_controllers = []
namespaces = []
remember_owner = 0
"""


def virsh(*words: str) -> subprocess.CompletedProcess[str]:
    command = ["virsh", "-c", "qemu:///system", *words]
    return subprocess.run(command, capture_output=True, text=True, timeout=120)


@contextmanager
def system_libvirt() -> Iterator[None]:
    assert "IN_OWN_NAMESPACE" in os.environ
    for folder in "/run", "/var/lib", "/var/log", "/var/cache":
        shell("mount", "-t", "tmpfs", "-o", "mode=755", "none", folder)
    # This one shows the namespace's own devices, and no cgroups.
    shell("mount", "-t", "sysfs", "none", "/sys")
    for folder in "/run/etc", "/run/work":
        os.mkdir(folder)
    # libvirt probes QEMU again and again if root has KVM and QEMU's user has not.
    if os.path.exists("/dev/kvm"):
        Path("/run/no-kvm").touch(0)
        shell("mount", "--bind", "/run/no-kvm", "/dev/kvm")
    layers = "lowerdir=/etc,upperdir=/run/etc,workdir=/run/work"
    shell("mount", "-t", "overlay", "-o", layers, "none", "/etc")
    with open("/etc/passwd", "a") as users, open("/etc/group", "a") as groups:
        users.write("libvirt-qemu:x:64055:64055::/:/bin/false\n")
        groups.write("libvirt-qemu:x:64055:\n")
    shutil.rmtree("/etc/libvirt/qemu", ignore_errors=True)
    Path("/etc/libvirt/qemu.conf").write_text(SETTINGS)
    daemon = subprocess.Popen(["/usr/sbin/libvirtd"], stderr=subprocess.DEVNULL)
    try:
        need(lambda: virsh("list").returncode == 0, 120, "libvirt")
        yield
    finally:
        for domain in virsh("list", "--name").stdout.split():
            virsh("destroy", domain)
        daemon.kill()
        daemon.wait()
