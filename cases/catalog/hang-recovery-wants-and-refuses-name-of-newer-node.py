"""`site recover --lost` takes the name of each storage node that it waits for, even one that its log lacks.

The operator follows "Giving a restore up" in docs/catalog.md. The link node `l` has followed the restored catalog
and holds none, and s4 has joined that catalog. In the control no node joins."""

from sites_by_hand import Sites, main
from verdict import need, until


def trial(s: Sites, control: bool) -> tuple[bool, str]:
    stores = ["s1", "s2", "s3"]
    s.site("east", {"c1": "catalog,link", "l": "link", **dict.fromkeys(stores, "storage")}, True)
    voters = s.voters("c1")
    s.run("site", "backup", "east", "backup.json")
    s.load("east", "newer", {"a": bytes(1 << 20)})
    old_config = s.config.read_text()

    s.stop(*voters, "s1")
    s.restore("s1", s.home / "backup.json", voters)
    s.start("s1")
    need(lambda: s.token("east"), 90, "the restored catalog")
    if not control:
        s.join("east", "s4", "storage")
        stores.append("s4")
        address = s.nodes["s4"]["address"]
        need(lambda: address in (s.home / "l/node/roster.json").read_text(), 60, "the new roster")

    s.stop(*s.nodes)
    for name in *voters, "l":
        s.start(name)
    need(lambda: all(map(s.listens, [*voters, "l"])), 60, "the old voters to listen")
    s.config.write_text(old_config)
    words = ["site", "recover", "--dir", s.home / "c1/node", "--lost"]
    if not until(lambda: s.run(*words, *stores), 15, 2):
        named, left_out = s.attempt(*words, *stores), s.attempt(*words, "s1", "s2", "s3")
        if not named[0] and not left_out[0]:
            return False, f"with s4 named: {named[1]}; without it: {left_out[1]}"
    found = until(lambda: s.run("ls", "east:newer"), 90)
    return bool(found), f"the old catalog serves the flock that the backup lacks: {bool(found)}"


main(trial)
