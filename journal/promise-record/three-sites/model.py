"""What the load and the checker share: how a write's bytes follow from its record."""
import random
SLOTS = 160  # Each session of a guest counts its writes in a block of its own, so an image says what it must hold.
HEAD = SLOTS * 4096
def data(seed, kind, length): return random.Random(seed).randbytes(length) if kind == 1 else bytes(length)
def base(seed, vm, size):
    d = random.Random(f"{seed}{vm}"); image = bytearray(d.randbytes(size))
    for s in range(SLOTS): image[s * 4096:s * 4096 + 8] = bytes(8)
    for _ in range(3):
        at = d.randrange(HEAD, size - 300000); image[at:at + 300000] = bytes(300000)
    return image
def counter(n, width): return n.to_bytes(8, "big").ljust(width, b"c")
