"""A plain `stop` ends a `launch` that waits for room, and the flock can be launched once there is some.

In the control the stop is forced."""

from concurrent.futures import ThreadPoolExecutor

from full_host import await_stall, full
from sites_by_hand import main


def trial(s, control):
    s.site("east", {"e": "catalog,link,storage", "h": "host"})
    s.load("east", "f", {"db": b"x" * 4096})
    with ThreadPoolExecutor() as pool, full(s, "h"):
        launch = pool.submit(s.attempt, "launch", "east:f", "--disks-only")
        await_stall(s, "east")
        has_stopped, answer = s.attempt("stop", "east:f", *["--force"] * control, timeout=40)
        if not has_stopped:
            return False, f"stop: {answer}"
        (has_launched, answer), state = launch.result(), s.run("show", "east:f")["state"]
        if has_launched or state != "stopped":
            return False, f"the flock is {state}, and its launch said {answer}"
    state = s.run("launch", "east:f", "--disks-only")["vms"][0]["state"]
    return state == "serving", f"the launch said {answer}; after the next, the VM is {state}"


main(trial)
