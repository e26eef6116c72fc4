"""`ok-to-stop` refuses the only link node that reaches the other site while a flock is arriving, or its reads go on without that node.

Needs root."""

from partitioned_sites import connect, main
from slow_arrival import move_slowly
from two_link_nodes import Reader, found, judge_stop
from verdict import need


def trial(sites, control):
    found(sites)
    sites.run("site", "pair", "east", "west")
    image = move_slowly(sites, mib=64)
    reader = Reader(connect(sites, "west:shop", 60), image)
    if not control:
        sites.cut(["w2"], ["e1"])
    need(lambda: all(map(reader.reads, range(48, 64))), 60, "reads to go round w2")

    need(lambda: sites.status("west")["healthy"], 30, "status")
    state = sites.status("west")["state"]
    is_right, saw = judge_stop(sites, reader, control)
    return is_right, f"status was {state}; {saw}"


main(trial)
