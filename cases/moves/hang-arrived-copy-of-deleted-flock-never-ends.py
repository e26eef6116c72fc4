"""A copy that has all arrived ends once its restored source answers, also if its flock was deleted meanwhile."""

import os

from partitioned_sites import jobs_end
from sites_by_hand import main
from verdict import need, until


def trial(s, control):  # In the control the flock is not deleted.
    def jobs():
        return s.run("job", "ls", "west")["jobs"]

    s.found_pair()
    image = os.urandom(1 << 20)
    s.load("east", "shop", {"a": image})
    s.run("copy", "east:shop@one", "west")  # So the next needs no link.
    jobs_end(s, "west")
    s.run("site", "backup", "east", "backup.json")
    s.run("project", "set", "west", "default", "--jobs", 1)
    s.run("job", "limits", "west", "--copies", 0)
    s.run("snapshot", "east:shop@two")
    s.run("copy", "east:shop@two", "west", "--detach")
    need(lambda: len(jobs()) == 2, 60, "the offer")
    s.stop("e1")
    s.run("job", "limits", "west", "--copies", 1)
    need(lambda: s.export("west:shop@two") == {"a": image}, 60, "the snapshot")
    if not control:
        s.run("rm", "west:shop", "--yes")
    s.restart_restored("e1", s.home / "backup.json")
    jobs_end(s, "east")
    until(lambda: jobs()[1]["ended"], 30)
    job = jobs()[1]
    worked, said = s.attempt("copy", "east:shop@one", "west")
    saw = f"the job is {job['state']}: {job['error']}. The next copy: {worked or said}"
    return bool(job["ended"] and worked), saw


main(trial)
