"""A revoked credential stays so, though the site is first restored from a backup that is too old to list it.

A node joins after that restore. The first machine is lost, and the site is restored on the new one from a backup that
lists the credential. In the control the first restore is left out."""

from sites_by_hand import Sites, main
from verdict import need


def trial(s: Sites, control: bool) -> tuple[bool, str]:
    s.site("east", {"e1": "catalog,link,storage"})
    s.run("site", "backup", "east", "older")
    stolen = s.run("credential", "create", "east", "stolen", "--role", "admin")["token"]
    s.run("site", "backup", "east", "newer")
    s.run("credential", "revoke", "east", "stolen")
    if not control:
        s.restart_restored("e1", s.home / "older")
    s.join("east", "e2", "catalog,link,storage")
    s.list_urls("east")
    s.settle("east")
    s.stop("e1", "e2")
    s.restore("e2", s.home / "newer", lost=["e1"])
    s.start("e2")
    need(lambda: s.status("east"), 60, "the restored catalog")

    lines = s.config.read_text().splitlines()
    lines = [f'token = "{stolen}"' if it.startswith("token") else it for it in lines]
    s.config.write_text("\n".join(lines) + "\n")
    works, said = s.attempt("credential", "create", "east", "another", "--role", "admin")
    return not works, "the revoked token made an admin" if works else f"refused: {said}"


main(trial)
