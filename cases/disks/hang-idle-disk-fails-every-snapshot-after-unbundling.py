"""With no fault, a running flock can be snapshotted while one of its disks is idle.

The guest writes scattered blocks, writes half of them again, and then only reads, with a snapshot after each step.
In the control it also writes one block in the last step."""

from salvaged import connect
from sites_by_hand import Sites, main
from verdict import until
from worn_bundles import launch, wear


def trial(s: Sites, control: bool) -> tuple[bool, str]:
    truth = launch(s)
    with connect(s, "east:shop") as disk:
        wear(s, disk, truth, writes_again=control)
        is_done, said = s.attempt("snapshot", "east:shop@five")
        if not is_done:
            has_passed = bool(until(lambda: s.run("snapshot", "east:shop@five"), 40, 1))
            return False, f"{said}; it works within 40 s: {has_passed}"
    return s.export("east:shop@five")["a"] == truth, "the snapshot was taken"


main(trial)
