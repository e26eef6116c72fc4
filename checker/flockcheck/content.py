"""Blocks that name themselves, so that any 4 KiB read back is one number in the record."""

import hashlib
from collections.abc import Iterable

from .history import Runs

BLOCK = 4096
ZERO = 0
GARBAGE = -1
_ZEROS = bytes(BLOCK)


def encode(value: int) -> bytes:
    """The block for a value. It does not compress, so link bytes can be accounted for."""
    if value == ZERO:
        return _ZEROS
    head = value.to_bytes(8)
    return head + hashlib.shake_128(head).digest(BLOCK - 8)


def decode(data: bytes) -> list[int]:
    values = []
    for at in range(0, len(data), BLOCK):
        value = int.from_bytes(data[at : at + 8])
        values.append(value if encode(value) == data[at : at + BLOCK] else GARBAGE)
    return values


def pack(values: Iterable[int]) -> Runs:
    runs: Runs = []
    expected = None
    for value in values:
        if value == expected:
            runs[-1][1] += 1
        else:
            runs.append([value, 1])
        expected = value + 1 if value > 0 else value
    return runs


def unpack(runs: Runs) -> list[int]:
    values: list[int] = []
    for first, count in runs:
        values.extend(range(first, first + count) if first > 0 else [first] * count)
    return values
