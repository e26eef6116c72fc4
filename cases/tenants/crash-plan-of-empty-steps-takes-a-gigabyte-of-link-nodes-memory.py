"""One project cannot exhaust a link node, which scale.md gives 4 GiB, and which may be a voter.

acme sends one plan whose steps are each `[]`. It must not raise the node's peak memory by 512 MiB. With --control each
step is `10`, so that the body is as long."""

from pathlib import Path

from api_calls import Api
from cluster import cluster
from verdict import CONTROL, conclude

STEPS, GROWTH_MIB_MAX = 890_000, 512
BODY = b'{"steps":[' + b",".join([b"10" if CONTROL else b"[]"] * STEPS) + b"]}"


def check() -> tuple[bool, str]:
    with cluster("--nodes", 1, "--hosts", 0) as c:
        acme = Api(c.home, "east").credential("ops", "operator", "acme")
        (node,) = c.nodes("east", "link")

        def peak_mib() -> int:
            status = Path(f"/proc/{node['pid']}/status").read_text()
            return int(status.split("VmHWM:")[1].split()[0]) >> 10

        before = peak_mib()
        status, _ = acme.call("POST", "/v1/plans", BODY, timeout=600)
        grown = peak_mib() - before
        return grown < GROWTH_MIB_MAX, f"it got {status}, and raised the peak by {grown} MiB"


conclude(check)
