"""Finds blocks in the nodes' files, to count their copies or to spoil them.

Blocks do not compress, so packs and journals hold them as they are. Nothing else is known here of
either format.
"""

import contextlib
import os
import re
from collections import defaultdict
from collections.abc import Collection, Iterator
from dataclasses import dataclass
from pathlib import Path

from .cluster import Node
from .content import encode

PACKS, JOURNALS = "store/packs", "journal"
_HEAD_BYTES = 16


@dataclass(frozen=True)
class Copy:
    node: Node
    path: Path
    offset: int
    value: int

    def spoil(self) -> None:
        with contextlib.suppress(FileNotFoundError), self.path.open("r+b") as file:
            os.pwrite(file.fileno(), os.urandom(_HEAD_BYTES), self.offset)


def files(folder: Path) -> Iterator[tuple[Path, bytes]]:
    """Oldest first, and then any made meanwhile, so that compaction hides nothing."""
    seen: set[Path] = set()
    while paths := sorted(set(folder.glob("*")) - seen):
        seen.update(paths)
        for path in paths:
            with contextlib.suppress(FileNotFoundError, IsADirectoryError):
                yield path, path.read_bytes()


def find(nodes: list[Node], folder: str, values: Collection[int]) -> list[Copy]:
    heads = {encode(value)[:_HEAD_BYTES]: value for value in values}
    if not heads:
        return []
    pattern = re.compile(b"|".join(map(re.escape, heads)))
    return [
        Copy(node, path, match.start(), heads[match[0]])
        for node in nodes
        for path, data in files(node.data / folder)
        for match in pattern.finditer(data)
    ]


def all_but_one(copies: list[Copy]) -> Iterator[Copy]:
    """Spares each value on one node of each segment, on each node in turn."""
    by_entry: dict[tuple[str, int], list[Copy]] = defaultdict(list)
    for copy in copies:
        by_entry[copy.path.name, copy.value].append(copy)
    for turn, entry in enumerate(by_entry.values()):
        spared = entry[turn % len(entry)].node
        yield from (copy for copy in entry if copy.node != spared)
