"""`site recover` loses nothing if one of three voters runs and cannot read its file after a power cut. That voter then rejoins.

Needs cc. In the control the error passes first."""

from sites_by_hand import main
from unreadable_catalog import VOTERS, Voters
from verdict import until


def trial(s, control):
    voters = Voters(s)
    s.stop(*VOTERS)
    s.clear_memory(*VOTERS)
    voters.restart_with_passing_error("c0")
    s.start("c1"), s.start("c2")
    if control:
        voters.sectors.write_text("")
    s.attempt("ls", "east", timeout=6)
    worked, said = s.attempt("site", "recover", "--dir", s.home / "c1/node")
    if not (worked and said["lost_nothing"]):
        return False, f"two voters are whole, and the command says: {said}"
    if not until(lambda: s.status("east")["healthy"], 90):
        return False, f"the site is not healthy: {s.attempt('status', 'east')[1]}"
    worked, said = s.attempt("export", "east:early@one", s.home / "out")
    return worked, f"the site is healthy; export of the confirmed snapshot: {said}"


main(trial)
