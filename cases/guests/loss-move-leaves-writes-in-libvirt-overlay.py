"""Under the QEMU hook, a move that shuts the guest down takes every write that it has synced, or is refused.

A backup script has put an overlay on one disk with `virsh snapshot-create-as --disk-only`, and the
move comes before its `blockcommit`. In the control that has been done."""

from overlaid_guest import writing_guest
from verdict import conclude


def check() -> tuple[bool, str]:
    with writing_guest() as guest:
        return guest.judge_move("FLOCK-READY")


conclude(check)
