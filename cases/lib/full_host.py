"""A host that has no room for more VMs."""

import resource
from collections.abc import Iterator
from contextlib import contextmanager

from sites_by_hand import Sites
from verdict import need


@contextmanager
def full(s: Sites, host: str) -> Iterator[None]:
    agent, site = s.nodes[host]["process"].pid, s.nodes[host]["site"]
    limits = resource.prlimit(agent, resource.RLIMIT_NOFILE)
    resource.prlimit(agent, resource.RLIMIT_NOFILE, (3, limits[1]))
    need(lambda: f"{host} takes no more VMs" in str(s.status(site)["problems"]), 60, "a full host")
    yield
    resource.prlimit(agent, resource.RLIMIT_NOFILE, limits)


def await_stall(s: Sites, site: str) -> None:
    need(lambda: "no host has room" in str(s.run("job", "ls", site)), 60, "a job to wait for room")
