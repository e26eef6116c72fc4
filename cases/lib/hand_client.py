"""A customer's own client for imports and exports, written from docs/api.md and wire.rs."""

from __future__ import annotations

import functools
import io
import struct
from typing import Any

from api_calls import Api
from plain_blake3 import blake3

BLOCK = 4096
RAW, ZSTD = b"\0", b"\1"
Receipt = dict[str, Any]


@functools.cache
def chunk_id(data: bytes) -> bytes:
    digest = blake3(data)
    return digest[:31] + bytes([digest[31] & 0xFE])


def page_id(page: bytes) -> bytes:
    digest = blake3(page, b"flockshift map page, version 1\0\0")
    return digest[:31] + bytes([digest[31] | 1])


def varint(number: int) -> bytes:
    return bytes([number]) if number < 128 else bytes([number & 127 | 128]) + varint(number >> 7)


def sized(data: bytes) -> bytes:
    return varint(len(data)) + data


def listed(items: list[bytes]) -> bytes:
    return varint(len(items)) + b"".join(items)


class Reply(io.BytesIO):
    def number(self) -> int:
        (low,) = self.read(1)
        return low if low < 128 else low & 127 | self.number() << 7

    def receipt(self) -> Receipt:
        page = {"page": self.read(32).hex(), "blocks": self.number()}
        return {"page": page, "level": self.number(), "mac": list(self.read(16))}


def root(size: int, top: Receipt | None = None) -> dict[str, Any]:
    return {"size": size, "top": top and top["page"]}


def one_vm(disk: dict[str, Any], profile: Any = None, **more: Any) -> dict[str, Any]:
    """The description of a flock with the one disk db/d."""
    disks = [{"name": "d", "size": disk["size"]}]
    spec = {"name": "db", "cpus": 1, "memory_bytes": 64 << 20, "disks": disks, **more}
    return {"vms": [{"spec": spec, "disks": [{"root": disk, "profile": profile}]}]}


class Import:
    def __init__(self, api: Api, flock: str, **options: Any) -> None:
        self.api = api
        self.path = "/v1/imports/" + api.ok("POST", f"/v1/flocks/{flock}/import", options)["open"]
        self.receipts: list[Receipt] = []

    def span(
        self, chunks: dict[int, bytes], packed: dict[bytes, bytes] | None = None, number: int = 0
    ) -> Receipt:
        """Uploads chunks, by their first blocks. Each is sent raw, unless `packed` has it."""
        leaf = b"\1\0" + b"".join(
            struct.pack("<HBBB", at, len(data) // BLOCK, 0, len(data) // BLOCK) + chunk_id(data)
            for at, data in sorted(chunks.items())
        )
        sent = [
            chunk_id(it) + sized((packed or {}).get(it, RAW + it)) for it in set(chunks.values())
        ]
        span = varint(number) + page_id(leaf) + sized(leaf) + listed(sent) + listed([])
        body = b"\1" + sized(b"db") + sized(b"d") + listed([span])
        reply = Reply(self.api.ok("POST", f"{self.path}/spans", body))
        if reply.read(2) != b"\1\0":
            raise RuntimeError("the span was not stored")
        self.receipts.append(reply.receipt())
        return self.receipts[-1]

    def branch(self, children: dict[int, Receipt]) -> Receipt:
        entries = [
            bytes([slot, *bytes.fromhex(it["page"]["page"])])
            + varint(it["page"]["blocks"])
            + bytes([it["level"], *it["mac"]])
            for slot, it in children.items()
        ]
        reply = self.api.ok("POST", f"{self.path}/branches", listed([listed(entries)]))
        self.receipts.append(Reply(reply[1:]).receipt())
        return self.receipts[-1]

    def commit(self, description: dict[str, Any], **more: Any) -> Any:
        body = {"description": description, "receipts": self.receipts, **more}
        return self.api.ok("POST", f"{self.path}/commit", body)


def exported_chunks(api: Api, flock: str) -> list[bytes]:
    """The chunks of a flock whose one disk is one span, packed as the site gives them."""
    export = api.ok("POST", f"/v1/flocks/{flock}/export", {})
    path, top = f"/v1/exports/{export['id']}", export["grants"][0]

    def read(grant: bytes) -> tuple[bytes, list[bytes]]:
        reply = Reply(api.ok("POST", f"{path}/read", listed([grant]))[1:])
        return reply.read(reply.number()), [reply.read(16) for _ in range(reply.number())]

    leaf, macs = read(bytes.fromhex(top["id"]) + bytes(top["mac"]))
    if leaf[:1] != RAW:
        raise RuntimeError("the leaf came compressed")
    chunks = [read(leaf[8 + 37 * n : 40 + 37 * n] + mac)[0] for n, mac in enumerate(macs)]
    api.ok("POST", f"{path}/end", {})
    return chunks
