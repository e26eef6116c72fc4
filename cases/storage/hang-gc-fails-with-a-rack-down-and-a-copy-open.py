"""With one rack down, collection does not fail just because a copy to the site is stalled."""

from functools import partial

from rack_down import trial
from sites_by_hand import main

main(partial(trial, "bcabca"))
