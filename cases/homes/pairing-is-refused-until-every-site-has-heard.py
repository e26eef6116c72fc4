"""A new site joins only once every listed site has stored it, and a pairing that was refused leaves it in no list.

The pairings are west-east and east-north, and west is down. In the control the operator gives west up, and otherwise it
comes back. A restore of west to before the pairing must not make it forget south."""

from chained_sites import chain
from partitioned_sites import ALL
from passed_on_holes import restore
from sites_by_hand import Sites, main
from two_homes import listed
from verdict import need, until

WAY_OUT = "site unpair north west --force"


def trial(s: Sites, control: bool) -> tuple[bool, str]:
    chain(s, "west", "east", "north")
    s.site("south", {"south1": ALL})
    s.run("site", "backup", "west", "backup.json")
    s.stop("west1")
    is_paired, said = s.attempt("site", "pair", "north", "south")
    if is_paired or WAY_OUT not in str(said):
        return False, f"with west down, the pairing said: {said}"
    if told := [site for site in ("east", "north") if "south" in listed(s, site)]:
        return False, f"the pairing was refused, and south is listed at {told}"
    if control:
        s.run(*WAY_OUT.split())
        s.run("site", "pair", "north", "south")
        return "south" in listed(s, "east"), f"east lists {listed(s, 'east')}"
    s.start("west1")
    need(lambda: s.status("west"), 60, "west")
    s.run("site", "pair", "north", "south")
    s.stop("east1", "north1", "south1")
    restore(s, "west", "backup.json")
    until(lambda: "south" in listed(s, "west"), 20)
    return listed(s, "west") == {"east", "north", "south"}, f"west lists {listed(s, 'west')}"


main(trial)
