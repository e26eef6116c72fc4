"""One emulated machine: its own kernel, clock, page cache and disks, and a shell into it."""

import asyncio
import os
import secrets
import time
from pathlib import Path

from .cluster import Node, shell
from .history import SITES

_RELAY_PORT = 7500
_MTU = 9000
# Each way, and for each link node.
_WAN = "delay 40ms rate 3mbit limit 10000"
# No periodic commit, and no flush after a rename: only the node's own syncs save its writes.
_MOUNT = "mount -t ext4 -o commit=600,noauto_da_alloc,noatime"
# RNDRESEEDCRNG. Without it, every machine would go on with the template's random numbers.
_RESEED = "socat -u /dev/null OPEN:/dev/urandom,ioctl-void=0x5207"
_KERNEL_OPTIONS = "console=ttyS0 quiet panic=-1 no_timer_check tsc=reliable mitigations=off"
# Nodes inherit these, as they would on this machine.
_VARIABLES = ("FLOCKSHIFT_LOG", "MUTANT")


def network(site: str, wan: bool) -> int:
    """The second byte of the site's addresses. The third is a machine's number."""
    return 1 + SITES.index(site) + 100 * wan


async def format_disk(image: Path, size: str) -> None:
    make = 'mke2fs -q -t ext4 -b 4096 -N 20000 -J size=16 -E lazy_itable_init=0 "$1"'
    await shell(f'rm -f "$1"; truncate -s {size} "$1"; {make}', image)


class Machine:
    """Every packet to or from it is routed by this process's network namespace."""

    process: asyncio.subprocess.Process

    def __init__(self, node: Node, number: int, images: Path) -> None:
        self.node, self._images = node, images
        self._system = node.data.with_name("system")
        # One network card for the site, and one for the link. The router has .1 on each.
        self.lan, self.wan = (f"10.{network(node.site, wan)}.{number}" for wan in (False, True))
        self.taps = (f"lan{number}", f"wan{number}")
        self._relayed: list[asyncio.StreamWriter] = []

    async def build(self) -> None:
        self.node.data.parent.mkdir(parents=True)
        await format_disk(self._system, "128M")
        await format_disk(self.node.data, "4G")
        for tap, subnet in zip(self.taps, (self.lan, self.wan), strict=True):
            await shell(
                f"ip tuntap add {tap} mode tap vnet_hdr; ip address add {subnet}.1/24 dev {tap};"
                f"ip link set {tap} mtu {_MTU} address 02:00:00:00:00:01 up"
            )

    async def save_template(self) -> None:
        """Boots a kernel and saves its memory, so that later boots take a tenth of the time."""
        monitor = self._images / "monitor"
        await self._power_on("-monitor", f"unix:{monitor},server,nowait")
        await self._answer()
        _, writer = await asyncio.open_unix_connection(monitor)
        writer.write(b"migrate_set_parameter max-bandwidth 10G\n")
        writer.write(f'migrate "exec:cat > {self._images}/template"\nquit\n'.encode())
        await self.process.wait()
        writer.close()

    async def boot(self, writeback_seconds: int) -> None:
        """The kernel saves by itself only what has been unsynced for that long."""
        await self._power_on("-incoming", f"exec:cat {self._images}/template")
        # What the serial port takes in before its state is loaded is lost.
        assert self.process.stdin
        self.process.stdin.write(b"\n" * 64)
        centiseconds = writeback_seconds * 100
        await self.run(
            f"date -s @{time.time():.0f} && echo 3 > /proc/sys/vm/drop_caches &&"
            f"echo {secrets.token_hex()} > /dev/urandom && {_RESEED} &&"
            f"{_MOUNT} /dev/vda /system && {_MOUNT} /dev/vdb /data &&"
            f"ip link set eth0 mtu {_MTU} up && ip address add {self.lan}.2/24 dev eth0 &&"
            f"ip link set eth1 mtu {_MTU} up && ip address add {self.wan}.2/24 dev eth1 &&"
            f"ip route add default via {self.lan}.1 &&"
            f"ip route add 10.96.0.0/11 via {self.wan}.1 &&"
            f"/bin/tc qdisc add dev eth1 root netem {_WAN} &&"
            f"echo {centiseconds} > /proc/sys/vm/dirty_expire_centisecs &&"
            f"echo {centiseconds} > /proc/sys/vm/dirty_writeback_centisecs"
        )

    def cut_power(self) -> None:
        """The guests that used its sockets were on this machine, so their connections end too."""
        if hasattr(self, "process") and self.process.returncode is None:
            self.process.kill()
        while self._relayed:
            self._relayed.pop().transport.abort()

    async def run(self, script: str) -> str:
        status, output = await self.attempt(script)
        if status:
            raise OSError(f"`{script}` failed on {self.node.name}: {output}")
        return output

    async def attempt(self, script: str) -> tuple[int, str]:
        assert self.process.stdin
        self.process.stdin.write(f'{{ {script}\n}} < /dev/null; echo "@@ $?"\n'.encode())
        return await self._answer()

    async def start_node(self) -> None:
        passed = (f"{name}={os.environ[name]}" for name in _VARIABLES if name in os.environ)
        run = f"{' '.join(passed)} flockshift node run --dir /system/node; echo NODE EXITED"
        await self.run(f"setsid sh -c '{run}' > /run/log 2>&1 & node=$!")

    async def crash_node(self) -> None:
        """Kills the node and not the machine, so its unsynced writes stay in the page cache."""
        await self.run("kill -9 -$node; while pidof flockshift; do sleep 0.1; done")

    async def dial(self, path: str) -> tuple[asyncio.StreamReader, asyncio.StreamWriter]:
        """Connects to a Unix socket inside the machine."""
        # Python 3.11's `wait_for` drops a cancellation that comes just as the connection is made.
        async with asyncio.timeout(3):
            reader, writer = await asyncio.open_connection(f"{self.lan}.2", _RELAY_PORT)
        self._relayed = [writer, *(w for w in self._relayed if not w.is_closing())]
        writer.write(f"{path}\n".encode())
        return reader, writer

    async def _power_on(self, *options: str) -> None:
        command = ["qemu-system-x86_64", "-accel", "tcg,tb-size=256", "-cpu", "Westmere,+rdrand"]
        command += ["-m", "640", "-nodefaults", "-display", "none", "-no-reboot", *options]
        command += ["-kernel", f"{self._images}/vmlinuz", "-initrd", f"{self._images}/initrd.img"]
        command += ["-append", f"{_KERNEL_OPTIONS} init_on_alloc=0"]
        command += ["-chardev", f"file,id=log,append=on,path={self.node.log}"]
        command += ["-serial", "chardev:log", "-serial", "stdio"]
        for disk in (self._system, self.node.data):
            command += ["-drive", f"file={disk},format=raw,if=virtio"]
        for card, tap in enumerate(self.taps):
            command += ["-netdev", f"tap,id=net{card},ifname={tap},script=no,downscript=no"]
            command += ["-device", f"virtio-net-pci,netdev=net{card},romfile="]
        pipe = asyncio.subprocess.PIPE
        self.process = await asyncio.create_subprocess_exec(
            *command, stdin=pipe, stdout=pipe, start_new_session=True
        )

    async def _answer(self) -> tuple[int, str]:
        assert self.process.stdout
        try:
            output = await self.process.stdout.readuntil(b"@@ ")
        except asyncio.IncompleteReadError as error:
            raise OSError(f"{self.node.name} went off; see {self.node.log}") from error
        return int(await self.process.stdout.readline()), output[:-3].decode()
