"""A site that runs on while one of its nodes is restored behind a cut, on a false word."""

import os
import re

from partitioned_sites import PartitionedSites
from verdict import need

ROLES = "catalog,link,storage"
OLD, NEW = ["a", "b"], ["n1", "n2", "n3"]
IMAGES = {"vm": os.urandom(1 << 20)}


def found(s: PartitionedSites, roles_of_c: str = ROLES) -> None:
    """Leaves c stopped. `old.toml` lists only the nodes that it knows."""
    s.site("east", dict.fromkeys(OLD, ROLES) | {"c": roles_of_c})
    need(lambda: len(s.voters("c")) == 3, 60, "three voters")
    s.load("east", "shop", {"vm": os.urandom(1 << 20)})
    s.settle("east")
    s.run("site", "backup", "east", "backup.json")
    (s.home / "old.toml").write_text(s.config.read_text())
    s.stop("c")


def outgrow(s: PartitionedSites) -> None:
    """Three nodes take the place of a and b. No data moves while a storage node is down, so c must be none."""
    for name in NEW:
        need(lambda: s.token("east"), 60, "the catalog")
        s.join("east", name, ROLES)
    s.list_urls("east")
    need(lambda: all(len(s.voters(it)) == 5 for it in NEW), 90, "the new nodes to be seated")
    need(lambda: not s.status("east")["rebalancing"], 90, "the data to move")
    for name in OLD:
        need(lambda it=name: s.run("node", "remove", "east", it, "--force"), 60, "a removal")
        need(lambda it=name: it not in s.voters("n1"), 90, "its seat to go")
        s.stop(name)


def config_for(s: PartitionedSites, *names: str) -> list[object]:
    """The option that sends a command to these nodes alone."""
    urls = [f"https://{s.ip(name)}:{s.port + 1}" for name in names]
    file = s.home / f"{'-'.join(names)}.toml"
    file.write_text(re.sub(r"(?m)^urls = .*$", f"urls = {urls}", s.config.read_text()))
    return ["--config", file]


def restore_c(s: PartitionedSites) -> None:
    words = "--dir", s.home / "c/node", "--config", "old.toml", "--lost", *OLD
    s.run("site", "restore", "backup.json", "--force", "--complete", *words)


def confirm_more(s: PartitionedSites, side: list[object]) -> None:
    need(lambda: s.load("east", "later", IMAGES, "one", *side) or True, 60, "the running site")


def forks(s: PartitionedSites, side: list[object]) -> list[str]:
    return [it for it in s.run("status", "east", *side)["problems"] if "has forked" in it]


def gc_waits(s: PartitionedSites, side: list[object]) -> bool:
    is_done, said = s.attempt("gc", "east", *side)
    return not is_done and "--dismiss-forks" in str(said)
