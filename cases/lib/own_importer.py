"""A small import client, written from docs/api.md and docs/formats.md. It needs no package."""

from __future__ import annotations

import http.client
import re
import ssl
import struct
from typing import Any

from client_tools import call
from cluster import Cluster

IV = struct.unpack(
    ">8I", bytes.fromhex("6a09e667bb67ae853c6ef372a54ff53a510e527f9b05688c1f83d9ab5be0cd19")
)
MIXES = [
    (0, 4, 8, 12),
    (1, 5, 9, 13),
    (2, 6, 10, 14),
    (3, 7, 11, 15),
    (0, 5, 10, 15),
    (1, 6, 11, 12),
    (2, 7, 8, 13),
    (3, 4, 9, 14),
]
START, END, PARENT, ROOT, KEYED = 1, 2, 4, 8, 16


def _compress(chain: Any, block: bytes, counter: int, flags: int) -> list[int]:
    m, v = (
        list(struct.unpack("<16I", block.ljust(64, b"\0"))),
        [*chain, *IV[:4], counter, 0, len(block), flags],
    )
    for _ in range(7):
        for i, (a, b, c, d) in enumerate(MIXES):
            for word, first, second in ((m[2 * i], 16, 12), (m[2 * i + 1], 8, 7)):
                v[a] = (v[a] + v[b] + word) & 0xFFFFFFFF
                v[d] = ((v[d] ^ v[a]) * 0x100000001 >> first) & 0xFFFFFFFF
                v[c] = (v[c] + v[d]) & 0xFFFFFFFF
                v[b] = ((v[b] ^ v[c]) * 0x100000001 >> second) & 0xFFFFFFFF
        m = [m[i] for i in (2, 6, 3, 10, 7, 0, 4, 13, 1, 11, 12, 5, 9, 14, 15, 8)]
    return [v[i] ^ v[i + 8] for i in range(8)]


def _subtree(data: bytes, key: Any, first: int, flags: int, root: int) -> bytes:
    if len(data) > 1024:
        left = 1 << ((len(data) - 1).bit_length() - 1)
        halves = _subtree(data[:left], key, first, flags, 0) + _subtree(
            data[left:], key, first + left // 1024, flags, 0
        )
        return struct.pack("<8I", *_compress(key, halves, 0, flags | PARENT | root))
    for at in range(0, len(data), 64):
        key = _compress(
            key,
            data[at : at + 64],
            first,
            flags | START * (at == 0) | (END | root) * (at + 64 >= len(data)),
        )
    return struct.pack("<8I", *key)


def chunk_id(data: bytes) -> bytes:
    digest = _subtree(data, IV, 0, 0, ROOT)
    return digest[:31] + bytes([digest[31] & 0xFE])


def page_id(page: bytes) -> bytes:
    digest = _subtree(
        page, struct.unpack("<8I", b"flockshift map page, version 1\0\0"), 0, KEYED, ROOT
    )
    return digest[:31] + bytes([digest[31] | 1])


def _number(value: int) -> bytes:
    return bytes([value]) if value < 128 else bytes([value & 127 | 128]) + _number(value >> 7)


def _receipt(data: bytes) -> dict[str, Any]:
    length = next(at for at, byte in enumerate(data[32:]) if byte < 128) + 1
    blocks = sum((byte & 127) << 7 * at for at, byte in enumerate(data[32 : 32 + length]))
    rest = data[32 + length :]
    return {
        "page": {"page": data[:32].hex(), "blocks": blocks},
        "level": rest[0],
        "mac": list(rest[1:17]),
    }


class Refused(Exception):
    pass


class Import:
    def __init__(self, c: Cluster, site: str, flock: str) -> None:
        self.c, self.site = c, site
        self.path = "/v1/imports/" + call(c, site, f"/v1/flocks/{flock}/import", {})[1]["open"]

    def leaf(self, extents: list[tuple[int, int, bytes]], send: bool = True) -> dict[str, Any]:
        """Each extent is its first block, its length in blocks, and its chunk. Returns the receipt."""
        page = b"\1\0" + b"".join(
            struct.pack("<HBBB", at, blocks, 0, blocks) + chunk_id(data)
            for at, blocks, data in extents
        )
        chunks = [
            chunk_id(data) + _number(len(data) + 1) + b"\0" + data
            for data in {data for _, _, data in extents if send}
        ]
        reply = self._bulk(
            "spans",
            b"\0\1\0"
            + page_id(page)
            + _number(len(page))
            + page
            + _number(len(chunks))
            + b"".join(chunks)
            + b"\0",
        )
        if reply[:2] != b"\1\0":
            raise Refused("the site asks for the chunks")
        return _receipt(reply[2:])

    def branch(self, children: dict[int, dict[str, Any]]) -> dict[str, Any]:
        body = b"".join(
            bytes([slot])
            + bytes.fromhex(r["page"]["page"])
            + _number(r["page"]["blocks"])
            + bytes([r["level"], *r["mac"]])
            for slot, r in children.items()
        )
        return _receipt(self._bulk("branches", b"\1" + _number(len(children)) + body)[1:])

    def commit(self, size: int, top: dict[str, Any]) -> None:
        """Commits one VM, db, with one disk, root."""
        spec = {
            "name": "db",
            "cpus": 1,
            "memory_bytes": 1 << 27,
            "disks": [{"name": "root", "size": size}],
        }
        description = {
            "vms": [{"spec": spec, "disks": [{"root": {"size": size, "top": top["page"]}}]}]
        }
        status, reply = call(
            self.c,
            self.site,
            self.path + "/commit",
            {"description": description, "receipts": [top]},
        )
        if status != 200:
            raise Refused(f"{status} {reply}")

    def _bulk(self, step: str, body: bytes) -> bytes:
        section = (self.c.home / "config.toml").read_text().split(f"[sites.{self.site}]")[1]
        context = ssl.create_default_context(cafile=self.c.home / f"{self.site}-ca.pem")
        connection = http.client.HTTPSConnection(
            re.findall(r'https://([^"]+)', section)[0], context=context, timeout=60
        )
        token = re.findall(r'token = "([^"]+)"', section)[0]
        connection.request(
            "POST", f"{self.path}/{step}", body, {"Authorization": f"Bearer {token}"}
        )
        reply = connection.getresponse()
        data = reply.read()
        connection.close()
        if reply.status != 200:
            raise Refused(f"{reply.status} {data[:200]!r}")
        return data
