# Expected to fail: see the known issues in the README.
"""A repeated `site init` with another rack, weight or client configuration applies it or refuses, and does not report success without it."""

from sites_by_hand import main


def trial(s, control):
    s.site("east", {"e1": "catalog,link,storage"})
    config = s.config if control else s.home / "second.toml"
    rack = "" if control else "r1"
    accepted, reply = s.attempt(
        "site", "init", "east", *s.options("e1"), "--rack", rack, "--write-config", config
    )
    if not accepted:
        return True, f"refused: {reply}"
    s.stop("e1")
    s.start("e1")
    now = s.settle("east")["nodes"][0]["rack"]
    return (
        now == rack and config.exists(),
        f"asked for rack {rack!r}, and got {reply}; after a restart the rack is {now!r}; the file that it names exists: {config.exists()}",
    )


main(trial)
