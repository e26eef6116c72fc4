"""Disk images with a few instructions in their boot sector."""

HALT = b"\xfa\xf4\xeb\xfd"


def printing(text: bytes) -> bytes:
    """mov dx, 0x3f8; then for each letter: mov al, letter; out dx, al."""
    return b"\xba\xf8\x03" + b"".join(b"\xb0%c\xee" % letter for letter in text + b"\n")


def image(code: bytes) -> bytes:
    return ((code + HALT).ljust(510, b"\0") + b"\x55\xaa").ljust(8 << 20, b"\0")
