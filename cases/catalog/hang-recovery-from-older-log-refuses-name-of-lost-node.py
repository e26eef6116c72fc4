"""`site recover --lost` goes on from any log, also if a storage node that is lost joined after that log's end.

The voter c3 is off while s2 joins. A power cut then takes every machine down, and only c3, s1 and the host come back.
The site has no backup. In the control c3 stays up until the power cut."""

from sites_by_hand import Sites, main
from verdict import need, until


def trial(s: Sites, control: bool) -> tuple[bool, str]:
    s.site("east", {"c1": "catalog,link", "s1": "storage", "h": "host"}, apart=True)
    last, *others = reversed(s.voters("c1"))
    s.load("east", "shop", {"a": bytes(1 << 20)})
    if not control:
        s.run("node", "maintenance", "east", last, "on")
        s.stop(last)
    s.join("east", "s2", "storage")
    address = s.nodes["s2"]["address"]
    need(lambda: address in (s.home / "s1/node/roster.json").read_text(), 60, "the new roster")

    s.stop(*s.nodes)
    for name in last, "s1", "h":
        s.start(name)
    need(lambda: all(map(s.listens, [last, "s1", "h"])), 60, "the survivors to listen")
    words = ["site", "recover", "--dir", s.home / last / "node", "--lost", *others]
    if not (said := until(lambda: s.run(*words, "s2"), 15, 2)):
        named, left_out = s.attempt(*words, "s2"), s.attempt(*words)
        if not named[0] and not left_out[0]:
            return False, f"with s2 named: {named[1]}; without it: {left_out[1]}"
    return True, f"it recovers: {said}"


main(trial)
