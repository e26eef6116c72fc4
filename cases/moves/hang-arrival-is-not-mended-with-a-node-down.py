"""With one of its three storage nodes down, a destination still mends an arriving flock from a third site.

In the control no node is down."""

from functools import partial

from sites_by_hand import main
from stuck_arrival import trial

main(partial(trial, vms="a", mib=8))
