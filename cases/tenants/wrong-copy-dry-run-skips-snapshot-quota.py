"""`copy --dry-run` must refuse what the copy itself would: here, a snapshot past the source's quota."""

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
        acme = import_as_acme(c)
        uri = uris(must(acme("launch", "east:shop", "--disks-only")))["db", "d"]
        subprocess.run(
            ["qemu-io", "-f", "raw", "-c", "write -P 1 0 4k", uri], check=True, capture_output=True
        )
        must(acme("stop", "east:shop"))
        c.run("project", "set", "east", "acme", "--snapshots", 2 if is_control else 1)

        def both():
            return [acme("copy", "east:shop", "west", *flag) for flag in (["--dry-run"], [])]

        def said(result):
            return result[1]["error"][:95] if result[0] else "ok"

        dry, real = both()
        return dry[0] == real[0], f"the dry run: {said(dry)}; the copy: {said(real)}"


conclude(lambda: trial(CONTROL))
