# Expected to fail: see the known issues in the README.
"""With one of two racks down, collection does not fail just because a copy to the site is stalled.

With --lone-node there is a third rack, of one node."""

import sys
from functools import partial

from rack_down import trial
from sites_by_hand import main

main(partial(trial, "bcaba" if "--lone-node" in sys.argv else "baba"))
