# Expected to fail: see the README's known issues.
"""The guests of a paused host that a forced move has fenced boot in `after` order when it returns and the
move has been cancelled. With --control they are stopped and launched instead."""

import os
import re
import signal
from contextlib import suppress

from cluster import cluster
from real_guests import console, load, shown, vm
from two_sites import snapshots
from verdict import CONTROL, conclude, need

SLOW_FOR_DB = """#!/bin/sh
case "$*" in *guest=db*) [ ! -e {0}/slow ] || {{ sleep 10; cp {1} {0}/web-before-db; }} ;; esac
exec qemu-system-x86_64 "$@"
"""


def check():
    flags = "--nodes", 1, "--link-nodes", 1, "--hosts", 1, "--link", "1mbit", "--cache", "64MiB"
    with cluster(*flags) as c:
        (host,), qemu = c.nodes("east", "host"), c.scratch / "qemu"
        qemu.write_text(SLOW_FOR_DB.format(c.scratch, c.scratch / "web.console"))
        qemu.chmod(0o755)
        settings = c.home / host["name"] / "node/node.toml"
        settings.write_text(re.sub(r"(?m)^qemu = .*", f'qemu = "{qemu}"', settings.read_text()))
        c.kill(host)
        c.dev("start", host["name"])
        load(c, "east", "f", vm(c.scratch, "db"), vm(c.scratch, "web", more='after = ["db"]'))
        need(lambda: c.works("launch", "east:f"), 60, "the launch")
        (c.scratch / "web.console").symlink_to(shown(c, "east:f", "web")["console"])
        db, web = (console(c, "east:f", name) for name in ("db", "web"))
        need(lambda: "boot 1" in db() and "boot 1" in web(), 120, "the guests")
        (c.scratch / "slow").touch()

        if CONTROL:
            c.run("stop", "east:f", "--force")
            c.run("launch", "east:f")
        else:
            pid = c.nodes("east", "host")[0]["pid"]
            os.kill(pid, signal.SIGSTOP)
            try:
                flags = "--when", "complete", "--force", "--max-pause", "8s", "--detach"
                job = c.run("move", "east:f", "west", *flags)["job"]
                need(lambda: len(snapshots(c, "east:f")) > 1, 120, "the first round")
                c.run("job", "cancel", job)
            finally:
                with suppress(ProcessLookupError):
                    os.kill(pid, signal.SIGCONT)
        need(lambda: "boot 2" in db() and "boot 2" in web(), 120, "both to boot again")
        early = (c.scratch / "web-before-db").read_text(errors="replace")
        if early and "boot 1" not in early:
            return False, f"before db's QEMU began, web had printed {early.splitlines()[-1]!r}"
        return True, "web waited for db"


conclude(check)
