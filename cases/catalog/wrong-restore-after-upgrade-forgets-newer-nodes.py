"""A restore learns of the nodes that are newer than its backup from rosters that list members and no keepers.

In the control the rosters stay as this build stored them."""

import json

from newer_nodes import NEW, found, grow
from sites_by_hand import Sites, main
from verdict import need


def without_keepers(fields: dict) -> dict:
    return {name: value for name, value in fields.items() if name != "keepers"}


def trial(s: Sites, control: bool) -> tuple[bool, str]:
    def report():
        return " ".join(it for it in s.status("east")["problems"] if "f@one" in it)

    found(s)
    s.run("site", "backup", "east", "backup.json")
    grow(s)
    s.stop(*s.nodes)
    for roster in [] if control else s.home.glob("*/node/roster.json"):
        roster.write_text(json.dumps(json.loads(roster.read_text(), object_hook=without_keepers)))
    s.restore("head", s.home / "backup.json")
    for name in s.nodes:
        s.start(name)
    said = need(report, 90, "a survey")
    return all(name in said for name in NEW), said


main(trial)
