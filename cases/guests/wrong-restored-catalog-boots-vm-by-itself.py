"""Area: guests. docs/restarts.md: after a restore, "VMs have no hosts until you launch them".

With `--control`, the backup is made after the `stop`."""

from failing_starts import found_failing
from hooked_hosts import ending_guests, guests
from lost_hosts import AFTER_S, PATIENCE_S, problems
from sites_by_hand import Sites, main
from verdict import need, until

# Over the longest pause between two tries.
WATCH_S = 35


def trial(s: Sites, control: bool) -> tuple[bool, str]:
    found_failing(s, "a")
    s.run("site", "set", "east", "--restart-after", f"{AFTER_S}s")
    s.load("east", "shop", {"web": bytes(1 << 20), "db": bytes(1 << 20)})
    (s.home / "db.fails").touch()
    s.attempt("launch", "east:shop", "--disks-only")
    steps = [("site", "backup", "east", s.home / "backup"), ("stop", "east:shop", "--force")]
    for step in reversed(steps) if control else steps:
        s.run(*step)
    need(lambda: not guests(s) and not problems(s), PATIENCE_S, "the flock to be stopped")
    (s.home / "db.fails").unlink()
    s.stop("s1")
    s.restore("s1", s.home / "backup")
    s.start("s1")
    need(lambda: s.status("east"), PATIENCE_S, "the restored site")
    started = until(lambda: guests(s), WATCH_S)
    return not started, f"with no `launch`, these started: {started}"


main(ending_guests(trial))
