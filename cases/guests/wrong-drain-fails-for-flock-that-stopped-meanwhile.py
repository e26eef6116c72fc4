"""`node drain --wait` of a host succeeds, and no job fails, if a `stop` or `move` that was under way takes the host's last VM away.

In the control the drain begins once that has ended."""

from concurrent.futures import ThreadPoolExecutor

from cluster import cluster
from two_sites import attempt, jobs, make
from verdict import CONTROL, conclude, need


def errors_beside(*command):
    with cluster("--nodes", 3, "--hosts", 2, "--rtt", "10ms") as c, ThreadPoolExecutor() as pool:
        make(c, mib=1)  # It has no system, so it ignores the request to shut down.
        host = c.run("launch", "east:shop")["vms"][0]["host"]
        stop = pool.submit(c.run, *command, "--force", "--timeout", "6s")
        need(lambda: "stopping the VMs" in [it["step"] for it in jobs(c, "east")], 60, "the stop")
        if CONTROL:
            stop.result()
        need(lambda: CONTROL or not stop.done(), 0, "a stop that is under way")
        _, error = attempt(c, "node", "drain", "east", host, "--wait")
        stop.result()
        need(lambda: all(job["ended"] for job in jobs(c, "east")), 30, "the jobs to end")
        failed = [job["error"] for job in jobs(c, "east") if job["state"] == "failed"]
        return [error, *failed] if error else failed


def check():
    errors = errors_beside("stop", "east:shop") + errors_beside("move", "east:shop", "west")
    return not errors, f"errors of the drains and their jobs: {errors}"


conclude(check)
