"""Founding a site leaves every other configuration in that folder working.

The second `site init` is first refused, with the advice to name another file, and then follows that advice.
In the control the second site has another name."""

from sites_by_hand import Sites, main
from verdict import until

ROLES = "catalog,link,storage"


def trial(s: Sites, control: bool) -> tuple[bool, str]:
    s.site("east", {"e1": ROLES})
    name = "west" if control else "east"
    s.describe(name, "t1", ROLES)
    init = "site", "init", name, *s.options("t1"), "--write-config"
    if not control:
        print("into the same file:", s.attempt(*init, s.config)[1])
    print("into another:", s.attempt(*init, s.home / "staging.toml")[1])
    if until(lambda: s.status("east"), 10, 1):
        return True, "the first configuration still works"
    return (
        False,
        f"the first site runs, and its configuration gets: {s.attempt('status', 'east')[1]}",
    )


main(trial)
