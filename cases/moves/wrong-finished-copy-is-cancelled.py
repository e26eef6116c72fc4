"""A copy that `job show` has called done cannot be cancelled, though its source has yet to hear. Needs root."""

import os

from partitioned_sites import jobs_end, main
from verdict import need


def trial(s, control):  # In the control the source hears at once.
    s.found_pair()
    s.load("east", "shop", {"a": os.urandom(1 << 20)})
    s.run("job", "limits", "west", "--copies", 0)
    job = s.run("copy", "east:shop@one", "west", "--detach")["job"]
    need(lambda: s.run("job", "ls", "west")["jobs"], 60, "the offer")
    s.drop([] if control else [f"meta skgid {s.group('e1')} ip daddr {s.ip('w1')}"])
    # The answer to a letter from before the cut could still bring the news.
    need(lambda: control or s.run("job", "ls", "east")["jobs"][0]["stalled"], 60, "the stall")
    s.run("job", "limits", "west", "--copies", 1)
    need(lambda: s.run("job", "show", job)["state"] == "done", 60, "the copy")
    is_cancelled, said = s.attempt("job", "cancel", job)
    s.heal()
    jobs_end(s, "east")
    ends = [s.run("job", "ls", site)["jobs"][0]["state"] for site in ("east", "west")]
    is_right = ends == ["done"] * 2 and "already ended" in said
    return is_right, f"the sites say {ends}; the cancel: {is_cancelled or said}"


main(trial)
