#!/usr/bin/env python3
"""What each rule of upkeep costs as one span ages by 3% a night. No code of the product runs.

A leaf takes 37 bytes an extent, and a block 2,048 compressed. Costs are for each block written.
"""
import random
from collections import Counter

BLOCKS, SPANS, NIGHTS = 1024, 20, 300


def cut(owners, sizes, start, end):
    """Cuts like the chunker: 2 to 32 blocks, 8 on average."""
    for at in range(start, end):
        length = at + 1 - start
        if length == 32 or (length >= 2 and random.randrange(7) == 0) or at + 1 == end:
            owners[start:at + 1] = [len(sizes)] * length
            sizes.append(length)
            start = at + 1


def extents(owners):
    return 1 + sum(a != b for a, b in zip(owners, owners[1:]))


def age(totals, longest, share, extents_max, extents_per_block):
    owners, sizes = [0] * BLOCKS, []
    cut(owners, sizes, 0, BLOCKS)
    leaf, patched, due = owners[:], random.randrange(16), 0
    ripe = 16
    for night in totals:
        due += BLOCKS * 0.03
        while due > 0:
            length = random.randint(1, longest)
            at = random.randrange(BLOCKS + 1 - length)
            cut(owners, sizes, at, at + length)
            due, patched, night["written"] = due - length, patched + length, night["written"] + length
            if patched < ripe:
                continue
            live, whole, start = Counter(owners), extents(owners) > extents_max, None
            for at, copied in enumerate([whole or live[chunk] <= share * sizes[chunk] for chunk in owners] + [False]):
                if copied and start is None:
                    start = at
                elif not copied and start is not None:
                    cut(owners, sizes, start, at)
                    night["copies"], start = night["copies"] + at - start, None
            night["leaves"] += extents(owners) * 37 / 2048
            leaf, patched, ripe = owners[:], 0, max(16, extents(owners) // extents_per_block)
        night["space"] += (sum(sizes[chunk] for chunk in {*owners, *leaf}) + extents(leaf) * 37 / 2048) / BLOCKS / SPANS


NEVER = 9999
print("longest write, live share, most extents, extents a block | copies and leaves: 1-90, 30-33, 200-300 | space: 60, 90")
for longest in (4, 1):
    for rule in [(0.5, 640, NEVER), (0.5, NEVER, NEVER), (0.5, NEVER, 12), (0.5, NEVER, 8), (0.4, NEVER, 12), (0.25, NEVER, 12), (0, NEVER, 12)]:
        totals = [Counter() for _ in range(NIGHTS)]
        for _ in range(SPANS):
            age(totals, longest, *rule)
        periods = (sum(totals[first - 1:last], Counter()) for first, last in [(1, 90), (30, 33), (200, 300)])
        costs = ", ".join(f"{sums['copies'] / sums['written']:.2f} {sums['leaves'] / sums['written']:.2f}" for sums in periods)
        print(longest, *rule, "|", costs, f"| {totals[59]['space']:.2f} {totals[89]['space']:.2f}")
