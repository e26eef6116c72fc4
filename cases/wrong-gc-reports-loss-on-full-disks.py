# Expected to fail: see the known issues in the README.
"""When storage nodes have no room for a cycle's marks, `gc` says that, and does not report data as lost."""

from cluster import noise
from storage_site import main
from verdict import SetUpFailed

STORAGE = ("e1", "e2", "e3")


def fill(s):
    """Another program, such as a runaway log, takes whatever room there is."""
    for name in STORAGE:
        for size in (1 << 20, 4096, 512):
            try:
                with open(s.data(name) / "junk", "ab", buffering=0) as junk:
                    while True:
                        junk.write(bytes(size))
            except OSError:
                pass


def test(s, control):
    s.found("east", "head", "catalog,link")
    for name in STORAGE:
        s.mount_disk(name, 96)
        s.join("east", name, "storage")
    s.settle("east")
    if not s.try_import("a", noise(s.home / "a.raw", 24))[0]:
        raise SetUpFailed("the import failed")
    s.run("gc", "east")
    warnings = []
    for _ in range(4):
        if not control:
            fill(s)
        worked, reply = s.attempt("gc", "east")
        warnings += reply["warnings"] if worked else [reply]
    if s.run("verify", "east:a@s1")["copies_min"] != 3:
        raise SetUpFailed("copies are missing")
    alarms = [warning for warning in warnings if "found on no node" in warning]
    return (
        not alarms,
        f"every chunk has three copies, and gc reported a loss in {len(alarms)} of 4 cycles {alarms[:1]}",
    )


main(test)
