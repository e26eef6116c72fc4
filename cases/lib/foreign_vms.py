"""VMs under someone else's QEMU or libvirt, and an `import --follow` of them.

No guest is booted. A thread plays each one through QEMU's monitor: it writes to the disks, watches the power
button in the ACPI registers, and powers the machine off.
"""

from __future__ import annotations

import json
import os
import random
import re
import socket
import subprocess
import threading
from collections.abc import Callable, Iterator
from contextlib import ExitStack, contextmanager, suppress
from pathlib import Path
from typing import Any

from cluster import Cluster, uris
from verdict import Refused, need, shell

MIB = 1 << 20
PATIENCE = 180
# Where the firmware puts the registers, and their bits.
PM_STATUS, PM_ENABLE, PM_CONTROL, BUTTON, POWER_OFF = 0x600, 0x602, 0x604, 0x100, 0x2000


class Wrong(Exception):
    """The product did not keep a promise."""


def expect(holds: object, what: str) -> None:
    if not holds:
        raise Wrong(what)


def image(path: Path, size: int, mib: int = 12) -> Path:
    """A sparse disk with noise at its start and its end. A qcow2 is an overlay on that."""
    with open(path.with_suffix(".raw"), "wb") as file:
        file.truncate(size)
        file.write(os.urandom(min(size, mib * MIB)))
        file.seek(size - 512)
        file.write(os.urandom(512))
    if path.suffix == ".qcow2":
        shell("qemu-img", "create", "-qf", "qcow2", "-F", "raw", "-b", path.stem + ".raw", path)
    return path


class Vm:
    """`on_button` runs when the power button has been pressed, and says whether to shut down."""

    def __init__(self, name: str, disks: dict[Path, int], key: str) -> None:
        self.name, self.disks, self.key = name, disks, key
        self.on_button: Callable[[], bool] = lambda: True
        self.writes = self.shutdowns = 0
        self.dice, self.ended = random.Random(name), threading.Event()
        self.thread = threading.Thread(target=self.play, daemon=True)

    def qmp(self, command: str, **arguments: object) -> Any:
        raise NotImplementedError

    def has_ended(self) -> bool:
        raise NotImplementedError

    def hmp(self, line: str) -> str:
        return str(self.qmp("human-monitor-command", **{"command-line": line}))

    def write(self, is_last: bool = False) -> None:
        """Data or zeros at any sector. The last writes go where no earlier one has."""
        index, size = self.dice.choice(list(enumerate(self.disks.values())))
        length = min(size, self.dice.choice([512, 4096, 70 * 512, MIB]))
        starts = [self.dice.randrange(size)] if is_last else [0, size - 8 * MIB, 1020 * MIB]
        at = self.dice.choice(starts) + self.dice.randrange(8 * MIB)
        at = max(0, min(at, size - length)) // 512 * 512
        how = self.dice.choice([*[f"write -P {self.dice.randrange(1, 256)}"] * 6, "write -z -u"])
        self.hmp(f'qemu-io -d virtio-disk{index}/virtio-backend "{how} {at} {length}"')
        self.writes += 1

    def play(self) -> None:
        while not self.ended.wait(0.02):
            with suppress(Refused, OSError):
                if self.qmp("query-status")["running"]:
                    self.take_turn()

    def take_turn(self) -> None:
        self.hmp(f"o /h {PM_ENABLE} {BUTTON}")
        status = int(self.hmp(f"i /h {PM_STATUS}").split("=")[1], 16)
        if status == 0xFFFF:
            return
        self.write()
        if status & BUTTON:
            self.hmp(f"o /h {PM_STATUS} {BUTTON}")
            if self.on_button():
                for _ in range(12):
                    self.write(is_last=True)
                self.shutdowns += 1
                self.hmp(f"o /h {PM_CONTROL} {POWER_OFF}")

    def rest(self) -> None:
        self.ended.set()
        self.thread.join()

    def expect_running(self) -> None:
        before = self.writes
        try:
            need(lambda: self.writes > before + 2, PATIENCE, "writes")
        except Exception as error:
            raise Wrong(f"{self.name} does not run") from error

    def leftovers(self) -> list[str]:
        asked = ["query-block-exports", "query-named-block-nodes", "query-jobs"]
        return re.findall(r"flockshift-\w{8}-", json.dumps([self.qmp(it) for it in asked]))

    def entry(self) -> str:
        disks = (f'{{ name = "d{n}", image = "{it.name}" }}' for n, it in enumerate(self.disks))
        return f'[[vm]]\nname = "{self.name}"\n{self.key}\ndisks = [{", ".join(disks)}]\n'


