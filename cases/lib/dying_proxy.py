"""Loses the reply to a request that has acted."""

import contextlib
import socket
import threading

from cluster import Cluster


def front(c: Cluster, host: str, port: int, is_done, returns: bool = False) -> int:
    """A TCP proxy to one link node. It dies, as that node might, between the change and its reply.

    If it `returns`, it goes on taking new connections.
    """
    listener = socket.create_server((host, 0))
    sockets = [] if returns else [listener]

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
