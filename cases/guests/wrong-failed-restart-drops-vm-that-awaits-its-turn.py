"""Area: guests. A VM that should run is owed its start, and only an operator or its guest ends that.

VM `b` comes after `a`, which is not ready yet when its host dies. With `--control`, the restart of `a` works at once."""

import os
import shutil

from bios_disks import entry, flock_of, write_disks
from lost_hosts import AFTER_S, PATIENCE_S, await_nodes, problems
from real_guests import killing_qemus, shown
from sites_by_hand import Sites, main
from unstarted_flock import QEMU
from verdict import need, until

READY_S = 30


def trial(s: Sites, control: bool) -> tuple[bool, str]:
    def runs(name: str) -> bool:
        vm = shown(s, "east:f", name)
        return (vm["host"], vm["state"]) == ("h2", "running")

    wrapper, broken = s.home / "bin" / QEMU, s.home / "broken"
    wrapper.parent.mkdir()
    wrapper.write_text(
        f'#!/bin/sh\ncase "$*" in *launches*) [ -e {broken} ] && exit 1;; esac\n'
        f'exec {shutil.which(QEMU)} "$@"\n'
    )
    wrapper.chmod(0o755)
    os.environ["PATH"] = f"{wrapper.parent}:{os.environ['PATH']}"
    s.site("east", {"e1": "catalog,link,storage", "h1": "host"})
    s.run("site", "set", "east", "--restart-after", f"{AFTER_S}s")
    write_disks(s.home, 1)
    leader = entry("a", "root") + f'ready = "agent"\nready_timeout = {READY_S}\n'
    (s.home / "f.toml").write_text(flock_of(leader, entry("b", "root", after=["a"])))
    s.run("import", "f.toml", "east")
    s.join("east", "h2", "host")
    await_nodes(s)
    for away, flags in ("h2", ["--vm", "a"]), ("h1", []):
        s.run("node", "maintenance", "east", away, "on")
        s.run("launch", "east:f", *flags)
        s.run("node", "maintenance", "east", away, "off")
    need(lambda: shown(s, "east:f", "b")["state"] == "starting", 0, "b to await its turn")

    if not control:
        broken.touch()
    s.stop("h1")
    if not control:
        need(lambda: "has not started" in problems(s), PATIENCE_S, "a restart that fails")
        broken.unlink()
    need(lambda: runs("a"), PATIENCE_S, "a to run again")
    is_right = until(lambda: runs("b"), READY_S + 20, 0.5)
    state = shown(s, "east:f", "b")["state"]
    return bool(is_right), f"a runs again and b is {state}; `status` says {problems(s)!r}"


main(killing_qemus(trial))
