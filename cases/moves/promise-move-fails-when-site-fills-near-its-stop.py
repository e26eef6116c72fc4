"""A move whose destination fills during the boot set or the last changes fails as full, as the manual says. Needs root.

The flock runs on with all its writes, and moves once there is room. In the control the site does not fill."""

import os
import subprocess

from partitioned_sites import ALL, connect, main
from small_disks import own_disk, unmounting
from verdict import need

MIB = 1 << 20


def trial(s, control):
    def is_at(job, step):
        return (
            next(it for it in s.run("job", "ls", "east")["jobs"] if it["job"] == job)["step"]
            == step
        )

    def fill_during(step, flock, job, content):
        need(lambda: is_at(job, step), 60, step)
        before = s.status("west")["stored_bytes"]
        need(lambda: s.status("west")["stored_bytes"] > before + MIB, 60, "some data")
        if not control:
            subprocess.run(["dd", "if=/dev/zero", f"of={other}", "bs=1M"], capture_output=True)
        s.run("link", "cap", "east", "west", "off")
        s.attempt("job", "wait", job)
        code = s.run("job", "show", job).get("code")
        is_kept = control or connect(s, f"east:{flock}").read(0, len(content)) == content
        if not control:
            other.unlink()
            s.run("job", "wait", s.run("move", f"east:{flock}", "west", "--force")["job"])
        return code, is_kept and connect(s, f"west:{flock}").read(0, len(content)) == content

    other = own_disk(s, "ws", 300) / "other"
    s.site("east", {"e1": ALL})
    s.site("west", {"w1": "catalog,link,host", "ws": "storage"})
    s.run("site", "pair", "east", "west")
    image, changes = os.urandom(24 * MIB), os.urandom(16 * MIB)
    for flock, content in (("booted", image), ("written", b"a".ljust(len(changes), b"\0"))):
        s.load("east", flock, {"a": content})
        s.run("launch", f"east:{flock}", "--disks-only")

    guest = connect(s, "east:booted")
    for offset in reversed(range(0, len(image), MIB // 4)):
        guest.read(offset, MIB // 8)
    guest.close()
    s.run("link", "cap", "east", "west", "4mbit")
    job = s.run("move", "east:booted", "west", "--detach")["job"]
    seen = [fill_during("sending the boot set", "booted", job, image[:MIB])]

    guest = connect(s, "east:written")  # The stop waits for it to leave.
    s.run("link", "cap", "east", "west", "4mbit")
    job = s.run("move", "east:written", "west", "--detach", "--when", "complete")["job"]
    need(lambda: is_at(job, "stopping the VMs"), 60, "the stop", 0.02)
    guest.write(0, changes)
    guest.flush()
    guest.close()
    seen.append(fill_during("sending the last changes", "written", job, changes))
    return seen == [(None if control else "full", True)] * 2, f"codes, and all data kept: {seen}"


main(unmounting(trial))
