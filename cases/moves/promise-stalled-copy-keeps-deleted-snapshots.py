"""A copy that stays open keeps its own data and nothing else: an earlier snapshot that shares no block with
it is freed at both sites once it is deleted. With --control it is deleted just before the copy begins."""

import os

from sites_by_hand import Sites, main
from verdict import SetUpFailed, need

SITES = "east", "west"
OLD_MIB, NEW_MIB = 32, 4


def trial(sites: Sites, control: bool) -> tuple[bool, str]:
    def delete_old() -> None:
        for site in SITES:
            sites.run("rm", f"{site}:shop@old", "--yes")

    sites.found_pair()
    sites.load("east", "shop", {"a": os.urandom(OLD_MIB << 20)}, "old")
    sites.run("copy", "east:shop@old", "west")
    new = os.urandom(NEW_MIB << 20).ljust(OLD_MIB << 20, b"\0")
    sites.load("east", "shop", {"a": new}, "new", "--update")
    if control:
        delete_old()
    sites.run("link", "cap", *SITES, "100kbit")
    job = sites.run("copy", "east:shop@new", "west", "--detach")["job"]
    need(lambda: sites.run("job", "show", job)["offered"], 30, "the offer")
    if not control:
        delete_old()
    blockers = {sites.run("gc", site)["blocked_by"] for site in SITES for _ in range(6)}
    mib = {site: sites.status(site)["stored_bytes"] >> 20 for site in SITES}
    if sites.run("job", "show", job)["state"] == "done":
        raise SetUpFailed("the copy did not stay open")
    return max(mib.values()) <= 2 * NEW_MIB, (
        f"beside a copy of {NEW_MIB} MiB, six cycles left these MiB: {mib}; blocked by {blockers}"
    )


main(trial)
