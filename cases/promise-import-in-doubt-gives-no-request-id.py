"""An import whose commit may have acted ends with an error that gives the request id to repeat it with."""

import contextlib
import re
import socket
import threading

from client_tools import SMALL, attempt, call
from cluster import Cluster, cluster, noise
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
        c.load("east", "shop", {"db": {"root": noise(c.scratch / "a.raw", 1)}}, "monday")
        noise(c.scratch / "a.raw", 1)

        def snapshots() -> int:
            return len(call(c, "east", "/v1/flocks/shop")[1]["snapshots"])

        config = (c.home / "config.toml").read_text()
        host, port = re.findall(r"https://([\d.]+):(\d+)", config)[0]
        proxy = front(c, host, int(port), lambda: snapshots() > 1)
        (c.home / "proxy.toml").write_text(
            re.sub(r"urls = .*", f'urls = ["https://{host}:{proxy}"]', config, count=1)
        )
        # The control loses the reply of a `snapshot` in the same way.
        words = (
            ["snapshot", "east:shop"]
            if CONTROL
            else ["import", c.scratch / "east-shop.toml", "east", "--update"]
        )
        status, reply = attempt(c, *words, "--config", c.home / "proxy.toml", timeout=160)
        assert status == 1 and snapshots() == 2, (status, reply)
        given = re.findall(r"--request-id ([\w-]+)", reply["error"])
        c.run(*words, *(["--request-id", given[0]] if given else []))
        seen = f"the {words[0]} was committed, its error gave {'an' if given else 'no'} id, and the repeat left {snapshots()} snapshots where 2 are right"
        return bool(given) and snapshots() == 2, seen


conclude(check)
