"""An import refuses a raw image that ends before its partitions do, and an MBR disk that needs large sectors, until the flock file says so.

In the control the images are whole, and have small sectors."""

import struct

from sites_by_hand import Sites, main

MIB = 1 << 20


def mbr(sector: int) -> bytearray:
    disk = bytearray(4 * MIB)
    struct.pack_into("<4xB3xII", disk, 446, 0x83, MIB // sector, 3 * MIB // sector)
    disk[510:512], disk[MIB : MIB + 4] = b"\x55\xaa", b"XFSB"
    return disk


def gpt() -> bytearray:
    disk = bytearray(4 * MIB)
    struct.pack_into("<8s64xQII", disk, 512, b"EFI PART", 2, 128, 128)
    struct.pack_into("<32sQQ", disk, 1024, b"kind", 2048, 8000)
    return disk


def trial(s: Sites, control: bool) -> tuple[bool, str]:
    def imports(name: str, more: str) -> bool:
        disks = f'disks = [{{ name = "d", image = "d.raw"{more} }}]'
        (s.home / "f.toml").write_text(f'name = "{name}"\n[[vm]]\nname = "a"\n{disks}\n')
        return s.attempt("import", s.home / "f.toml", "east")[0]

    s.site("east", {"e1": "catalog,link,storage"})
    end, seen = None if control else 2 * MIB, {}
    for name, disk, word in (
        ("short-mbr", mbr(512)[:end], ', format = "raw"'),
        ("short-gpt", gpt()[:end], ', format = "raw"'),
        ("large-sectors", mbr(512 if control else 4096), ", sector_size = 4096"),
    ):
        (s.home / "d.raw").write_bytes(disk)
        seen[name] = imports(name, ""), imports(f"{name}-stated", word)
    return set(seen.values()) == {(control, True)}, f"imported plainly, and as stated: {seen}"


main(trial)
