# Expected to fail: see the README's known issues.
"""A credential that was revoked after the backup stays so in a site that `site init --backup` has rebuilt.

The storage nodes run throughout and remember the revocation. The control revokes it before the backup."""

import re

from sites_by_hand import main
from verdict import need, until

STORES = ["s1", "s2", "s3"]


def trial(s, control):
    def attempt_as(token, *words):
        config = s.home / "other.toml"
        config.write_text(re.sub(r"(?m)^token = .*$", f'token = "{token}"', s.config.read_text()))
        return s.attempt("credential", *words, "--config", config, timeout=30)

    s.site("east", {"head": "catalog,link", **dict.fromkeys(STORES, "storage")})
    old = s.run("credential", "create", "east", "former", "--role", "admin")["token"]
    steps = [["site", "backup", "east", "backup"], ["credential", "revoke", "east", "former"]]
    for words in reversed(steps) if control else steps:
        s.run(*words)
    notes = [s.home / name / "node/revoked-credentials.json" for name in STORES]
    need(lambda: all(note.exists() for note in notes), 30, "the nodes to note the revocation")

    s.stop("head")
    s.describe("east", "new", "catalog,link")
    rebuild = ["--backup", "backup", "--lost", "head", "--force", *s.lose_config()]
    s.run("site", "init", "east", *s.options("new"), "--write-config", s.config, *rebuild)
    s.start("new")
    token = need(lambda: s.token("east"), 60, "the rebuilt catalog")
    is_made, made = attempt_as(old, "create", "east", "second", "--role", "admin")
    if not is_made:
        return True, f"the revoked token was refused: {made}"

    for name in STORES:
        s.stop(name), s.rejoin(name, token), s.start(name)
    until(lambda: not attempt_as(old, "ls", "east")[0], 30)
    lasts = attempt_as(made["token"], "ls", "east")[0]
    return (
        False,
        f"the revoked token made another admin, which works after the nodes' reports: {lasts}",
    )


main(trial)
