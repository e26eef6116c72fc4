"""A small NBD client, so that checks read disks without any of the product's code."""

from __future__ import annotations

import socket
import struct
from contextlib import suppress
from urllib.parse import parse_qs, unquote, urlparse

READ, WRITE, DISCONNECT, FLUSH = 0, 1, 2, 3
OPTION_MAGIC, OPT_GO, REP_ACK, REP_INFO = 0x49484156454F5054, 7, 1, 3


class NbdError(Exception):
    pass


class Disk:
    _goodbye = struct.pack(">IHHQQI", 0x25609513, 0, DISCONNECT, 1, 0, 0)

    def __init__(self, uri: str, timeout: float = 120) -> None:
        parts = urlparse(uri)
        if parts.scheme == "nbd+unix":
            self.sock = socket.socket(socket.AF_UNIX)
            self.sock.connect(parse_qs(parts.query)["socket"][0])
        elif (
            parts.scheme == "nbd"
            and parts.hostname
            and (parts.hostname == "localhost" or parts.hostname.startswith("127."))
        ):
            self.sock = socket.create_connection((parts.hostname, parts.port or 10809))
            self.sock.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        else:
            raise NbdError(f"not a local NBD address: {uri}")
        self.sock.settimeout(timeout)
        self._take(18)
        name = unquote(parts.path[1:]).encode()
        body = struct.pack(">I", len(name)) + name + b"\0\0"
        self.sock.sendall(struct.pack(">IQII", 1, OPTION_MAGIC, OPT_GO, len(body)) + body)
        while True:
            _, _, kind, length = struct.unpack(">QIII", self._take(20))
            data = self._take(length)
            if kind == REP_ACK:
                break
            if kind != REP_INFO:
                raise NbdError(f"export refused: {data!r}")
            if data[:2] == b"\0\0":
                self.size: int = struct.unpack(">Q", data[2:10])[0]

    def read(self, offset: int, length: int) -> bytes:
        self._request(READ, offset, length)
        return self._take(length)

    def write(self, offset: int, data: bytes) -> None:
        self._request(WRITE, offset, len(data), data)

    def flush(self) -> None:
        self._request(FLUSH, 0, 0)

    def close(self) -> None:
        """Leaves cleanly, which shows the host that no guest is behind this connection."""
        with suppress(OSError):
            self.sock.setblocking(False)
            self.sock.send(self._goodbye)
        self.hang_up()

    def hang_up(self) -> None:
        """Leaves as a client does that crashes, or loses its connection."""
        self.sock.close()

    def __del__(self) -> None:
        if hasattr(self, "sock"):
            self.close()

    def _request(self, kind: int, offset: int, length: int, data: bytes = b"") -> None:
        self.sock.sendall(struct.pack(">IHHQQI", 0x25609513, 0, kind, 1, offset, length) + data)
        error = struct.unpack(">IIQ", self._take(16))[1]
        if error:
            raise NbdError(f"error {error} at offset {offset}")

    def _take(self, count: int) -> bytes:
        buffer = bytearray(count)
        view = memoryview(buffer)
        while view:
            got = self.sock.recv_into(view)
            if not got:
                raise NbdError("connection closed")
            view = view[got:]
        return bytes(buffer)
