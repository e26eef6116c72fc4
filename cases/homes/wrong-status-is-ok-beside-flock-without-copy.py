"""Once a site protects a flock, neither it nor its standby is `ok` beside one that has no copy, unless that was chosen.

Both stay `healthy`. The control has no second flock."""

import os

from sites_by_hand import Sites, main
from verdict import need, until

SITES = "east", "west"


def trial(sites: Sites, control: bool) -> tuple[bool, str]:
    def is_ok() -> bool:
        return all(sites.status(site)["state"] == "ok" for site in SITES)

    def names_secret(problem: str) -> bool:
        return all(
            it["healthy"]
            and it["state"] == "degraded"
            and it.get("unprotected_flocks") == ["bank/secret"]
            and any("bank/secret" in text and problem in text for text in it["problems"])
            for it in map(sites.status, SITES)
        )

    def saw() -> str:
        return str({site: sites.status(site)["problems"] for site in SITES})

    sites.found_pair()
    sites.load("east", "shop", {"vm": os.urandom(1 << 20)})
    sites.run("protect", "east:shop", "west", "--every", "1h")
    need(is_ok, 60, "the first copy")
    if control:
        return True, saw()

    bank = ("--project", "bank")
    sites.load("east", "secret", {"vm": os.urandom(8 << 20)}, "one", *bank)
    if not names_secret("not protected"):
        return False, f"beside an unprotected flock: {saw()}"
    sites.run("protect", "east:secret", "--off", *bank)
    if not until(is_ok, 30):
        return False, f"after `protect --off`: {saw()}"
    sites.run("link", "cap", "east", "west", "1mbit")
    sites.run("protect", "east:secret", "west", "--every", "1h", *bank)
    return names_secret("no complete copy"), f"during the first copy: {saw()}"


main(trial)
