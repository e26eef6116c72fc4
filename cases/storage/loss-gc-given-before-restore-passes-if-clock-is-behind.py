# Takes 4 minutes
"""A `gc` that was given before a restore does not end the restore's reprieve, also if it waited for the catalog.

It is given, as by cron, while the catalog node is stopped for the restore. The link node that
answers it has a clock that is 30 s behind, except in the control.
The store is nine tenths full, so that cycles follow each other by themselves once one has run."""

from reprieve import fill_between_backups, newer_backup_outlasts
from sites_by_hand import Sites, main
from stepped_clock import Clock


def trial(s: Sites, control: bool) -> tuple[bool, str]:
    s.found("east", "head", "catalog,link")
    s.join("east", "s1", "storage", more=["--capacity", "128MiB"])
    s.join("east", "api", "link", start=False)
    clock = Clock(s.home / "api")
    clock.set(0 if control else -30)
    s.start("api", env=clock.env)
    fill_between_backups(s)
    s.nodes["head"]["roles"] = "catalog"
    s.list_urls("east")  # The client now knows only the other link node.
    return newer_backup_outlasts(s, "gc")


main(trial)
