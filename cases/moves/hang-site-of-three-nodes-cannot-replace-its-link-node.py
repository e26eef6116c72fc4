"""A site of only three nodes, all voters, can give another the role of its lost link node.

Mistakes in node.toml stop no node, and the site then regains its third voter and copies to another."""

import time

from link_role import replace_among_three_voters
from partitioned_sites import ALL, put, text_of
from sites_by_hand import main
from verdict import until


def trial(s, control):  # In the control e2 has the link role from the start.
    def pair():
        s.site("west", {"w1": ALL})
        s.run("site", "pair", "east", "west")

    def blunder():
        settings, taken = s.home / "e2/node/node.toml", s.nodes["e2"]["address"]
        sound = settings.read_text()
        linked = sound.replace("roles = [", 'roles = ["link", ')
        for lines in "[", "", f'api_address = "{taken}"\nwan_address = "{taken}"\n':
            settings.write_text(lines + linked)
            time.sleep(3)
        settings.write_text(sound)

    others = {"e2": ALL} if control else {}
    answers, saw = replace_among_three_voters(s, others, "e2", None, pair, blunder)
    if not answers:
        return False, saw
    s.run("node", "remove", "east", "e1", "--force")
    s.join("east", "e4", "catalog,storage")
    if not until(lambda: s.voters("e2") == ["e2", "e3", "e4"], 60):
        return False, f"the voters are {s.voters('e2')}"
    s.run("launch", "east:shop", "--disks-only")
    put(s, "east:shop", "later")
    s.run("snapshot", "east:shop@two")
    copied, said = s.attempt("copy", "east:shop@two", "west")
    return copied and text_of(
        s.export("west:shop@two")["a"]
    ) == "later", f"the copy: {copied or said}"


main(trial)
