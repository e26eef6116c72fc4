"""A clone or copy of a running flock that a quota refuses must change nothing, and so must leave no snapshot behind."""

import subprocess

from api_calls import must
from cluster import cluster, uris
from project_flock import import_as_acme
from verdict import (
    CONTROL,
    conclude,
)


def trial(is_control):
    with cluster("--nodes", 3, "--hosts", 1, "--rtt", "10ms") as c:
        acme = import_as_acme(c, "--snapshot", "first")
        c.run("project", "set", "east", "acme", "--cpus", 1, "--snapshots", 5)
        c.run("project", "set", "west", "acme", "--disk", "1MiB")
        uri = uris(must(acme("launch", "east:shop", "--disks-only")))["db", "d"]

        def names():
            return [one["name"] for one in must(acme("show", "east:shop"))["snapshots"]]

        # The control names a snapshot, so that neither command has to cut one.
        source, left = "east:shop@first" if is_control else "east:shop", {"launch": 0, "copy": 0}
        for i, words in enumerate(
            [("launch", source, "--as", "test", "--disks-only"), ("copy", source, "west")] * 2
        ):
            subprocess.run(
                ["qemu-io", "-f", "raw", "-c", f"write -P {i + 1} 0 4k", uri],
                check=True,
                capture_output=True,
            )
            before = len(names())
            status, reply = acme(*words)
            if status == 0 or "quota" not in reply["error"]:
                raise RuntimeError(f"{words} was not refused by a quota: {reply}")
            left[words[0]] += len(names()) - before
        status, reply = acme("snapshot", "east:shop")
        then = reply["error"][:95] if status else "ok"
        return not any(
            left.values()
        ), f"snapshots left by two refusals of each: {left}; the user's own next snapshot: {then}"


conclude(lambda: trial(CONTROL))
