# Expected to fail: see the known issues in the README.
"""With `--json`, a `copy` or `job wait` that fails prints `code` and `error`, as every failed command does."""

from client_tools import SMALL, attempt
from cluster import cluster, noise
from verdict import CONTROL, conclude


def check() -> tuple[bool, str]:
    with cluster(*SMALL) as c:
        vms = {"db": {"root": noise(c.scratch / "a.raw", 1)}}
        for site, flock in (("east", "shop"), ("west", "shop"), ("east", "mail")):
            c.load(site, flock, vms, "monday")
        # The trigger: the failure is the job's, not the request's.
        replies = {"copy": attempt(c, "copy", "east:none" if CONTROL else "east:shop", "west")}
        c.dev("link", "cut")
        job = c.run("copy", "east:mail", "west", "--detach")["job"]
        c.dev("link", "heal") if CONTROL else None
        replies["job wait --timeout"] = attempt(
            c, "job", "wait", "east-none" if CONTROL else job, "--timeout", 1
        )
        assert all(status == 1 for status, _ in replies.values()), replies
        bad = [
            f"{name} gave code={r.get('code')}, error={str(r.get('error'))[:40]!r}"
            for name, (_, r) in replies.items()
            if not (r.get("code") and r.get("error"))
        ]
        return not bad, "with status 1, " + ("; ".join(bad) or "each gave a code and an error")


conclude(check)
