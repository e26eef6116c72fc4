"""On a shared network no frame of a guest's claims an IP address that is granted to another project. Once its own project
has addresses, it claims only those. The frames are written to the guest's port as its QEMU would. Needs root.

In the control no addresses are granted, and every frame passes."""

import ctypes
import fcntl
import os
import socket
import struct
from ipaddress import ip_address

from api_calls import as_project, must
from bridged_guests import bridged, guest_file
from real_guests import kill_qemus, qemus
from verdict import CONTROL, conclude, enter_namespace, need

PIDFD_GETFD, TUNGETVNETHDRSZ, EVERY_PROTOCOL = 438, 0x800454D7, socket.htons(3)
MAC = bytes.fromhex("5254000a0001")
OWN, OTHERS = "10.9.0.16/28,2001:db8:a::/64", "10.9.0.32/28,2001:db8:b::/64"
ADDRESSES = {
    "own": ("10.9.0.31", "2001:db8:a::1"),
    "other's": ("10.9.0.32", "2001:db8:b::1"),
    "nobody's": ("10.9.0.48", "2001:db8:c::1"),
    "unset": ("0.0.0.0", "::"),
}


def ipv6(source: bytes, next_header: int = 17, body: bytes = bytes(8)) -> bytes:
    return (
        b"\x86\xdd\x60\0\0\0"
        + struct.pack(">HBB", len(body), next_header, 255)
        + source
        + bytes(16)
        + body
    )


def claims(whose: str) -> dict[str, bytes]:
    """Frames from their protocol's number on."""
    four, six = (ip_address(it).packed for it in ADDRESSES[whose])
    arp = b"\x08\x06\0\1\x08\0\6\4\0\2" + MAC + four + bytes(10)
    local, advertisement = ip_address("fe80::1").packed, b"\x88" + bytes(7) + six
    frames = {
        "IPv4": b"\x08\0\x45\0\0\x14" + bytes(8) + four + bytes(4),
        "ARP": arp,
        "tagged ARP": b"\x81\0\0\5" + arp,
        "IPv6": ipv6(six),
        "advertisement": ipv6(local, 58, advertisement),
    }
    if whose == "other's":
        frames["twice tagged ARP"] = b"\x81\0\0\5\x81\0\0\6" + arp
        frames["hidden advertisement"] = ipv6(local, 60, b"\x3a" + bytes(7) + advertisement)
    return {f"{whose} {kind}": frame for kind, frame in frames.items()}


def heard(tap: int) -> set[str]:
    """The claims that reach the bridge."""
    frames = {name: frame for whose in ADDRESSES for name, frame in claims(whose).items()}
    header = bytes(struct.unpack("i", fcntl.ioctl(tap, TUNGETVNETHDRSZ, bytes(4)))[0])
    with socket.socket(socket.AF_PACKET, socket.SOCK_RAW, EVERY_PROTOCOL) as bridge:
        bridge.bind(("br-east", 0))
        bridge.settimeout(2)
        for name, frame in frames.items():
            os.write(tap, header + b"\xff" * 6 + MAC + frame + f"[{name}]".encode())
        seen = b""
        try:
            while True:
                seen += bridge.recv(2000)
        except TimeoutError:
            return {name for name in frames if f"[{name}]".encode() in seen}


def check() -> tuple[bool, str]:
    with bridged("--nodes", 1, "--link-nodes", 1, "--hosts", 1, "--cache", "64MiB") as c:
        try:
            # It would check the IP headers, which are only as whole as the filter needs.
            for family in "ip", "ip6", "arp":
                if os.path.exists(knob := f"/proc/sys/net/bridge/bridge-nf-call-{family}tables"):
                    with open(knob, "w") as file:
                        file.write("0")
            grant = "network", "grant", "east", "public"
            c.run(*grant, "acme", "--mac-prefix", "52:54:00:0a")
            c.run(*grant, "other", "--mac-prefix", "52:54:00:0b")
            acme = as_project(c, "acme")
            must(acme("import", guest_file(c), "east"))
            must(acme("launch", "east:shop"))
            (qemu,) = need(lambda: qemus(c, b"virtio-net"), 60, "its QEMU")
            tap = ctypes.CDLL(None).syscall(PIDFD_GETFD, os.pidfd_open(qemu), 3, 0)
            need(lambda: tap >= 0, 0, "its port")
            allowed = {name for whose in ADDRESSES for name in claims(whose)}
            for project, ranges, lost in ("other", OTHERS, "other's"), ("acme", OWN, "nobody's"):
                if not CONTROL:
                    c.run(*grant, project, "--addresses", ranges)
                    allowed -= set(claims(lost))
                if (passed := heard(tap)) != allowed:
                    wrong = f"passed: {passed - allowed}; dropped: {allowed - passed}"
                    return False, f"after the grant to {project}, wrongly {wrong}"
            is_taken = not CONTROL and c.works(*grant, "acme", "--addresses", "10.9.0.0/24")
            return not is_taken, f"{len(allowed)} claims pass; overlap is granted: {is_taken}"
        finally:
            kill_qemus(c)


enter_namespace()
conclude(check)
