"""Area: guests. docs/restarts.md: the stop hook ends the old guest whenever a VM is taken from a host, also by "a
restore of the catalog", and `status` names the guest until then.

With `--control`, the host's agent runs through the restore."""

from hooked_hosts import ending_guests, found_hooked, guests
from lost_hosts import PATIENCE_S, await_nodes, problems
from sites_by_hand import Sites, main
from verdict import need, until

WATCH_S = 30


def trial(s: Sites, control: bool) -> tuple[bool, str]:
    def launch_on(host: str) -> None:
        (other,) = {"h1", "h2"} - {host}
        s.run("node", "maintenance", "east", other, "on")
        need(lambda: s.run("launch", "east:shop", "--disks-only"), PATIENCE_S, "a launch", 1)
        s.run("node", "maintenance", "east", other, "off")
        need(lambda: f"{host}.db" in guests(s), PATIENCE_S, f"the guest on {host}")

    found_hooked(s, "ab")
    s.load("east", "shop", {"db": bytes(1 << 20)})
    launch_on("h1")
    s.run("site", "backup", "east", s.home / "backup")
    s.run("stop", "east:shop")
    launch_on("h2")

    down = ["s1"] if control else ["s1", "h2"]
    s.stop(*down)
    s.restore("s1", s.home / "backup")
    for name in down:
        s.start(name)
    await_nodes(s)
    launch_on("h1")
    is_one = until(lambda: guests(s) == ["h1.db"], WATCH_S)
    return bool(is_one), f"guests: {guests(s)}; `status` says {problems(s)!r}"


main(ending_guests(trial))
