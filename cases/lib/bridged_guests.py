"""A cluster in a network namespace of its own, with real bridges and a tiny real guest that has a network card. Needs root."""

from __future__ import annotations

import json
import re
import subprocess
import sys
from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path

from cluster import Cluster, cluster
from real_guests import tiny
from verdict import (
    until,
)

# For the hosts' `bridge_helper` setting. It does what QEMU's does, without needing /etc/qemu/bridge.conf.
HELPER = f"""#!{sys.executable}
import fcntl, os, socket, struct, subprocess, sys
tap = os.open("/dev/net/tun", os.O_RDWR)
name = fcntl.ioctl(tap, 0x400454CA, struct.pack("16sH22x", b"tap%d", 0x5002))[:16].rstrip(b"\\0").decode()
subprocess.run(["ip", "link", "set", name, "master", sys.argv[-1].removeprefix("--br="), "up"], check=True)
socket.send_fds(socket.socket(fileno=0), [b"0"], [tap])
"""


def ports(bridge: str) -> list[str]:
    listed = subprocess.run(
        ["ip", "-j", "link", "show", "master", bridge], capture_output=True, text=True, check=True
    )
    return [port["ifname"] for port in json.loads(listed.stdout) if port]


@contextmanager
def bridged(*flags: object) -> Iterator[Cluster]:
    """Each site has the network `public` on the bridge `br-SITE`, granted to project acme."""
    with cluster(*flags) as c:
        helper = c.scratch / "bridge-helper"
        helper.write_text(HELPER)
        helper.chmod(0o755)
        for site in ("east", "west"):
            subprocess.run(["ip", "link", "add", f"br-{site}", "up", "type", "bridge"], check=True)
            c.run("network", "set", site, "public", "--bridge", f"br-{site}")
            c.run("network", "grant", site, "public", "acme")
            for host in c.nodes(site, "host"):
                settings = c.home / host["name"] / "node" / "node.toml"
                c.kill(host)
                settings.write_text(
                    re.sub(
                        r"bridge_helper = .*", f'bridge_helper = "{helper}"', settings.read_text()
                    )
                )
                c.dev("start", host["name"])
        if not until(
            lambda: all(c.run("status", site)["healthy"] for site in ("east", "west")), 30
        ):
            raise RuntimeError("the hosts did not come back")
        yield c


def guest_file(c: Cluster, words: str = "") -> Path:
    """The flock file of `shop`, with one VM, `web`. `words` go on its kernel's command line."""
    guest = tiny()
    file = c.scratch / "shop.toml"
    file.write_text(
        f'name = "shop"\n[[vm]]\nname = "web"\nmemory = "128MiB"\nkernel = "{guest}/vmlinuz"\ninitrd = "{guest}/initrd.img"\n'
        f'cmdline = "console=ttyS0 quiet no_timer_check {words}"\ndisks = [{{ name = "root", image = "{guest}/root.raw" }}]\n'
        'nics = [{ mac = "52:54:00:0a:00:01", network = "public" }]\n'
    )
    return file


def console(vm: dict) -> str:
    return (
        Path(vm["console"]).read_text(errors="replace")
        if vm.get("console") and Path(vm["console"]).exists()
        else ""
    )
