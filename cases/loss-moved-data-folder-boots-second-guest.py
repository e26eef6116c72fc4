# Expected to fail: see the README's known issues.
"""A host whose data disk is mounted elsewhere, and which repeats `node join` with the new path as
docs/installing.md says, keeps its running guest. It must not boot a second beside it. With --control
the path stays the same."""

import shutil
from contextlib import closing
from pathlib import Path

from real_guests import kill_qemus, qemus, vm
from sites_by_hand import Sites
from verdict import CONTROL, Refused, conclude, need, until


class WithDefaultRunDir(Sites):
    def options(self, name):
        words = super().options(name)
        at = words.index("--run-dir") if "--run-dir" in words else len(words)
        return words[:at] + words[at + 2 :]


def trial(s, run_dirs):
    def shown():
        it = s.run("show", "east:f")["vms"][0]
        if uri := it["disks"][0]["nbd_uri"]:
            run_dirs.add(Path(uri.split("socket=")[1]).parent)
        return it

    s.site("east", {"e1": "catalog,link,storage", "h1": "host"})
    (s.home / "f.toml").write_text('name = "f"\n' + vm(s.home, "a"))
    s.run("import", "f.toml", "east")
    s.run("launch", "east:f")
    console = Path(shown()["console"])
    need(lambda: b"FLOCK-READY" in console.read_bytes(), 120, "the guest")
    (first,) = qemus(s)

    s.stop("h1")
    if not CONTROL:
        s.nodes["h1"]["data"] = [(s.home / "h1/data").rename(s.home / "h1/elsewhere")]
    try:
        s.rejoin("h1")
    except Refused as refusal:
        return not CONTROL, f"the join was refused: {refusal}"
    s.start("h1")
    need(lambda: s.exit_status("h1") is not None or shown()["state"] == "running", 60, "the host")
    running, error = qemus(s), shown().get("error")
    if running == [first]:
        return True, "the guest kept its QEMU, and has no other"
    s.run("stop", "east:f", "--force")
    is_left = not until(lambda: first not in qemus(s), 5)
    return False, (
        f"the guest was booted afresh, and had {len(running)} QEMUs while `show` gave the error "
        f"{error}; the first outlived `stop --force`: {is_left}"
    )


def check():
    run_dirs = set()
    with closing(WithDefaultRunDir()) as sites:
        try:
            return trial(sites, run_dirs)
        finally:
            sites.stop(*sites.nodes)
            kill_qemus(sites)
            for folder in run_dirs:
                shutil.rmtree(folder, ignore_errors=True)


conclude(check)
