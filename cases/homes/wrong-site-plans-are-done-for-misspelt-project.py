"""A site's plan that is narrowed to a project which the site does not know must not be ready or done.

In the control the same mistake is made in `--match`, which is refused."""

import os

from failed_over import FAILOVER
from sites_by_hand import Sites, main


def trial(sites: Sites, control: bool) -> tuple[bool, str]:
    sites.found_pair()
    acme = ("--project", "acme")
    sites.load("east", "shop", {"vm": os.urandom(1 << 20)}, "base", *acme)
    sites.run("launch", "east:shop", "--disks-only", *acme)
    sites.run("copy", "east:shop", "west", *acme)

    misspelt = ("--match", "acem/*") if control else ("--project", "acem")
    passed = []

    def attempt(name: str, *command: str) -> None:
        has_passed, reply = sites.attempt(*command, *misspelt)
        if has_passed and isinstance(reply, dict):
            passed.append(f"{name} ({len(reply['flocks'])} flocks)")

    attempt("the evacuation's dry run", "site", "evacuate", "east", "west", "--dry-run")
    attempt("the evacuation", "site", "evacuate", "east", "west")
    attempt("the failover's dry run", "site", "failover", "east", "west", "--dry-run")
    sites.stop("e1")
    attempt("the failover", *FAILOVER)
    state = sites.run("show", "west:shop", *acme)["state"]
    return not passed, f"west's shop is a {state}, and these exit with 0: {passed}"


main(trial)
