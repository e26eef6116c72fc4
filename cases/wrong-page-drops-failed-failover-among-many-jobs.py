# Expected to fail: see the README's known issues.
"""With over 150 jobs, `/v1/night` still lists a failed `site failover`, or counts it in the totals."""

import json
import os
from concurrent.futures import ThreadPoolExecutor

from site_reports import get
from sites_by_hand import main
from verdict import SetUpFailed


def trial(s, control):  # In the control there are only ten copies before it.
    def copy(_):
        s.run("copy", "east:shop@one", "west")

    s.found_pair()
    s.load("east", "shop", {"a": os.urandom(4096)})
    copy(0)
    with ThreadPoolExecutor(8) as pool:
        list(pool.map(copy, range(9 if control else 150)))
    s.run("project", "set", "west", "default", "--cpus", 0)
    s.stop("e1")
    s.attempt("site", "failover", "east", "west", "--force")
    failed = s.run("job", "ls", "west", "--state", "failed")["jobs"]
    if [job["kind"] for job in failed] != ["failover"]:
        raise SetUpFailed(f"the failover alone should have failed: {failed}")

    night = json.loads(get(s, "west", "/v1/night"))
    listed = sum(job["state"] == "failed" for job in night["jobs"])
    return listed + night["unlisted"]["failed"] > 0, (
        f"the failover failed; the page gets {len(night['jobs'])} jobs of which {listed} failed, "
        f"and {night['unlisted']['jobs']} unlisted of which {night['unlisted']['failed']} failed"
    )


main(trial)
