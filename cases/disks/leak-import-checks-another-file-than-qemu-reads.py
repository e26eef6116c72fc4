"""An image reads nothing outside its folder that `backing` does not list.

`import` resolves /proc/self/cwd in its own folder, and QEMU in the image's. The operator works in the folder above
`uploads`, which has a decoy `base` and a link `uploads/base`. In the control the overlay names that link directly."""

import os

from partitioned_sites import ALL
from storage_site import StorageSites, main
from verdict import shell


def trial(s: StorageSites, control: bool) -> tuple[bool, str]:
    s.site("east", {"e1": ALL})
    private, uploads, secret = s.home / "operator/notes", s.home / "uploads", os.urandom(4096)
    private.parent.mkdir()
    private.write_bytes(secret)
    (uploads / "uploads").mkdir(parents=True)
    (uploads / "base").write_bytes(bytes(4096))
    (uploads / "uploads/base").symlink_to(private)
    base, image = "uploads/base" if control else "/proc/self/cwd/uploads/base", uploads / "d.qcow2"
    shell("qemu-img", "create", "-q", "-u", "-f", "qcow2", "-b", base, "-F", "raw", image, 4096)
    is_saved, said = s.try_import("shop", image)
    if not is_saved:
        return "did not come with it" in str(said), f"the import is refused: {said}"
    s.run("export", "east:shop@s1", s.home / "out")
    has_leaked = secret in (s.home / "out/vm/d.raw").read_bytes()
    return not has_leaked, f"the customer's disk holds the operator's file: {has_leaked}"


main(trial)