class UnderQemu(Vm):
    def __init__(self, scratch: Path, name: str, disks: dict[Path, int]) -> None:
        super().__init__(name, disks, f'monitor = "{name}.qmp"')
        line = ["qemu-system-x86_64", "-m", "32", "-nodefaults", "-display", "none"]
        for end in "qmp", "own":
            line += ["-qmp", f"unix:{name}.{end},server=on,wait=off"]
        for n, disk in enumerate(disks):
            drive = f"file={disk.name},format={disk.suffix[1:]},if=none,id=d{n},discard=unmap"
            line += ["-drive", drive, "-device", f"virtio-blk-pci,drive=d{n},id=virtio-disk{n}"]
        self.process = subprocess.Popen(line, cwd=scratch, stdout=subprocess.DEVNULL)
        door, self.turn = socket.socket(socket.AF_UNIX), threading.Lock()
        need(lambda: door.connect_ex(str(scratch / f"{name}.own")) == 0, PATIENCE, "QEMU")
        self.stream = door.makefile("rw")
        self.stream.readline()
        self.qmp("qmp_capabilities")

    def qmp(self, command: str, **arguments: object) -> Any:
        with self.turn:
            print(json.dumps({"execute": command, "arguments": arguments}), file=self.stream)
            self.stream.flush()
            for line in self.stream:
                if "return" in (answer := json.loads(line)):
                    return answer["return"]
                if "error" in answer:
                    break
        raise Refused(command)

    def has_ended(self) -> bool:
        return self.process.poll() == 0

    def close(self) -> None:
        self.process.kill()
        self.process.wait()
        self.rest()


def virsh(*words: object) -> str:
    done = subprocess.run(["virsh", *map(str, words)], capture_output=True, text=True)
    if done.returncode:
        raise Refused(done.stderr)
    return done.stdout.strip()


class UnderLibvirt(Vm):
    def __init__(self, scratch: Path, name: str, disks: dict[Path, int]) -> None:
        super().__init__(name, disks, f'domain = "{name}"')
        elements = "".join(
            f"<disk type='file'><driver type='{it.suffix[1:]}' discard='unmap'/>"
            f"<source file='{it}'/><target dev='vd{letter}' bus='virtio'/></disk>"
            for letter, it in zip("abcd", disks, strict=False)
        )
        (scratch / f"{name}.xml").write_text(
            f"<domain type='qemu'><name>{name}</name><memory unit='MiB'>32</memory>"
            "<os><type arch='x86_64' machine='pc'>hvm</type></os><features><acpi/></features>"
            f"<devices>{elements}</devices></domain>"
        )
        virsh("define", scratch / f"{name}.xml")
        virsh("autostart", name)
        virsh("start", name)

    def qmp(self, command: str, **arguments: object) -> Any:
        line = json.dumps({"execute": command, "arguments": arguments})
        answer = json.loads(virsh("qemu-monitor-command", self.name, line))
        if "return" not in answer:
            raise Refused(command)
        return answer["return"]

    def has_ended(self) -> bool:
        starts_by_itself = self.name in virsh("list", "--all", "--autostart", "--name").split()
        return virsh("domstate", self.name) == "shut off" and not starts_by_itself

    def close(self) -> None:
        self.rest()
        with suppress(Refused):
            virsh("destroy", self.name)


@contextmanager
def libvirt(scratch: Path) -> Iterator[None]:
    """A daemon of the case's own, which `virsh` finds from now on."""
    home = scratch / "v"
    (home / "libvirt").mkdir(parents=True)
    (home / "libvirt/qemu.conf").write_text('stdio_handler = "file"\n')
    os.environ["LIBVIRT_AUTOSTART"] = "0"
    os.environ["LIBVIRT_DEFAULT_URI"] = f"qemu+unix:///session?socket={home}/libvirt/libvirt-sock"
    env = {**os.environ, **dict.fromkeys(["HOME", "XDG_RUNTIME_DIR", "XDG_CONFIG_HOME"], str(home))}
    # A libvirt that took itself for root's would use the machine's folders.
    line = ["unshare", "--user", "--map-user=1000", "/usr/sbin/libvirtd"]
    daemon = subprocess.Popen(line, env=env, stderr=subprocess.DEVNULL)
    try:
        need(lambda: virsh("list"), PATIENCE, "libvirt")
        yield
    finally:
        daemon.kill()
        daemon.wait()


