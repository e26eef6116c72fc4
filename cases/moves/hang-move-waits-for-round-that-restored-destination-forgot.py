"""A move ends, either way, if its destination is restored from a backup of the move's earlier round.

In the control the destination is only restarted."""

from move_in_rounds import ends_after_restore
from sites_by_hand import main

main(lambda s, control: ends_after_restore(s, control, "west", "w1"))
