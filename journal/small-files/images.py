"""Lays the small files of a tree out on six disks, each in another order, and prints the minimum.

Usage: images.py TREE OUT files|folders
"""

import os
import random
import subprocess
import sys

tree, out, unit = sys.argv[1:]
groups = []
for folder, _, names in sorted(os.walk(tree)):
    paths = [os.path.join(folder, name) for name in sorted(names)]
    files = [open(p, "rb").read() for p in paths if os.path.isfile(p) and not os.path.islink(p)]
    files = [data + bytes(-len(data) % 4096) for data in files if len(data) < 256 << 10]
    groups += [b"".join(files)] if unit == "folders" else files
os.makedirs(out, exist_ok=True)
for vm in range(6):
    random.Random(vm).shuffle(groups)
    disk = b"".join(groups)
    with open(f"{out}/vm{vm}.n1.raw", "wb") as image:
        image.write(disk)
        image.truncate(1 << 30)
blocks = b"".join(dict.fromkeys(disk[at : at + 4096] for at in range(0, len(disk), 4096)))
least = subprocess.run(["zstd", "-3"], input=blocks, capture_output=True, check=True).stdout
print(unit, len(disk), "bytes a disk, minimum", len(least))
