"""A real QEMU block client that dials again when its connection breaks, as the XML of `flockshift libvirt` asks."""

import select
import subprocess
from urllib.parse import parse_qs, unquote, urlparse


class Hypervisor:
    def __init__(self, uri: str) -> None:
        parts = urlparse(uri)
        options = (
            f"driver=nbd,server.type=unix,server.path={parse_qs(parts.query)['socket'][0]},"
            f"export={unquote(parts.path[1:])},reconnect-delay=60"
        )
        self.process = subprocess.Popen(
            ["qemu-io", "--image-opts", options],
            bufsize=0,
            stdin=subprocess.PIPE,
            stdout=subprocess.PIPE,
            stderr=subprocess.STDOUT,
        )

    def write(self, byte: int, seconds: float = 25) -> bool:
        """Fills the first block with `byte`, and says whether that was acknowledged."""
        self.process.stdin.write(b"write -P %d 0 4k\n" % byte)
        said = b""
        while (
            b"ops/sec" not in said
            and b"failed" not in said
            and select.select([self.process.stdout], [], [], seconds)[0]
        ):
            if not (more := self.process.stdout.read(4096)):
                break
            said += more
        return b"wrote 4096/4096" in said

    def close(self) -> None:
        self.process.kill()
        self.process.wait()
