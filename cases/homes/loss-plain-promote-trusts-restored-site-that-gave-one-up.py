"""A plain `promote` is refused at each site, if west forgot passing the flock to south, which passed it to north and is lost.

In the control west is not restored."""

from chained_sites import chain, pass_on
from held_hand_over import launch_shop, write_at_both
from sites_by_hand import main
from verdict import need


def trial(s, control):
    def answer(site: str) -> str | None:
        is_done, said = s.attempt("promote", f"{site}:shop", timeout=20)
        return "taken" if is_done else "refused" if "site south, which was" in said else None

    chain(s, "east", "west", "south", "north")
    launch_shop(s)
    pass_on(s, "east", "west", "east")
    s.run("site", "backup", "west", "backup.json")
    pass_on(s, "east", "west", "south", "north")
    s.stop("south1")
    if not control:
        s.stop("west1"), s.restore("west1", "backup.json"), s.start("west1")
    need(lambda: s.run("site", "unpair", "west", "south", "--force"), 60, "the unpairing")
    for site in "east", "west":
        if need(lambda site=site: answer(site), 60, "an answer") == "taken":
            s.run("launch", f"{site}:shop", "--disks-only")
            return write_at_both(s, site, "north")
    return True, "both sites ask for --force"


main(trial)
