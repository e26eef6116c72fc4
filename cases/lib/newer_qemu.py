"""Hosts with another QEMU or processor than the system's."""

import re
import subprocess

from cluster import Cluster


def newer_qemu() -> str:
    return subprocess.check_output(["scripts/newer-qemu.sh"], text=True).strip()


def restart_hosts(c: Cluster, site: str, **settings: str) -> None:
    for host in c.nodes(site, "host"):
        file = c.home / host["name"] / "node/node.toml"
        for key, value in settings.items():
            text = re.sub(rf"(?m)^{key} = .*\n", "", file.read_text())
            file.write_text(text.replace("[host]\n", f'[host]\n{key} = "{value}"\n'))
        c.kill(host)
        c.dev("start", host["name"])
