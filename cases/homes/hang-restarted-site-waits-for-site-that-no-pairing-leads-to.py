"""docs/homes.md: with the link up, a site that comes back asks in "one round trip, and you do nothing".

East is paired with west, and west with north. East then parts from west, and has no partner. With `--control`, it stays paired."""

from partitioned_sites import ALL
from sites_by_hand import Sites, main
from verdict import need, until

WATCH_S = 40


def trial(s: Sites, control: bool) -> tuple[bool, str]:
    def is_served() -> bool:
        return s.run("show", "east:shop")["vms"][0]["state"] == "serving"

    for site in "east", "west", "north":
        s.site(site, {f"{site[0]}1": ALL})
    s.run("site", "pair", "west", "north")
    s.run("site", "pair", "east", "west")
    s.load("east", "shop", {"db": bytes(1 << 20)})
    s.run("copy", "east:shop@one", "west")
    s.run("launch", "east:shop", "--disks-only")
    if not control:
        s.run("site", "unpair", "east", "west")
    print("before the restart:", s.status("east")["problems"])
    s.stop("e1")
    s.start("e1")
    need(lambda: s.status("east"), 60, "east to come back")
    is_right = bool(until(is_served, WATCH_S))
    return is_right, f"served again: {is_right}; `status` says {s.status('east')['problems']}"


main(trial)
