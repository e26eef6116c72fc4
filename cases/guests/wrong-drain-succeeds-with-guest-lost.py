"""If the host that a drain takes a guest to is lost before the guest goes on, the guest runs on or boots elsewhere, or the drain fails and says so.

The catalog's disk is made slow with strace, only to widen the moment."""

import os
import subprocess
import time
from pathlib import Path

from real_guests import vm
from sites_by_hand import main
from slow_catalog import delay_syncs
from verdict import (
    SetUpFailed,
    until,
)


def guests(s, host="*"):
    def is_alive(pid):
        try:
            return str(s.home).encode() in Path(f"/proc/{pid}/cmdline").read_bytes()
        except OSError:
            return False

    return [
        pid
        for file in s.home.glob(f"{host}/r/launches/*/qemu.pid")
        if is_alive(pid := int(file.read_text() or 0))
    ]


def trial(s, control):
    helpers = []
    try:
        return drain(s, control, helpers)
    finally:
        for helper in helpers:
            helper.kill()
        s.stop(*s.nodes)
        for pid in guests(s):
            os.kill(pid, 9)


def drain(s, control, helpers):
    s.site(
        "east", {"c1": "catalog,link", "s1": "storage", "h1": "host", "h2": "host", "h3": "host"}
    )
    (s.home / "f.toml").write_text('name = "f"\n' + vm(s.home, "a", "flock=write"))
    s.run("import", s.home / "f.toml", "east")
    s.run("launch", "east:f")

    def shown():
        return s.run("show", "east:f")["vms"][0]

    old = shown()
    if not until(lambda: "FLOCK-WROTE 5" in Path(old["console"]).read_text(errors="replace"), 90):
        raise SetUpFailed("the guest did not boot")
    (old_qemu,) = guests(s)
    helpers.append(slow := delay_syncs(s, "c1", 400))
    time.sleep(1)
    helpers.append(
        command := subprocess.Popen(
            [s.program, "node", "drain", "east", old["host"], "--wait", "--config", s.config],
            stdout=subprocess.PIPE,
            stderr=subprocess.STDOUT,
            text=True,
        )
    )
    others = [host for host in ("h1", "h2", "h3") if host != old["host"]]
    if not (found := until(lambda: [host for host in others if guests(s, host)], 40, 0.01)):
        raise SetUpFailed("no guest began to arrive")
    # The drain has given the old QEMU up once that is killed.
    if not until(lambda: old_qemu not in guests(s), 40, 0.002):
        raise SetUpFailed(f"the guest did not leave: {s.run('job', 'ls', 'east')}")
    ran = any(
        "FLOCK-WROTE" in log.read_text(errors="replace")
        for log in s.home.glob(f"{found[0]}/data/**/consoles/*.log")
    )
    if not control:
        qemus = guests(s, found[0])
        s.signal(found[0], 9)
        for pid in qemus:
            os.kill(pid, 9)
        if ran or s.run("job", "ls", "east")["jobs"][-1]["ended"]:
            raise SetUpFailed("the host was killed too late")
    slow.terminate()
    said = " ".join(command.communicate(timeout=90)[0].split())
    job = s.run("job", "ls", "east")["jobs"][-1]
    until(lambda: shown().get("state") == "running", 40)
    now = shown()
    saw = (
        f"`node drain --wait` exited {command.returncode} ({said:.80}), its job is {job['state']} with error {job['error']}; "
        f"the VM is {now.get('state')} on {now.get('host')}, with {len(guests(s))} QEMUs in the site"
    )
    return now.get("state") == "running" or (
        command.returncode != 0 and job["state"] == "failed"
    ), saw


main(trial)
