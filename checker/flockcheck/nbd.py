"""A small NBD client: fixed newstyle, structured replies, one request at a time."""

import asyncio
import struct
from collections.abc import Awaitable, Callable
from enum import IntEnum
from urllib.parse import parse_qs, unquote, urlsplit

Dial = Callable[[str], Awaitable[tuple[asyncio.StreamReader, asyncio.StreamWriter]]]

_OPTION_MAGIC = 0x49484156454F5054
_REQUEST_MAGIC = 0x25609513
_SIMPLE_MAGIC = 0x67446698
_GO, _STRUCTURED_REPLY, _SET_META_CONTEXT = 7, 8, 10
_DATA, _HOLE, _STATUS = 1, 2, 5
_READS_AS_ZERO = 2


class Command(IntEnum):
    READ = 0
    WRITE = 1
    DISCONNECT = 2
    FLUSH = 3
    TRIM = 4
    WRITE_ZEROES = 6
    BLOCK_STATUS = 7


class Refused(Exception):
    """The server answered with an error."""


FAILURES = (Refused, OSError, asyncio.IncompleteReadError)


def _counted(text: bytes) -> bytes:
    return struct.pack(">I", len(text)) + text


class Connection:
    def __init__(self, reader: asyncio.StreamReader, writer: asyncio.StreamWriter) -> None:
        self._reader, self._writer = reader, writer

    @classmethod
    async def open(cls, uri: str, dial: Dial) -> "Connection":
        parts = urlsplit(uri)
        self = cls(*await dial(parse_qs(parts.query)["socket"][0]))
        try:
            await self._take(">QQH")
            self._writer.write(struct.pack(">I", 3))
            export = _counted(unquote(parts.path[1:]).encode())
            await self._option(_STRUCTURED_REPLY, b"")
            query = struct.pack(">I", 1) + _counted(b"base:allocation")
            await self._option(_SET_META_CONTEXT, export + query)
            await self._option(_GO, export + bytes(2))
        except BaseException:
            self.hang_up()
            raise
        return self

    def close(self) -> None:
        """Leaves cleanly, which shows the host that no guest is behind this connection."""
        self._writer.write(struct.pack(">IHHQQI", _REQUEST_MAGIC, 0, Command.DISCONNECT, 0, 0, 0))
        self._writer.close()

    def hang_up(self) -> None:
        self._writer.transport.abort()

    async def read(self, offset: int, length: int) -> bytes:
        # Bytes that no part of the reply covers must not pass for zeros.
        data = bytearray(b"\xff" * length)
        for kind, body in await self.request(Command.READ, offset, length):
            at = int.from_bytes(body[:8]) - offset
            part = body[8:] if kind == _DATA else bytes(int.from_bytes(body[8:]))
            data[at : at + len(part)] = part
        return bytes(data)

    async def holes(self, offset: int, length: int) -> list[range]:
        """The byte ranges that the server says read as zeros."""
        holes, stop = [], offset + length
        for _, body in await self.request(Command.BLOCK_STATUS, offset, length):
            for size, flags in struct.iter_unpack(">II", body[4:]):
                if flags & _READS_AS_ZERO:
                    holes.append(range(offset, min(offset + size, stop)))
                offset += size
        return holes

    async def request(
        self, command: Command, offset: int, length: int, data: bytes = b"", fua: bool = False
    ) -> list[tuple[int, bytes]]:
        header = struct.pack(">IHHQQI", _REQUEST_MAGIC, fua, command, 0, offset, length)
        self._writer.write(header + data)
        parts: list[tuple[int, bytes]] = []
        error, done = 0, 0
        while not done:
            if await self._take(">I") == (_SIMPLE_MAGIC,):
                error, _ = await self._take(">IQ")
                break
            done, kind, _, size = await self._take(">HHQI")
            body = await self._reader.readexactly(size)
            if kind & 0x8000:
                error = int.from_bytes(body[:4])
            elif kind in (_DATA, _HOLE, _STATUS):
                parts.append((kind, body))
        if error:
            raise Refused(f"{command.name} got error {error}")
        return parts

    async def _option(self, option: int, data: bytes) -> None:
        self._writer.write(struct.pack(">QI", _OPTION_MAGIC, option) + _counted(data))
        kind = 0
        while kind != 1:
            _, _, kind, size = await self._take(">QIII")
            body = await self._reader.readexactly(size)
            if kind & 0x8000_0000:
                raise Refused(f"option {option} refused: {body!r}")

    async def _take(self, layout: str) -> tuple[int, ...]:
        return struct.unpack(layout, await self._reader.readexactly(struct.calcsize(layout)))
