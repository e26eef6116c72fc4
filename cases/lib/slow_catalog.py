"""A catalog on a slow disk."""

import subprocess

from sites_by_hand import Sites


def delay_syncs(s: Sites, node: str, ms: int) -> subprocess.Popen:
    """Delays each sync of the node's catalog, until the process that is returned ends."""
    pid, catalog = s.nodes[node]["process"].pid, s.home / node / "data/catalog/catalog.redb"
    delay = ["-e", "trace=fsync,fdatasync", "-e", f"inject=fsync,fdatasync:delay_exit={ms * 1000}"]
    return subprocess.Popen(
        ["strace", "-qq", "-f", "-o", "/dev/null", "-p", str(pid), "-P", catalog, *delay]
    )
