"""What a sampled index of a site's blocks would save: sampled-index.py NEW.raw HELD.raw...

It cuts chunks by the product's rule, with another hash. Bytes are before compression.
"""

import hashlib
import sys

ZEROS = bytes(4096)


def chunks(path: str) -> list[tuple[tuple[str, int], tuple[int, ...]]]:
    """Each with its span, as the hashes of its blocks."""
    found, run, number = [], [], 0
    with open(path, "rb") as image:
        while block := image.read(4096):
            if block != ZEROS:
                run.append(int.from_bytes(hashlib.sha1(block).digest()[:8]))
            is_cut = len(run) == 32 or len(run) > 1 and run[-1] % 7 == 0
            if run and (is_cut or block == ZEROS or number % 1024 == 1023):
                found.append(((path, number // 1024), tuple(run)))
                run = []
            number += 1
    return found


held = [it for path in sys.argv[2:] for it in chunks(path)]
missing = {chunk for _, chunk in chunks(sys.argv[1])} - {chunk for _, chunk in held}
wanted = {block for chunk in missing for block in chunk}
homes = {block: (span, chunk) for span, chunk in held for block in chunk}
print(f"{len(wanted) * 4096 / 1e6:.0f} MB in missing chunks, {len(wanted & homes.keys()) / len(wanted):.0%} held")
for one_in in 8, 64, 512:
    hits = [homes[block] for block in wanted & homes.keys() if block % one_in == 0]
    spans = {span for span, _ in hits}
    by_chunk = wanted & {block for _, chunk in hits for block in chunk}
    by_span = wanted & {block for span, chunk in held if span in spans for block in chunk}
    print(
        f"1 in {one_in}: {len(by_chunk) / len(wanted):.0%} by its chunk, "
        f"{len(by_span) / len(wanted):.0%} by its span, reading {len(spans) * 4.2:.0f} MB"
    )
