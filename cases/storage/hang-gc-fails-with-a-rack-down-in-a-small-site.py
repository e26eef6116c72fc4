"""With one rack down, collection goes on beside a stalled copy also if the other racks have only one node each.

With --two-racks there is one other rack, of two nodes."""

import sys
from functools import partial

from rack_down import trial
from sites_by_hand import main

main(partial(trial, "baba" if "--two-racks" in sys.argv else "aabcd"))
