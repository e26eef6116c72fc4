"""The source may `rm` a flock as soon as `move` returns, and all of it still arrives.

That holds too if the destination salvages the flock during an outage of the link. The source's job
still pins all the data when the link heals, and hears that it is needed for holes. The link is capped,
so the source collects before they are filled. The control leaves out the salvage."""

from cluster import cluster
from nbd import NbdError
from salvaged import BLOCK, MIB, connect, write
from two_sites import make
from verdict import CONTROL, conclude, need, until


def is_whole(c):
    shown = c.run("show", "west:shop")
    return not shown["missing_bytes"] and not shown["depends_on_source"]


def check():
    with cluster("--nodes", 3, "--hosts", 1, "--rtt", "10ms", "--link", "1gbit") as c:
        truth = bytearray(make(c, mib=16)["a"]["d"].read_bytes())
        c.run("link", "cap", "east", "west", "500kbit")
        job = c.run("move", "east:shop", "west", "--disks-only")["job"]
        c.run("rm", "east:shop", "--yes")
        write(c, "west:shop", truth, 5 * MIB, BLOCK)

        c.dev("link", "cut")
        if not CONTROL:
            need(lambda: c.run("salvage", "west:shop")["incomplete"], 0, "holes")
        c.dev("link", "heal")

        def jobs():
            return c.run("job", "ls", "east")["jobs"]

        until(lambda: any(it["job"] == job and it["ended"] for it in jobs()), 15)
        freed = sum(c.run("gc", "east")["bytes_freed"] for _ in range(3))

        c.run("link", "cap", "east", "west", "off")
        until(lambda: is_whole(c), 30, 0.5)
        left = c.run("show", "west:shop")["missing_bytes"]
        try:
            with connect(c, "west:shop") as disk:
                got = b"".join(disk.read(at, MIB) for at in range(0, len(truth), MIB))
        except NbdError as error:
            return False, f"east freed {freed} bytes, and {left} are missing for good: {error}"
        return got == truth, f"all of it arrived; the disk reads right: {got == truth}"


conclude(check)
