"""A libvirt guest that has moved live does not run at its source too, if its latch is taken for a stray node there."""

from latched_guest import DELETE_LATCH, runs_once_after
from verdict import conclude

conclude(lambda: runs_once_after([DELETE_LATCH]))
