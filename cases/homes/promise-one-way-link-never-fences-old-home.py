"""An old home that keeps talking to the promoted site about a copy is fenced, though that site cannot call it back.

In the control the link comes back in both directions."""

from one_way_link import is_east_fenced, stall_next_copy
from partitioned_sites import main
from verdict import need


def trial(s, control):
    def copies(site):
        return [
            j for j in s.run("job", "ls", site)["jobs"] if j["kind"] == "copy" and not j["ended"]
        ]

    stall_next_copy(s)
    need(lambda: any(j["state"] == "stalled" for j in copies("west")), 60, "a stalled copy")
    s.run("promote", "west:shop", "--force")
    s.run("launch", "west:shop", "--disks-only")
    if control:
        s.heal()
    if is_east_fenced(s):
        return True, "east is fenced"
    return False, f"both sites take writes; east's copy says: {copies('east')[0]['error']}"


main(trial)
