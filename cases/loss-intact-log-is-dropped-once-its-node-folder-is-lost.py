# Expected to fail: see the README's known issues.
"""A confirmed snapshot survives the loss of a node's `--dir` while its data folder still has the catalog's log.

The operator tries each command that keeps the log before the one that drops it. The control takes its backup last."""

import os
import shutil

from sites_by_hand import main
from verdict import SetUpFailed, need


def trial(s, control):
    s.site("east", {"e1": "catalog,link,storage"})
    s.load("east", "f", {"vm": os.urandom(1 << 20)})
    s.run("site", "backup", "east", "backup")
    s.load("east", "f", {"vm": os.urandom(1 << 20)}, "two", "--update")
    if control:
        s.run("site", "backup", "east", "backup")
    s.stop("e1")
    s.clear_memory("e1")
    shutil.rmtree(s.home / "e1/node")

    recover = ["site", "recover", "--dir", s.home / "e1/node"]
    rebuild = ["site", "init", "east", *s.options("e1"), "--write-config", s.config]
    rebuild += ["--backup", "backup", *s.lose_config()]
    refusals = []
    for words in rebuild, recover, [*recover, "--data", s.home / "e1/data"], [*rebuild, "--force"]:
        is_done, said = s.attempt(*words)
        if is_done:
            break
        refusals.append(said)
    else:
        raise SetUpFailed(f"nothing brings the site back: {refusals}")
    if not s.config.exists():
        shutil.copy(s.home / "kept.toml", s.config)
    s.start("e1")
    left = [it["name"] for it in need(lambda: s.run("ls", "east:f"), 60, "the site")["snapshots"]]
    return "two" in left, f"of the snapshots one and two, {left} are left, after {refusals[:2]}"


main(trial)
