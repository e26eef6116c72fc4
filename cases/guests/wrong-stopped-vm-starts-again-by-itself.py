"""Area: guests. `stop` ends the wish that a VM run, also if it has to wait for a launch that then fails.

With `--control`, the launch has failed before the `stop` is given."""

from concurrent.futures import ThreadPoolExecutor

from failing_starts import found_failing
from hooked_hosts import ending_guests, guests
from lost_hosts import AFTER_S, PATIENCE_S, problems
from sites_by_hand import Sites, main
from verdict import need, until

# Over the longest pause between two tries.
WATCH_S = 35


def trial(s: Sites, control: bool) -> tuple[bool, str]:
    def is_stop_waiting() -> bool:
        return any(job["kind"] == "stop" for job in s.run("job", "ls", "east")["jobs"])

    found_failing(s, "a")
    s.load("east", "shop", {"web": bytes(1 << 20), "db": bytes(1 << 20)})
    fails, hangs = s.home / "db.fails", s.home / "db.hangs"
    fails.touch()
    hangs.touch()
    with ThreadPoolExecutor() as pool:
        launch = pool.submit(s.attempt, "launch", "east:shop", "--disks-only")
        need(lambda: guests(s) and (s.home / "db.tried").exists(), PATIENCE_S, "both hooks")
        if control:
            hangs.unlink()
            launch.result()
        stop = pool.submit(s.run, "stop", "east:shop")
        need(lambda: stop.done() or is_stop_waiting(), PATIENCE_S, "the stop's job")
        hangs.unlink(missing_ok=True)
        stop.result()
    need(lambda: not guests(s), 0, "the stop to have ended every guest")
    said = problems(s)
    fails.unlink()
    s.run("site", "set", "east", "--restart-after", f"{AFTER_S}s")
    started = until(lambda: guests(s), WATCH_S)
    saw = f"after `stop` had succeeded, `status` said {said!r}, and these started: {started}"
    return not started and "should run" not in said, saw


main(ending_guests(trial))
