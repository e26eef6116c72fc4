"""An export to a network share that runs out of room fails; one that succeeds is byte-identical and has its flock file.

Needs root (for a small tmpfs), sshfs and openssh-sftp-server.
"""

import shutil
import subprocess
from contextlib import ExitStack

from network_share import prepare_export, shared
from sites_by_hand import main
from verdict import (
    SetUpFailed,
    require_root,
)


def trial(sites, control):
    image, server_disk, share = prepare_export(sites, mib=32)
    subprocess.run(["mount", "-t", "tmpfs", "-o", "size=64m", "tmpfs", server_disk], check=True)
    with ExitStack() as mounts:
        mounts.callback(subprocess.run, ["umount", "-l", server_disk], capture_output=True)
        mounts.enter_context(shared(server_disk, share))
        seen, right = [], True
        for lacking_kib in (4, 64, 256):
            room = (64 << 20) if control else len(image) - (lacking_kib << 10)
            subprocess.run(["mount", "-o", f"remount,size={room}", server_disk], check=True)
            if (
                not control
                and not subprocess.run(
                    ["cp", sites.home / "shop-vm.raw", share / "probe"], capture_output=True
                ).returncode
            ):
                raise SetUpFailed("the share does not tell `cp` that it is full")
            (server_disk / "probe").unlink(missing_ok=True)
            name = f"backup-{lacking_kib}"
            worked, reply = sites.attempt("export", "east:shop@one", share / name)
            if worked:
                saved = (server_disk / name / "vm/root.raw").read_bytes()
                wrong = sum(
                    saved[at : at + 4096] != image[at : at + 4096]
                    for at in range(0, len(image), 4096)
                )
                flock_file = (server_disk / name / "flock.toml").stat().st_size
                right &= not wrong and flock_file > 0
                seen.append(
                    f"exit 0 with {wrong} wrong blocks and a flock.toml of {flock_file} bytes"
                )
            elif control:
                raise SetUpFailed(reply)
            else:
                seen.append("refused")
            shutil.rmtree(server_disk / name, ignore_errors=True)
    return (
        right,
        f"exports to a share {'with room' if control else 'that is 4, 64 and 256 KiB too small'}: {'; '.join(seen)}",
    )


require_root()
main(trial)
