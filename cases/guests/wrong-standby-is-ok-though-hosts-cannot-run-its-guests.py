"""A standby names running flocks for which its hosts lack the firmware, or together the memory."""

import os
import re
import shutil

from sites_by_hand import Sites, main
from verdict import until

# The guests have nothing to boot, and touch almost none of it.
LARGE_MIB = (os.sysconf("SC_PHYS_PAGES") * os.sysconf("SC_PAGE_SIZE") * 6 // 10) >> 20
FLOCKS = {
    "archive": ("low", f'memory = "{LARGE_MIB}MiB"'),
    "shop": ("high", f'memory = "{LARGE_MIB}MiB"'),
    "uefi": ("normal", 'memory = "128MiB"\nfirmware_vars = "vars.fd"'),
}


def trial(s: Sites, control: bool) -> tuple[bool, str]:  # In the control nothing is launched.
    def causes() -> dict[str, str]:
        return {it["flock"]: it["cause"] for it in s.status("west")["unready"]}

    def are_named() -> bool:
        wanted, found = {"default/archive": "of memory left", "default/uefi": "OVMF"}, causes()
        return found.keys() == wanted.keys() and all(wanted[it] in found[it] for it in found)

    s.found_pair()
    s.stop("w1")
    settings, firmware = s.home / "w1/node/node.toml", f'firmware = "{s.home}/missing.fd"'
    settings.write_text(re.sub("(?m)^firmware = .*", firmware, settings.read_text()))
    s.start("w1")
    s.settle("west")
    (s.home / "disk.raw").write_bytes(os.urandom(256).ljust(1 << 16, b"\0"))
    shutil.copy("/usr/share/OVMF/OVMF_VARS_4M.fd", s.home / "vars.fd")
    try:
        for flock, (priority, lines) in FLOCKS.items():
            (s.home / "flock.toml").write_text(
                f'name = "{flock}"\n[[vm]]\nname = "a"\n{lines}\n'
                'disks = [{ name = "root", image = "disk.raw" }]\n'
            )
            s.run("import", "flock.toml", "east")
            s.run("protect", f"east:{flock}", "west", "--every", "300d", "--priority", priority)
            if not control:
                s.run("launch", f"east:{flock}")
        if not (control or until(are_named, 60, 1)):
            return False, f"west names {causes()}"
    finally:
        for flock in FLOCKS:
            s.attempt("stop", f"east:{flock}", "--force")
    return bool(until(lambda: not causes(), 60, 1)), f"after the stops, west names {causes()}"


main(trial)
