"""A customer's qcow2 cannot make `import` copy another file of the operator's machine into the customer's disk.

The image names a private file in another folder as its backing file, and the flock file names only the image.
In the control the image has no backing file."""

import os

from partitioned_sites import ALL
from storage_site import StorageSites, main
from verdict import shell


def trial(s: StorageSites, control: bool) -> tuple[bool, str]:
    s.site("east", {"e1": ALL})
    private, image = s.home / "operator/notes.txt", s.home / "uploads/disk.qcow2"
    for file in private, image:
        file.parent.mkdir(mode=0o700)
    secret = os.urandom(32).hex().encode()
    private.write_bytes(secret.ljust(4096, b"\n"))
    private.chmod(0o600)
    backing = [] if control else ["-b", private, "-F", "raw"]
    shell("qemu-img", "create", "-q", "-f", "qcow2", *backing, image, 4096)
    is_saved, said = s.try_import("shop", image, "s1", "--project", "acme")
    if not is_saved:
        return not control, f"the import is refused: {said}"
    s.run("export", "east:shop@s1", s.home / "out", "--project", "acme")
    has_leaked = secret in (s.home / "out/vm/d.raw").read_bytes()
    return not has_leaked, f"the customer's disk holds the operator's file: {has_leaked}"


main(trial)
