#!/usr/bin/env python3
"""rbd-diff.py OLD NEW

Prints the 4 KiB blocks in which NEW differs from OLD, for `rbd import-diff`. That is the least
that a guest could have written to get from one to the other."""

import struct
import sys
from itertools import groupby

BLOCK, PIECE = 4096, 4 << 20
out = sys.stdout.buffer

with open(sys.argv[1], "rb") as old_file, open(sys.argv[2], "rb") as new_file:
    out.write(b"rbd diff v1\n")
    while new := new_file.read(PIECE):
        old, offset = old_file.read(PIECE), new_file.tell() - len(new)
        changed = [old[at : at + BLOCK] != new[at : at + BLOCK] for at in range(0, len(new), BLOCK)]
        start = 0
        for differs, blocks in groupby(changed):
            end = start + BLOCK * len(list(blocks))
            if differs:
                out.write(struct.pack("<cQQ", b"w", offset + start, end - start) + new[start:end])
            start = end
    out.write(b"e")
