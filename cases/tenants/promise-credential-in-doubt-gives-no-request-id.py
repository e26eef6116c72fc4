"""A `credential create` that may have acted gives the request id to repeat it with, so that its token can still be had."""

import re

from client_tools import SMALL, attempt, call
from cluster import cluster
from dying_proxy import front
from verdict import (
    CONTROL,
    conclude,
)


def check() -> tuple[bool, str]:
    with cluster(*SMALL) as c:

        def exists() -> bool:
            return any(
                one["name"] == "ci" for one in call(c, "east", "/v1/credentials")[1]["credentials"]
            )

        config = (c.home / "config.toml").read_text()
        host, port = re.findall(r"https://([\d.]+):(\d+)", config)[0]
        proxy = front(c, host, int(port), lambda: not CONTROL and exists())
        (c.home / "proxy.toml").write_text(
            re.sub(r"urls = .*", f'urls = ["https://{host}:{proxy}"]', config, count=1)
        )
        words = ["credential", "create", "east", "ci", "--role", "operator"]
        status, reply = attempt(c, *words, "--config", c.home / "proxy.toml")
        assert exists(), (status, reply)
        if status == 0:
            return "token" in reply, "the token was printed"
        given = re.findall(r"--request-id ([\w-]+)", reply["error"])
        status, again = attempt(c, *words, *(["--request-id", given[0]] if given else []))
        return (
            status == 0,
            f"the credential exists, its error gave {'an' if given else 'no'} id ({reply['error'][:40]}...), and the repeat exited {status}: {again.get('error')}",
        )


conclude(check)