class Arrival:
    """The flock `shop` on its way to east. Leaving `stack` ends every process."""

    def __init__(self, c: Cluster, stack: ExitStack) -> None:
        self.c, self.stack, self.file = c, stack, c.scratch / "shop.toml"
        self.vms: list[Vm] = []

    def add(self, kind: type[UnderQemu | UnderLibvirt], name: str, **sizes: int) -> Vm:
        """Each keyword is a format, with the size of a disk that has it."""
        paths = {self.c.scratch / f"{name}-{n}.{it}": sizes[it] for n, it in enumerate(sizes)}
        vm = kind(self.c.scratch, name, {image(path, size): size for path, size in paths.items()})
        self.stack.callback(vm.close)
        vm.thread.start()
        need(lambda: vm.writes, PATIENCE, "the first write")
        self.vms.append(vm)
        self.file.write_text('name = "shop"\n' + "".join(it.entry() for it in self.vms))
        return vm

    def start(self, *words: object) -> subprocess.Popen[str]:
        env = {**os.environ, "FLOCKSHIFT_CONFIG": str(self.c.home / "config.toml")}
        line = [str(self.c.program), *map(str, words), "--json"]
        pipe = subprocess.PIPE
        process = subprocess.Popen(line, env=env, stdout=pipe, stderr=pipe, text=True)
        self.stack.callback(process.kill)
        return process

    def follow(self, wait: bool = True) -> tuple[subprocess.Popen[str], str]:
        follower = self.start("import", self.file, "east", "--follow")
        assert follower.stderr
        first = follower.stderr.readline()
        job = re.search(r"job (east-\w+)", first)
        if not job:
            raise Wrong(f"the import did not begin: {first}")
        if wait:
            need(lambda: self.following(job[1])["phase"] == "following", PATIENCE, "the first copy")
        return follower, job[1]

    def following(self, job: str) -> dict[str, Any]:
        shown = self.c.run("job", "show", job)
        expect("following" in shown, f"the job has ended: {shown['error']}")
        return dict(shown["following"])

    def refuses(self, cause: str, *words: object) -> None:
        expect_failure(self.start(*words), cause)

    def expect_no_flock(self, is_tidy: bool = True) -> None:
        expect(not self.c.run("ls", "east")["flocks"], "there is a flock")
        for vm in self.vms:
            vm.expect_running()
            expect(not is_tidy or not vm.leftovers(), f"{vm.name}'s QEMU was not tidied up")

    def expect_arrived(self, follower: subprocess.Popen[str]) -> None:
        """The flock has every byte of the source's files, which are closed and sound."""
        job = expect_success(follower)
        need(lambda: all(vm.has_ended() for vm in self.vms), PATIENCE, "the sources' end")
        for vm in self.vms:
            for n, disk in enumerate(vm.disks):
                kind, uri = disk.suffix[1:], uris(job)[vm.name, f"d{n}"]
                compare = ["qemu-img", "compare", "-f", kind, "-F", "raw", str(disk), uri]
                expect(subprocess.run(compare).returncode == 0, f"{disk.name} differs")
                check = ["qemu-img", "check", "-q", str(disk)]
                expect(kind == "raw" or not subprocess.run(check).returncode, "a damaged source")


def expect_success(process: subprocess.Popen[str]) -> Any:
    out, errors = process.communicate(timeout=2 * PATIENCE)
    expect(process.returncode == 0, f"{process.args} failed: {errors}")
    return json.loads(out)


def expect_failure(process: subprocess.Popen[str], cause: str) -> None:
    errors = process.communicate(timeout=2 * PATIENCE)[1]
    expect(process.returncode == 1 and cause in errors, f"{process.args} said: {errors}")


def judged(steps: Callable[[], str]) -> Callable[[], tuple[bool, str]]:
    def check() -> tuple[bool, str]:
        try:
            return True, steps()
        except Wrong as wrong:
            return False, str(wrong)

    return check
