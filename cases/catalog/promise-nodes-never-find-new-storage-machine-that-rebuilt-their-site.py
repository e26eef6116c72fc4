"""After `site init --backup` on a new storage machine, the nodes that it fenced find it by themselves.

docs/catalog.md says so of a storage node. The only catalog and link node is lost. In the control the new machine
has its name and address."""

import shutil

from sites_by_hand import Sites, main
from verdict import need, until

OTHERS = ["s1", "s2", "h"]


def trial(s: Sites, control: bool) -> tuple[bool, str]:
    roles = "catalog,link,storage"
    s.site("east", {"e1": roles, "s1": "storage", "s2": "storage", "h": "host"})
    s.load("east", "shop", {"a": bytes(1 << 20)})
    s.run("site", "backup", "east", "backup.json")
    s.stop("e1")
    shutil.rmtree(s.home / "e1")
    name, lost = ("e1", []) if control else ("n1", ["--lost", "e1"])
    if not control:
        s.describe("east", name, roles)
    words = [*s.options(name), "--backup", "backup.json", "--force", *lost, *s.lose_config()]
    need(
        lambda: s.admitted("site", "init", "east", *words, "--write-config", s.config),
        90,
        "init",
        1,
    )
    s.start(name)
    need(lambda: s.status("east"), 90, "the rebuilt catalog")

    def missing() -> list[str]:
        up = {it["name"] for it in s.status("east")["nodes"] if it["up"]}
        return [it for it in OTHERS if it not in up]

    until(lambda: not missing(), 90, 1)
    return not missing(), f"of the nodes that run, `status` calls these down: {missing()}"


main(trial)
