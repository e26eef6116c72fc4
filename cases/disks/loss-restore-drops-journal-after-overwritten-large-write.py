"""A catalog restore keeps a journal's flushed writes, although a large one among them was overwritten and collected since."""

from functools import partial

from collected_large_write import MIB, trial
from sites_by_hand import main

main(partial(trial, 7 * MIB))
