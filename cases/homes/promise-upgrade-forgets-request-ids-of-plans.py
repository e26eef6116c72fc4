"""A plan and a `restore --before` that are repeated under their request ids after an upgrade give their first answers.

In the control the sites are upgraded first."""

from cluster import binary
from failed_over import copied
from last_release import last_release
from partitioned_sites import jobs_end
from sites_by_hand import Sites, main

COMMANDS = [
    ("snapshot", "east:shop", "--request-id", "a"),
    ("restore", "east:shop", "--before", "0s", "--request-id", "b"),
    ("site", "evacuate", "east", "west", "--request-id", "c"),
]


def upgrade(sites: Sites) -> None:
    sites.stop("e1", "w1")
    sites.program = binary()
    for site, node in ("east", "e1"), ("west", "w1"):
        sites.start(node)
        sites.settle(site)


def trial(sites: Sites, control: bool) -> tuple[bool, str]:
    sites.found_pair()
    copied(sites, "shop", launch=False)
    jobs_end(sites, "east")
    if control:
        upgrade(sites)
    for command in COMMANDS:
        sites.run(*command)
    upgrade(sites)
    repeats = {" ".join(command[:2]): sites.attempt(*command) for command in COMMANDS}
    refused = {command: said for command, (is_done, said) in repeats.items() if not is_done}
    return not refused, f"refused repeats: {refused}"


main(trial, last_release())
