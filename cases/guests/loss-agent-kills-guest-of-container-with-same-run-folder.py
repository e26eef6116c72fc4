"""A returning agent spares a QEMU whose run folder has the same path as its own, but in another mount
namespace, as that of a node in a container has. With --control the agent does not restart."""

import subprocess
import time

from cluster import cluster
from newer_qemu import restart_hosts
from real_guests import qemus
from verdict import CONTROL, conclude, need, require_root

STRANGER = """mount -t tmpfs none {0} && mkdir -p {0}/launches/x && cd {0}/launches/x &&
truncate -s 1M disk.sock &&
exec qemu-system-x86_64 -S -nodefaults -display none -m 32 -pidfile $PWD/qemu.pid \
  -drive if=none,format=raw,file=$PWD/disk.sock"""


def check() -> tuple[bool, str]:
    with cluster("--nodes", 1, "--link-nodes", 1, "--hosts", 1, "--cache", "64MiB") as c:
        run = c.scratch / "run"
        restart_hosts(c, "east", run_dir=str(run))
        stranger = subprocess.Popen(["unshare", "--mount", "sh", "-c", STRANGER.format(run)])
        try:
            need(lambda: qemus(c), 30, "the other QEMU")
            need(lambda: c.run("status", "east")["healthy"], 60, "the host")
            if not CONTROL:
                restart_hosts(c, "east")
            time.sleep(8)
            lives = stranger.poll() is None
            return lives, f"the other QEMU lives: {lives}"
        finally:
            stranger.kill()


require_root()
conclude(check)
