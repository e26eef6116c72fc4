"""A project's credential must get the same refusal from a full destination, whether or not another project holds some of its bytes there."""

import os
import re

from api_calls import as_project, must
from cluster import cluster
from verdict import (
    CONTROL,
    conclude,
)


def trial(is_control):
    with cluster("--nodes", 3, "--hosts", 1, "--rtt", "10ms", "--capacity", "128MiB") as c:
        acme, rival = as_project(c, "acme"), as_project(c, "rival")

        def load(project, site, flock, **disks):
            for name, data in disks.items():
                (c.scratch / name).write_bytes(data)
            listed = ", ".join(
                f'{{ name = "{name}", image = "{c.scratch / name}" }}' for name in disks
            )
            (c.scratch / "flock.toml").write_text(
                f'name = "{flock}"\n[[vm]]\nname = "vm"\ndisks = [{listed}]\n'
            )
            must(project("import", c.scratch / "flock.toml", site))

        right, wrong, filler = os.urandom(8 << 20), os.urandom(8 << 20), os.urandom(64 << 20)
        load(
            rival,
            "west",
            "secret",
            own=os.urandom(72 << 20),
            held=os.urandom(8 << 20) if is_control else right,
        )
        needs = {}
        for name, guess in {"right": right, "wrong": wrong}.items():
            load(acme, "east", name, filler=filler, guess=guess)
            status, reply = acme("copy", f"east:{name}", "west", "--dry-run")
            if status == 0 or reply.get("code") != "full":
                raise RuntimeError(f"west was not too full: {reply}")
            figure = re.search(r"needs about ([\d.]+) MiB", reply["error"])
            needs[name] = float(figure[1]) if figure else 0
        return needs["wrong"] - needs[
            "right"
        ] < 4, f"MiB that west says a flock needs, by its guess at another project's 8 MiB: {needs}"


conclude(lambda: trial(CONTROL))
