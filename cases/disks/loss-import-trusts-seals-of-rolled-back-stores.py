"""An import that is acknowledged reads back whole, also after three nodes' stores went back to older copies together."""

import shutil
import time
from pathlib import Path

from cluster import cluster, noise, same_image
from verdict import CONTROL, report


def await_health(c):
    for _ in range(90):
        if c.works("status", "east") and c.run("status", "east")["healthy"]:
            return
        time.sleep(1)
    raise RuntimeError("east did not become healthy")


def main():
    with cluster("--nodes", 6, "--hosts", 1) as c:
        image = noise(c.scratch / "a.raw", 48)
        names = [n["name"] for n in c.nodes("east", "storage")[3:]]  # None of these votes.

        def restart(between):
            nodes = [n for n in c.nodes("east", "storage") if n["name"] in names]
            for n in nodes:
                c.kill(n)
            for n in nodes:
                between(Path(n["data_dir"]), c.scratch / n["name"])
            for n in nodes:
                c.dev("start", n["name"])
            await_health(c)

        # A store that is wholly empty is noticed, so there is older data.
        c.load("east", "older", {"v": {"a": noise(c.scratch / "b.raw", 8)}}, "s")
        await_health(c)
        restart(shutil.copytree)
        c.load("east", "first", {"v": {"a": image}}, "s")
        await_health(c)
        c.run("rm", "east:first", "--yes")
        restart(lambda data, old: CONTROL or shutil.rmtree(data) or old.rename(data))
        try:
            c.load("east", "second", {"v": {"a": image}}, "s")
        except RuntimeError as error:
            return 0, f"the import was refused: {error}"
        if c.works("export", "east:second@s", c.scratch / "out", timeout=100) and same_image(
            image, c.scratch / "out/v/a.raw"
        ):
            return 0, "the acknowledged import reads back whole"
        return 1, "an import acknowledged on a healthy site cannot be exported: chunks are missing"


report(main)
