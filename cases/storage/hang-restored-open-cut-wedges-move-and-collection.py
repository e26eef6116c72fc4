"""After a restore the move ends and `gc` works, unless `status` names the snapshot that is in their way.

West is backed up while its snapshot `keep` waits for east, with a sector written in each of some blocks that have not come.
East returns, all arrives, and west collects. Then west is restored. Nothing is salvaged or deleted. The control leaves out
the collection before the restore."""

import os

from chained_sites import chain
from partitioned_sites import jobs_end
from passed_on_holes import cap, collect, restore
from salvaged import MIB, connect, write
from sites_by_hand import Sites, main
from verdict import need, until


def trial(s: Sites, control: bool) -> tuple[bool, str]:
    def is_listed() -> bool:
        return any(it["name"] == "keep" for it in s.run("show", "west:shop")["arriving"])

    def open_jobs() -> list[tuple[str, str, str]]:
        jobs = s.run("job", "ls", "west")["jobs"]
        return [(job["kind"], job["state"], job["error"]) for job in jobs if not job["ended"]]

    def is_right() -> bool:
        is_named = "shop@keep" in str(s.status("west")["problems"])
        return is_named or (not open_jobs() and s.attempt("gc", "west")[0])

    truth = bytearray(os.urandom(16 * MIB))
    chain(s, "east", "west")
    s.load("east", "shop", {"a": bytes(truth)})
    cap(s, "east", "west", "100kbit")
    s.run("move", "east:shop", "west", "--disks-only")
    with connect(s, "west:shop") as disk:
        for at in range(0, len(truth), 4 * MIB):
            disk.read(at, 512)  # This brings each page of the map.
    s.stop("east1")
    for at in range(MIB, len(truth), MIB):
        write(s, "west:shop", truth, at, 512)
    s.attempt("snapshot", "west:shop@keep", timeout=8)
    need(is_listed, 60, "the cut")
    s.run("site", "backup", "west", "backup.json")
    s.start("east1")
    cap(s, "east", "west", "off")
    jobs_end(s, "west", 90)
    if not control:
        collect(s, "west")
    restore(s, "west", "backup.json")
    if until(is_right, 90, 1):
        return True, "the jobs ended and gc works, or status names the snapshot"
    return False, f"status omits `keep`; open: {open_jobs()}; gc: {s.attempt('gc', 'west')[1]}"


main(trial)
