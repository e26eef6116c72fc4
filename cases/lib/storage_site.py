"""Sites made by hand whose flocks have one disk, and whose nodes can have file systems of their own."""

import fcntl
import os
import shutil
import struct
import subprocess
import tempfile
from pathlib import Path

import sites_by_hand
from sites_by_hand import Sites
from verdict import SetUpFailed, require_root


class StorageSites(Sites):
    def __init__(self, program: Path | None = None) -> None:
        super().__init__(program)
        self.mounts: list[Path] = []

    def describe(self, site: str, name: str, roles: str, **more) -> None:
        """A node that joins again keeps its address."""
        if name not in self.nodes:
            super().describe(site, name, roles, **more)

    def data(self, name: str) -> Path:
        return self.home / name / "data"

    def flock_file(self, flock: str, image: Path) -> Path:
        file = self.home / f"{flock}.toml"
        file.write_text(
            f'name = "{flock}"\n[[vm]]\nname = "vm"\ndisks = [{{ name = "d", image = "{image}" }}]\n'
        )
        return file

    def try_import(
        self,
        flock: str,
        image: Path,
        snapshot: str = "s1",
        *more: object,
        site: str = "east",
        timeout: float = 120,
    ):
        return self.attempt(
            "import",
            self.flock_file(flock, image),
            site,
            "--snapshot",
            snapshot,
            *more,
            timeout=timeout,
        )

    def exports(self, name: str, image: Path, timeout: float = 120):
        """Returns (whether the snapshot reads back as the image, why not)."""
        out = Path(tempfile.mkdtemp(dir=self.home)) / "export"
        try:
            worked, reply = self.attempt("export", name, out, timeout=timeout)
            if not worked:
                return False, reply
            same = (out / "vm" / "d.raw").read_bytes() == image.read_bytes()
            return same, "" if same else "WRONG BYTES"
        finally:
            shutil.rmtree(out.parent)

    def mount_disk(self, name: str, mib: int) -> None:
        """Gives a node that has yet to join an ext4 disk of its own. Needs root."""
        require_root()
        data, image = self.data(name), self.home / f"{name}.img"
        data.mkdir(parents=True)
        with open(image, "wb") as file:
            file.truncate(mib << 20)
        for command in (["mkfs.ext4", "-q", "-m0", image], ["mount", "-o", "loop", image, data]):
            if subprocess.run(command, capture_output=True).returncode:
                raise SetUpFailed(f"{command[0]} failed; this needs root and loop devices")
        self.mounts.append(data)

    def fail_disk(self, name: str, flush_log: bool = True) -> None:
        """Shuts down the file system from mount_disk, as the kernel does when its disk dies. I/O then gives EIO."""
        assert self.data(name) in self.mounts and os.path.ismount(self.data(name))
        folder = os.open(self.data(name), os.O_RDONLY)
        ext4_ioc_shutdown = 0x8004587D
        fcntl.ioctl(folder, ext4_ioc_shutdown, struct.pack("I", 1 if flush_log else 2))
        os.close(folder)

    def cut_power(self, *names: str) -> None:
        """Kills nodes from mount_disk, whose disks lose all that was not synced."""
        for name in names:
            self.fail_disk(name, flush_log=False)
        self.stop(*names)
        self.clear_memory(*names)
        for name in names:
            subprocess.run(["umount", self.data(name)], check=True)
            image = self.home / f"{name}.img"
            subprocess.run(["mount", "-o", "loop", image, self.data(name)], check=True)

    def close(self) -> None:
        for mount in self.mounts:
            subprocess.run(["fsfreeze", "-u", mount], capture_output=True)
        self.stop(*self.nodes)
        for mount in self.mounts:
            subprocess.run(["umount", mount], capture_output=True)
        super().close()


def main(trial) -> None:
    sites_by_hand.main(trial, kind=StorageSites)
