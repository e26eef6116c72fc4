# Expected to fail: see the known issues in the README.
"""A `credential create` that may have acted gives the request id to repeat it with, so that its token can still be had."""

import contextlib
import re
import socket
import threading

from client_tools import SMALL, attempt, call
from cluster import Cluster, cluster
from verdict import (
    CONTROL,
    conclude,
)


def front(c: Cluster, host: str, port: int, is_done) -> int:
    """A TCP proxy to one link node. It dies, as that node might, between the change and its reply."""
    listener = socket.create_server((host, 0))
    sockets = [listener]

    def pump(source: socket.socket, sink: socket.socket, is_reply: bool) -> None:
        try:
            while data := source.recv(65536):
                if is_reply and is_done():
                    for one in sockets:
                        with contextlib.suppress(OSError):
                            one.shutdown(socket.SHUT_RDWR)
                    return
                sink.sendall(data)
        except OSError:
            pass

    def serve() -> None:
        try:
            while True:
                client, server = listener.accept()[0], socket.create_connection((host, port))
                sockets.extend([client, server])
                for ends in ((client, server, False), (server, client, True)):
                    threading.Thread(target=pump, args=ends, daemon=True).start()
        except OSError:
            pass

    threading.Thread(target=serve, daemon=True).start()
    return int(listener.getsockname()[1])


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
