"""With one of its three storage nodes down, a destination still mends all disks of an arriving flock from a third site.

In the control no node is down."""

from functools import partial

from sites_by_hand import main
from stuck_arrival import trial

main(partial(trial, vms="abc", mib=4))
