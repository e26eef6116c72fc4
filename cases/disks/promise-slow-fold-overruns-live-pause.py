"""A live move's guest goes on at the source soon after --max-pause, if the source is slow to store its last
writes. With --control its storage is as quick as ever, and the guest moves.

The catalog's disk is made slow until the pause, only to widen the moment before it."""

import subprocess
from pathlib import Path

from real_guests import killing_qemus, vm
from sites_by_hand import Sites, main
from slow_catalog import delay_syncs
from verdict import need, until

BOUND_S, SLACK_S, DELAY_S = 12, 10, 60
SCRIPT = "while sleep 0.2; do echo TICK; done"


def delay_packs(s: Sites) -> subprocess.Popen[bytes]:
    packs = [f"-P{pack}" for pack in (s.home / "s1/data/store/packs").iterdir()]
    delay = f"-einject=fsync,fdatasync:delay_exit={DELAY_S}s"
    trace = ["strace", "-qq", "-f", "-o/dev/null", "-etrace=fsync,fdatasync", delay, *packs]
    return subprocess.Popen([*trace, f"-p{s.nodes['s1']['process'].pid}"])


def trial(s: Sites, control: bool) -> tuple[bool, str]:
    def view() -> dict[str, str]:
        return next(it for it in s.run("job", "ls", "east")["jobs"] if it["job"] == job)

    def says(word: bytes, seconds: float) -> bool:
        before = console.read_bytes().count(word)
        return bool(until(lambda: console.read_bytes().count(word) > before, seconds))

    s.site("east", {"c1": "catalog,link", "s1": "storage", "h1": "host"})
    s.site("west", {"w1": "catalog,link,storage,host"})
    s.run("site", "pair", "east", "west")
    (s.home / "f.toml").write_text('name = "f"\n' + vm(s.home, "a", "flock=write", script=SCRIPT))
    s.run("import", s.home / "f.toml", "east")
    console = Path(s.run("launch", "east:f")["vms"][0]["console"])
    need(lambda: says(b"FLOCK-WROTE", 120), 0, "the guest")
    tracers = [delay_syncs(s, "c1", 700)]
    try:
        flags = "--live", "--max-pause", f"{BOUND_S}s", "--detach"
        job = s.run("move", "east:f", "west", *flags)["job"]
        need(lambda: view()["step"] == "stopping the VMs", 180, "the pause", 0.01)
        tracers += [] if control else [delay_packs(s)]
        need(lambda: not says(b"TICK", 2), 30, "the guest to pause")
        tracers[0].terminate()
        if control:
            return bool(until(lambda: view()["state"] == "done", 120)), "the guest moved"
        if not says(b"TICK", BOUND_S + SLACK_S):
            return False, f"the guest was still paused {SLACK_S} s past its bound"
    finally:
        for tracer in tracers:
            tracer.kill()
    is_whole = says(b"FLOCK-WROTE", 60) and b"boot 2" not in console.read_bytes()
    error = need(lambda: view()["error"], 60, "the move to fail")
    return is_whole, f"it went on in time, and writes with its memory: {is_whole}; {error}"


main(killing_qemus(trial))
