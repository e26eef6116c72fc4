"""BLAKE3, which Python's library lacks. It hashes about a megabyte a second."""

import struct

IV = (
    0x6A09E667, 0xBB67AE85, 0x3C6EF372, 0xA54FF53A, 0x510E527F, 0x9B05688C, 0x1F83D9AB, 0x5BE0CD19,
)  # fmt: skip
ORDER = (2, 6, 3, 10, 7, 0, 4, 13, 1, 11, 12, 5, 9, 14, 15, 8)
MIXES = (
    (0, 4, 8, 12), (1, 5, 9, 13), (2, 6, 10, 14), (3, 7, 11, 15),
    (0, 5, 10, 15), (1, 6, 11, 12), (2, 7, 8, 13), (3, 4, 9, 14),
)  # fmt: skip
START, END, PARENT, ROOT, KEYED = 1, 2, 4, 8, 16
MASK = 0xFFFFFFFF
Words = tuple[int, ...]


def compress(chain: Words, block: Words, counter: int, length: int, flags: int) -> Words:
    v = [*chain, *IV[:4], counter & MASK, counter >> 32, length, flags]
    for _ in range(7):
        words = iter(block)
        for a, b, c, d in MIXES:
            for first, second in ((16, 12), (8, 7)):
                v[a] = (v[a] + v[b] + next(words)) & MASK
                x = v[d] ^ v[a]
                v[d] = (x >> first | x << 32 - first) & MASK
                v[c] = (v[c] + v[d]) & MASK
                x = v[b] ^ v[c]
                v[b] = (x >> second | x << 32 - second) & MASK
        block = tuple(block[n] for n in ORDER)
    return tuple(v[n] ^ v[n + 8] for n in range(8))


def subtree(data: bytes, key: Words, counter: int, flags: int, root: int) -> Words:
    if len(data) > 1024:
        split = 1 << (len(data) - 1).bit_length() - 1
        left = subtree(data[:split], key, counter, flags, 0)
        right = subtree(data[split:], key, counter + split // 1024, flags, 0)
        return compress(key, left + right, 0, 64, flags | PARENT | root)
    chain = key
    for at in range(0, len(data) or 1, 64):
        block = data[at : at + 64]
        own = (START if at == 0 else 0) | (END | root if at + 64 >= len(data) else 0)
        words = struct.unpack("<16I", block.ljust(64, b"\0"))
        chain = compress(chain, words, counter, len(block), flags | own)
    return chain


def blake3(data: bytes, key: bytes | None = None) -> bytes:
    words = struct.unpack("<8I", key) if key else IV
    return struct.pack("<8I", *subtree(data, words, 0, KEYED if key else 0, ROOT))
