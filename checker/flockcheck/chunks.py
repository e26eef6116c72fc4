"""Counts chunks: those in a site's packs, and those that cross the link to it.

A pack is read as docs/internals/storage.md describes it. Deletions are ignored, so callers compare
counts.
"""

import asyncio
import contextlib
import re
import struct
from collections import defaultdict
from collections.abc import AsyncIterator
from dataclasses import dataclass, field

from . import spoil
from .cluster import Cluster, Node
from .history import Crossing, now

_MAGIC, _CHUNK = b"FSP1", 1
_HEADER = struct.Struct("<4s3sB32s32x")
_WATCH_SECONDS = 0.1


@dataclass
class Stored:
    nodes: set[Node] = field(default_factory=set)
    length: int = 0


Chunks = dict[bytes, Stored]


def _in_packs(nodes: list[Node]) -> Chunks:
    chunks: Chunks = defaultdict(Stored)
    for node in nodes:
        for _, pack in spoil.files(node.data / spoil.PACKS):
            end = 0
            while 0 <= (at := pack.find(_MAGIC, end)) <= len(pack) - _HEADER.size:
                _, size, kind, fingerprint = _HEADER.unpack_from(pack, at)
                length = int.from_bytes(size, "little")
                end = at + _HEADER.size + length
                if kind == _CHUNK and end <= len(pack):
                    chunks[fingerprint].nodes.add(node)
                    chunks[fingerprint].length = length
    return dict(chunks)


async def stored(cluster: Cluster, site: str) -> Chunks:
    return await asyncio.to_thread(_in_packs, cluster.nodes(site, "storage"))


@dataclass
class Reading:
    at: float
    # By the emulator, both ways.
    link_bytes: int
    # By the destination's link nodes, since they started.
    chunks: int = 0
    again: int = 0


async def _metrics(node: Node) -> str:
    reader, writer = await asyncio.open_connection(*node.metrics.rsplit(":", 1))
    with contextlib.closing(writer):
        writer.write(b"GET /metrics HTTP/1.0\r\n\r\n")
        return (await reader.read()).decode()


async def _read_meter(cluster: Cluster, site: str) -> Reading:
    links = cluster.nodes(site, "link")
    text = "".join([await _metrics(node) for node in links])

    def total(name: str) -> int:
        return sum(map(int, re.findall(rf"(?m)^flockshift_link_{name}_total\S* (\d+)", text)))

    return Reading(now(), await cluster.link_bytes(), total("chunks"), total("chunks_again"))


@contextlib.asynccontextmanager
async def counted(
    cluster: Cluster,
    case: str,
    site: str,
    total: int,
    lacking: Chunks,
    first: Reading | None = None,
) -> AsyncIterator[None]:
    """Records what crosses to `site` meanwhile, or since the reading `first`."""
    first = first or await _read_meter(cluster, site)
    answers, has_ended = [0.0], asyncio.Event()

    async def watch(node: Node) -> None:
        while not has_ended.is_set():
            asked = now()
            await _metrics(node)
            answers.append(now() - asked)
            await asyncio.sleep(_WATCH_SECONDS)

    watchers = asyncio.gather(*map(watch, cluster.nodes(role="storage")))
    yield
    has_ended.set()
    await watchers
    last = await _read_meter(cluster, site)
    crossing = Crossing(
        case,
        total,
        needed=sum(chunk.length for chunk in lacking.values()),
        carried=last.link_bytes - first.link_bytes,
        seconds=last.at - first.at,
        chunks_needed=len(lacking),
        chunks=last.chunks - first.chunks,
        again=last.again - first.again,
        slowest_answer=max(answers),
    )
    cluster.history.add(crossing)


def without(these: Chunks, those: Chunks, copies: int = 1) -> Chunks:
    """Leaves out what `those` has that many copies of."""
    held = {name for name, chunk in those.items() if len(chunk.nodes) >= copies}
    return {name: chunk for name, chunk in these.items() if name not in held}
