"""`ok-to-stop` refuses the only link node that the other site can dial, or the reads of a flock that is arriving there go on without it.

Needs root."""

from partitioned_sites import connect, main
from slow_arrival import move_slowly
from two_link_nodes import Reader, found, judge_stop
from verdict import need


def trial(sites, control):
    found(sites)
    if not control:
        # As a firewall does that lets w2 out, but was never opened for it.
        syn = "tcp flags & (syn | ack) == syn"
        sites.drop([f"meta skgid {sites.group('e1')} ip daddr {sites.ip('w2')} {syn}"])
    sites.run("site", "pair", "east", "west")
    image = move_slowly(sites, mib=64, source="west", destination="east")
    reader = Reader(connect(sites, "east:shop", 60), image)
    need(lambda: all(map(reader.reads, range(48, 64))), 60, "reads through w1")

    return judge_stop(sites, reader, control)


main(trial)
