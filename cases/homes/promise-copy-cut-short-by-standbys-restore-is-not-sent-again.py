"""If a standby is restored while a scheduled copy crosses, the copy is sent again, or `status` says that it failed.

In the control the restore comes once the copy has ended."""

import os

from sites_by_hand import Sites, main
from verdict import need, until


def trial(s: Sites, control: bool) -> tuple[bool, str]:
    def has_copy() -> bool:
        is_known, _ = s.attempt("show", "west:shop")
        return is_known and bool((s.run("show", "west:shop")["protection"] or {}).get("snapshot"))

    def copies() -> list[dict]:
        return [it for it in s.run("job", "ls", "east")["jobs"] if it["kind"] == "copy"]

    s.found_pair()
    s.load("east", "shop", {"vm": os.urandom(16 << 20)})
    s.run("site", "backup", "west", "backup.json")
    s.run("link", "cap", "east", "west", "1gbit" if control else "1mbit")
    s.run("protect", "east:shop", "west", "--every", "24h")
    need(lambda: any(it["link_bytes"] for it in copies()), 60, "the first bytes")
    if control:
        need(lambda: all(it["ended"] for it in copies()), 60, "the copy")
    s.restart_restored("w1", s.home / "backup.json")
    need(lambda: s.run("link", "cap", "east", "west", "1gbit"), 60, "the link")
    if until(has_copy, 40, 1):
        return True, "west has a copy"
    states = {site: s.status(site)["state"] for site in ("east", "west")}
    return states["east"] != "ok", (
        f"west has no copy; status is {states}; the copies are {[it['state'] for it in copies()]}; "
        f"east shows {s.run('show', 'east:shop')['protection']}"
    )


main(trial)
