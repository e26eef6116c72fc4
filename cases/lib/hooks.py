"""Gives a host of a local cluster the hooks of docs/libvirt.md."""

from cluster import Cluster


def status_by(pid_file: str) -> str:
    """A status hook for a hypervisor that has this file while it runs. The shell expands the name."""
    return f"#!/bin/sh\n[ -e {pid_file} ] && echo on || echo off\n"


def set_hooks(c: Cluster, node: dict, prefix: str = "", **scripts: str) -> None:
    """Saves each script in the scratch folder as `prefix` and its kind, such as `stop`, and restarts the node."""
    with open(c.home / node["name"] / "node/node.toml", "a") as settings:
        for kind, text in scripts.items():
            hook = c.scratch / f"{prefix}{kind}"
            hook.write_text(text)
            hook.chmod(0o755)
            settings.write(f'{kind}_hook = "{hook}"\n')
    c.kill(node)
    c.dev("start", node["name"])
