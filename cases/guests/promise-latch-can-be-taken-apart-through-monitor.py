# Expected to fail: A libvirt guest that has moved live can run at its source too, with no disks, if an operator takes its latch apart through QEMU's monitor while the agent is down.
"""A libvirt guest that has moved live does not run at its source too, whatever is said to its monitor there."""

from latched_guest import DELETE_LATCH, runs_once_after
from verdict import conclude

LINE = {"command-line": "drive_del flockshift-handle"}
DELETE_DRIVE = {"execute": "human-monitor-command", "arguments": LINE}

conclude(lambda: runs_once_after([DELETE_DRIVE, DELETE_LATCH]))
