"""`rm --imports`, `export` and `launch --as`, repeated with the same `--request-id`, do not act again."""

from client_tools import SMALL, attempt, call
from cluster import cluster, noise
from verdict import CONTROL, conclude


def check() -> tuple[bool, str]:
    with cluster(*SMALL) as c:

        def repeat(*words: object) -> None:
            if not CONTROL:
                attempt(c, *words)

        def snapshots() -> int:
            return len(c.run("show", "east:shop")["snapshots"])

        seen = []
        c.load("east", "shop", {"db": {"root": noise(c.scratch / "a.raw", 1)}}, "monday")
        c.run("launch", "east:shop", "--disks-only")

        command = ("rm", "east:mail", "--imports", "--request-id", "one")
        c.run(*command)
        assert call(c, "east", "/v1/flocks/mail/import", {})[0] == 200
        repeat(*command)
        if not c.run("status", "east")["imports"]:
            seen.append("rm --imports ended an import that began after its first run")

        command = ("export", "east:shop", c.scratch / "out", "--force", "--request-id", "two")
        c.run(*command)
        before = snapshots()
        repeat(*command)
        if snapshots() > before:
            seen.append("export made a second snapshot")

        command = ("launch", "east:shop", "--as", "trial", "--disks-only", "--request-id", "three")
        c.run(*command)
        c.run("stop", "east:trial")
        c.run("rm", "east:trial", "--yes")
        before = snapshots()
        repeat(*command)
        if snapshots() > before:
            seen.append("launch --as made a second snapshot")
        return not seen, "with the same request id: " + ("; ".join(seen) or "nothing acted again")


conclude(check)
