"""An import fails if anything writes to an image's file while that is read, also to an overlay's backing file.

The import is held once it has read a part, and another program then writes the base's first and last blocks. A
disk with the new last block and the old first one never existed. The control imports the base itself."""

import os
import signal
import subprocess
from pathlib import Path

from partitioned_sites import ALL
from sites_by_hand import Sites, main
from verdict import SetUpFailed, need, shell

BYTES = 512 << 20
NEW = b"new".ljust(4096, b".")


def trial(sites: Sites, control: bool) -> tuple[bool, str]:
    sites.site("east", {"e1": ALL})
    base, top = sites.home / "base.raw", sites.home / "top.qcow2"
    with open(base, "wb") as file:
        for _ in range(BYTES >> 20):
            file.write(b"".join(os.urandom(256) * 16 for _ in range(256)))
    shell("qemu-img", "create", "-f", "qcow2", "-b", base, "-F", "raw", top)
    image = base if control else top
    (sites.home / "f.toml").write_text(
        f'name = "f"\n[[vm]]\nname = "a"\ndisks = [{{ name = "root", image = "{image}" }}]\n'
    )

    def stored() -> int:
        return sum(it.stat().st_blocks for it in Path(sites.home, "e1/data").rglob("*")) * 512

    before = stored()
    command = [sites.program, "import", sites.home / "f.toml", "east", "--snapshot", "one"]
    importer = subprocess.Popen(command, env=sites.env, stderr=subprocess.PIPE, text=True)
    try:
        need(lambda: stored() > before + (2 << 20), 60, "the first uploads", pause=0.002)
        importer.send_signal(signal.SIGSTOP)
        with open(base, "r+b") as file:
            for offset in 0, BYTES - len(NEW):
                os.pwrite(file.fileno(), NEW, offset)
    finally:
        importer.send_signal(signal.SIGCONT)
    said = importer.communicate(timeout=300)[1].strip()
    if importer.returncode:
        return "written to" in said, f"refused: {said}"
    disk = sites.export("east:f@one")["a"]
    first, last = disk.startswith(NEW), disk.endswith(NEW)
    if first == last:
        raise SetUpFailed("the writes did not fall between the reads of the two blocks")
    return False, f"the import succeeded; it has the first write: {first}, and the second: {last}"


main(trial)
