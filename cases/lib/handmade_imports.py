"""Imports through the routes of docs/api.md, "Imports and exports", with pages written by hand (docs/formats.md)."""

from __future__ import annotations

import struct

from api_calls import Api

_IV = [
    0x6A09E667,
    0xBB67AE85,
    0x3C6EF372,
    0xA54FF53A,
    0x510E527F,
    0x9B05688C,
    0x1F83D9AB,
    0x5BE0CD19,
]
_ORDER = [2, 6, 3, 10, 7, 0, 4, 13, 1, 11, 12, 5, 9, 14, 15, 8]
_LANES = [
    (0, 4, 8, 12),
    (1, 5, 9, 13),
    (2, 6, 10, 14),
    (3, 7, 11, 15),
    (0, 5, 10, 15),
    (1, 6, 11, 12),
    (2, 7, 8, 13),
    (3, 4, 9, 14),
]


def _compress(chain, block, counter, flags):
    m = list(struct.unpack("<16I", block.ljust(64, b"\0")))
    s = [*chain, *_IV[:4], counter, 0, len(block), flags]
    for _ in range(7):
        for i, (a, b, c, d) in enumerate(_LANES):
            for word, first, second in ((m[2 * i], 16, 12), (m[2 * i + 1], 8, 7)):
                s[a] = (s[a] + s[b] + word) & 0xFFFFFFFF
                x = s[d] ^ s[a]
                s[d] = (x >> first | x << 32 - first) & 0xFFFFFFFF
                s[c] = (s[c] + s[d]) & 0xFFFFFFFF
                x = s[b] ^ s[c]
                s[b] = (x >> second | x << 32 - second) & 0xFFFFFFFF
        m = [m[i] for i in _ORDER]
    return [s[i] ^ s[i + 8] for i in range(8)]


def blake3(data: bytes, key: bytes | None = None, mode: int = 0) -> bytes:
    """To derive a key, hash the context in mode 32, and with that as the key the material in mode 64."""
    start, mode = (list(struct.unpack("<8I", key)), mode or 16) if key else (_IV, mode)

    def node(part, counter, root):
        if len(part) > 1024:
            left = 1024 << ((len(part) - 1) // 1024).bit_length() - 1
            both = node(part[:left], counter, 0) + node(part[left:], counter + left // 1024, 0)
            return _compress(start, struct.pack("<16I", *both), 0, mode | 4 | root)
        chain = start
        for at in range(0, len(part), 64):
            flags = mode | (at == 0) | (2 | root if at + 64 >= len(part) else 0)
            chain = _compress(chain, part[at : at + 64], counter, flags)
        return chain

    return struct.pack("<8I", *node(data, 0, 8))


def data_id(data: bytes) -> bytes:
    digest = blake3(data)
    return digest[:31] + bytes([digest[31] & 254])


def page_id(page: bytes) -> bytes:
    digest = blake3(page, b"flockshift map page, version 1\0\0")
    return digest[:31] + bytes([digest[31] | 1])


def varint(number: int) -> bytes:
    return bytes([number]) if number < 128 else bytes([number & 127 | 128]) + varint(number >> 7)


def _items(items) -> bytes:
    return varint(len(items)) + b"".join(items)


class _Reader:
    def __init__(self, data: bytes) -> None:
        self.data = data

    def take(self, count: int) -> bytes:
        taken, self.data = self.data[:count], self.data[count:]
        return taken

    def number(self) -> int:
        byte = self.take(1)[0]
        return byte if byte < 128 else byte & 127 | self.number() << 7

    def receipt(self) -> dict:
        return {
            "page": {"page": self.take(32).hex(), "blocks": self.number()},
            "level": self.take(1)[0],
            "mac": list(self.take(16)),
        }


class Refused(Exception):
    pass


class Import:
    def __init__(self, api: Api, flock: str, **request: object) -> None:
        self.api, self.receipts, self.vouchers = api, [], {}
        self.id = api.ok("POST", f"/v1/flocks/{flock}/import", request)["open"]

    def _post(self, step: str, body):
        status, reply = self.api.call("POST", f"/v1/imports/{self.id}/{step}", body)
        if status != 200:
            raise Refused(f"{step}: {status} {reply}")
        return reply

    def leaf(
        self,
        extents: list[tuple[int, int, bytes]],
        chunks: dict[bytes, bytes],
        number: int = 0,
        codec: bytes = b"\0",
    ) -> dict:
        """Extents are (first block, blocks, chunk id). Chunks that are not sent go by an earlier voucher."""
        page = b"\1\0" + b"".join(
            struct.pack("<HBBB", at, blocks, 0, blocks) + chunk for at, blocks, chunk in extents
        )
        sent = [chunk + varint(len(data) + 1) + codec + data for chunk, data in chunks.items()]
        vouchers = [
            varint(i) + self.vouchers[e[2]]
            for i, e in enumerate(extents)
            if e[2] not in chunks and e[2] in self.vouchers
        ]
        span = (
            varint(number)
            + page_id(page)
            + varint(len(page))
            + page
            + _items(sent)
            + _items(vouchers)
        )
        reply = _Reader(self._post("spans", b"\0" + _items([span])))
        if (reply.number(), reply.number()) != (1, 0):
            raise Refused("the site asks for more chunks")
        self.receipts.append(reply.receipt())
        for _ in range(reply.number()):
            chunk = extents[reply.number()][2]
            self.vouchers[chunk] = reply.take(16)
        return self.receipts[-1]

    def branch(self, children: dict[int, dict]) -> dict:
        def entry(slot, r):
            return (
                bytes([slot])
                + bytes.fromhex(r["page"]["page"])
                + varint(r["page"]["blocks"])
                + bytes([r["level"], *r["mac"]])
            )

        reply = _Reader(
            self._post("branches", _items([_items([entry(*child) for child in children.items()])]))
        )
        reply.number()
        self.receipts.append(reply.receipt())
        return self.receipts[-1]

    def commit(
        self, size: int, top: dict | None, profile: dict | None = None, **spec: object
    ) -> dict:
        """One VM, `vm`, with one disk, `d`."""
        spec = {
            "name": "vm",
            "cpus": 1,
            "memory_bytes": 64 << 20,
            "disks": [{"name": "d", "size": size}],
            **spec,
        }
        disk = {"root": {"size": size, "top": top and top["page"]}, "profile": profile}
        return self._post(
            "commit",
            {"description": {"vms": [{"spec": spec, "disks": [disk]}]}, "receipts": self.receipts},
        )
