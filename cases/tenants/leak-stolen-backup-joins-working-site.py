"""A copy of a site's records neither makes a node of it, nor takes it over while it works.

The machine has a name that the site never had, and trusts any node. The control joins it with a token, and must be let in."""

from impostors import certify, double, own_config, rebuild
from sites_by_hand import Sites, main
from verdict import until


def trial(s: Sites, control: bool) -> tuple[bool, str]:
    s.site("east", {"e1": "catalog,link,storage", "s1": "storage", "s2": "storage"})
    s.records("east", "copy.json")
    if control:
        s.join("east", "x", "host", start=False)
    else:
        double(s, "east")
        certify(s, "east", "x", "host", like="s1")
        own_config(s).unlink()
        for name in "e1", "s1", "s2":
            s.start(name)
        s.settle("east")
    s.run("credential", "create", "east", "later", "--role", "read-only")
    s.run("credential", "revoke", "east", "later")
    s.start("x")
    has_read = bool(until((s.home / "x/node/revoked-credentials.json").exists, 15))
    if has_read or control:
        return has_read == control, f"the machine has read the catalog: {has_read}"

    s.describe("east", "y", "catalog,link")
    is_done, said = rebuild(s, "east", "y")
    works = s.attempt("node", "token", "east", timeout=30)[0]
    return works and not is_done, f"`site init --backup` says {said}; the site works: {works}"


main(trial)
