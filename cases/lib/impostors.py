"""Machines that have a copy of a site's records, with its authority's key, and nothing else."""

import shutil
from pathlib import Path

from sites_by_hand import Sites
from verdict import need


def rebuild(s: Sites, site: str, name: str, *more: object) -> tuple[bool, object]:
    """Tries `site init --backup` of copy.json. Its configuration is kept apart from the operator's."""
    words = [
        "--force",
        "--complete",
        "--backup",
        "copy.json",
        "--write-config",
        own_config(s),
        *more,
    ]
    return s.attempt("site", "init", site, *s.options(name), *words)


def own_config(s: Sites) -> Path:
    return s.home / "elsewhere/admin.toml"


def double(s: Sites, site: str, name: str = "double") -> None:
    """Makes a second site of copy.json on the new machine `name`, and leaves every node of both stopped."""
    real = [it for it, node in s.nodes.items() if node["site"] == site]
    s.stop(*real)
    s.describe(site, name, "catalog,link,storage")
    need(lambda: rebuild(s, site, name, "--lost", *real)[0], 30, "the second site")


def certify(s: Sites, site: str, name: str, roles: str, like: str) -> None:
    """Has the double sign a key for the new machine `name`, and points that at the node `like`'s site."""
    s.start("double")
    words = "node", "token", site, "--config", own_config(s)
    token = need(lambda: s.run(*words)["token"], 60, "the second catalog")
    s.describe(site, name, roles)
    s.rejoin(name, token)
    s.stop("double")
    folder, real = s.home / name / "node", s.home / like / "node"
    shutil.copy(real / "catalog-nodes.json", folder)
    for file in "restored.json", "enrolled-keys.json":
        (folder / file).unlink(missing_ok=True)
