"""A VM whose fourth host dies within an hour is stopped and named, and stays off when that host returns. `launch` ends that."""

from lost_hosts import AFTER_S, PATIENCE_S, Served, await_nodes, found, problems, restarts
from sites_by_hand import Sites, main
from verdict import until


def trial(s: Sites, control: bool) -> tuple[bool, str]:
    found(s, stores="a", hosts="ab")
    s.run("project", "set", "east", "acme", "--restart-after", AFTER_S)
    flock = Served(s, "shop")

    def is_restarted() -> bool:
        old = flock.host
        s.stop(old)
        if not flock.await_restart() or flock.lost_writes():
            return False
        s.start(old)
        await_nodes(s)
        flock.begin()
        return True

    def is_stopped() -> bool:
        return s.run("show", flock.name, *flock.flags)["state"] == "stopped"

    if not all(is_restarted() for _ in range(3)):
        return False, f"an early restart failed: {flock.shown()}"
    s.stop(flock.host)
    if not until(is_stopped, PATIENCE_S):
        return False, f"after its fourth host it is {flock.shown()}"
    s.start(flock.host)
    await_nodes(s)
    outcomes = [it["outcome"] for it in restarts(s, *flock.flags)]
    if not is_stopped() or "acme/shop: VM a was given up" not in problems(s):
        return False, f"it is {flock.shown()}, and status says: {problems(s)}"
    flock.issued = flock.confirmed
    flock.launch()
    is_cleared = "given up" not in problems(s) and is_restarted()
    return is_cleared and outcomes == ["ok"] * 3 + ["given_up"], f"the audit log has {outcomes}"


main(trial)
