"""An import fails if a file's modification time changes before the last disk has been read (docs/importing.md).

The flock has a small gzip image and a large raw one. The small one is rewritten once it has been unpacked and the
upload has begun. In the control it is not compressed."""

import gzip
import os
import subprocess

from partitioned_sites import ALL
from storage_site import StorageSites, main
from verdict import need


def trial(s: StorageSites, control: bool) -> tuple[bool, str]:
    s.site("east", {"e1": ALL})
    small, pack = (s.home / "a.raw", bytes) if control else (s.home / "a.raw.gz", gzip.compress)
    small.write_bytes(pack(os.urandom(4096)))
    (s.home / "b.raw").write_bytes(os.urandom(200 << 20))
    disks = f'{{ name = "a", image = "{small.name}" }}, {{ name = "b", image = "b.raw" }}'
    (s.home / "f.toml").write_text(f'name = "f"\n[[vm]]\nname = "vm"\ndisks = [{disks}]\n')
    run = subprocess.Popen([s.program, "import", s.home / "f.toml", "east"], env=s.env)

    def read_mib() -> int:
        return int(open(f"/proc/{run.pid}/io").read().split()[1]) >> 20

    need(lambda: read_mib() > 8, 30, "the upload", 0.002)
    small.write_bytes(pack(os.urandom(4096)))
    need(lambda: read_mib() < 190, 0, "a rewrite before the last read")
    status = run.wait(120)
    return status != 0, f"the import ended with status {status}"


main(trial)
