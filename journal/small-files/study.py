"""What each way of matching blocks would send of the disks that images.py makes, as zstd-3 streams.

Usage: study.py IMAGES. Chunks end after one block in eight, chosen by content.
"""

import subprocess
import sys
import zlib


def chunks(vm):
    disk = open(f"{sys.argv[1]}/vm{vm}.n1.raw", "rb").read(256 << 20).rstrip(b"\0")
    chunk = []
    for at in range(0, len(disk), 4096):
        chunk.append(disk[at : at + 4096])
        if zlib.crc32(chunk[-1]) % 8 == 0 or len(chunk) == 32:
            yield tuple(chunk)
            chunk = []


def coded(blocks):
    return len(subprocess.run(["zstd", "-3"], input=b"".join(blocks), capture_output=True).stdout)


missing = list(dict.fromkeys(chunk for vm in range(6) for chunk in chunks(vm)))
blocks = [block for chunk in missing for block in chunk]
least = coded(dict.fromkeys(blocks))
print("whole chunks", coded(blocks) / least)
for nodes in (1, 3, 32):
    # Tasks of 128 chunks go to the link nodes in turn, and each remembers the blocks that it sent.
    sent = dict.fromkeys((n // 128 % nodes, b) for n, chunk in enumerate(missing) for b in chunk)
    names = 8 * (len(blocks) - len(sent))
    print("a table at each of", nodes, (coded(b for _, b in sent) + names) / least)
print("one index, after a trip for 6-byte hashes", (least + 6 * len(blocks)) / least)
