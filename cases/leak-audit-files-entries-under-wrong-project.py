# Expected to fail: see the known issues in the README.
"""A project's admin must see the audit entries of its own project, and none about another project."""

import time

from api_calls import as_project, must
from cluster import cluster, noise
from verdict import CONTROL, conclude


def trial(is_control):
    with cluster("--nodes", 3, "--hosts", 1) as c:
        acme = as_project(c, "acme", "admin")
        (c.scratch / "shop.toml").write_text(
            f'name = "shop"\n[[vm]]\nname = "db"\ndisks = [{{ name = "d", image = "{noise(c.scratch / "d.raw", 1)}" }}]\n'
        )
        must(acme("import", c.scratch / "shop.toml", "east"))
        c.run("network", "set", "east", "private", "--bridge", "br7")
        # As in a shell that has exported FLOCKSHIFT_PROJECT=acme.
        left_over = [] if is_control else ["--project", "acme"]
        c.works("project", "set", "east", "rival", "--cpus", 64, *left_over)
        c.works(
            "network",
            "grant",
            "east",
            "private",
            "rival",
            "--mac-prefix",
            "52:54:00:0b",
            *left_over,
        )
        c.dev("link", "cut")
        job = must(acme("copy", "east:shop", "west", "--detach"))["job"]
        c.run("job", "cancel", job, *(["--project", "acme"] if is_control else []))
        time.sleep(1)
        seen = [
            f"{entry['path']} {entry['details']}"
            for entry in must(acme("audit", "east"))["entries"]
        ]
        foreign, has_cancel = (
            [line for line in seen if "rival" in line],
            any("/cancel" in line for line in seen),
        )
        return (
            has_cancel and not foreign,
            f"acme's admin sees {foreign}; it sees who cancelled its own job: {has_cancel}",
        )


conclude(lambda: trial(CONTROL))
