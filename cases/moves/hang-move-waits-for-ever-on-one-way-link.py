"""A `move` without --detach ends by itself if its destination cannot dial back, and so can never take the offer. Needs root."""

import os

from partitioned_sites import main


def trial(s, control):  # In the control the link is cut both ways.
    s.found_pair()
    s.load("east", "shop", {"a": os.urandom(1 << 20)})
    s.run("launch", "east:shop", "--disks-only")
    if control:
        s.cut_link()
    else:
        s.drop([f"meta skgid {s.group('w1')} ip daddr {s.ip('e1')}"])
    _, said = s.attempt("move", "east:shop", "west", timeout=75)
    job = s.run("job", "ls", "east")["jobs"][0]
    return bool(job["ended"]), f"move: {said:.40}. Its job is {job['state']}: {job['error']}"


main(trial)
