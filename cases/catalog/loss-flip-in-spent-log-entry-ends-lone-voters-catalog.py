"""A lone voter keeps its catalog if a bit flips in an old entry of its log while it runs.

Nothing needs that entry: it has been applied, and a later checkpoint purges it. In the control no bit flips."""

import os

from sites_by_hand import main
from spent_entry import outlives


def trial(s, control):
    def flip(path, offsets):
        with open(path, "r+b") as file:
            for at in [] if control else offsets:
                os.pwrite(file.fileno(), b"n", at)

    return outlives(s, flip)


main(trial)
