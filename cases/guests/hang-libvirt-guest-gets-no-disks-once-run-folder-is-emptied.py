"""Once the run folder has been emptied, a restarted agent serves the disks of its running guests, also of
one whose QEMU is libvirt's user. With --control the folder is left alone."""

import shutil

from one_host import states, writes_on
from sites_by_hand import Sites, main
from system_domain import CONSOLE, NAME, launch_domain, run_folder
from system_libvirt import system_libvirt, virsh
from verdict import enter_namespace, need, until


def trial(s: Sites, control: bool) -> tuple[bool, str]:
    with system_libvirt():
        launch_domain(s, "flock=write")
        need(lambda: writes_on(str(CONSOLE), 120), 0, "the guest's writes")
        s.stop("h")
        for entry in [] if control else list(run_folder(s).iterdir()):
            shutil.rmtree(entry) if entry.is_dir() else entry.unlink()
        s.start("h")
        # Before libvirt 9.2 the agent's restart pauses the guest, which now only libvirt can undo.
        goes_on = bool(until(lambda: virsh("resume", NAME) and writes_on(str(CONSOLE), 5), 90))
        modes = [f"{it.stat().st_mode & 0o777:o}" for it in run_folder(s).glob("launches/*")]
        return goes_on, f"it writes on: {goes_on}; it is {states(s)}; its folder has mode {modes}"


enter_namespace()
main(trial)
