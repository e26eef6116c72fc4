# Takes 4 minutes
"""A `gc` that was given before a restore does not end the restore's reprieve, also if it waited for the catalog.

It is given, as by cron, while the catalog node is stopped for the restore. The control gives `ls` instead.
The store is nine tenths full, so that cycles follow each other by themselves once one has run."""

from reprieve import fill_between_backups, newer_backup_outlasts
from sites_by_hand import Sites, main


def trial(s: Sites, control: bool) -> tuple[bool, str]:
    s.found("east", "head", "catalog,link")
    s.join("east", "s1", "storage", more=["--capacity", "128MiB"])
    s.join("east", "api", "link")
    fill_between_backups(s)
    return newer_backup_outlasts(s, "ls" if control else "gc")


main(trial)
