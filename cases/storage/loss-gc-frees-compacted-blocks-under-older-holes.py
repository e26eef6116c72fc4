"""This release's `gc` keeps what belongs in holes that the last release made.

West holds the flock's base, so a move brings only a patch of scattered writes. East fails before that patch has
crossed. The guest at west writes up to the patch's first block, which is folded, and west salvages. West is then
upgraded with nothing collected yet, the guest writes on, and `gc` runs. East returns upgraded, with every snapshot.
The control leaves out the `gc`."""

import missing_patch
from last_release import last_release
from sites_by_hand import main


def trial(s, control):
    truth = missing_patch.move_and_lose_source(s)
    missing_patch.write_up_to_patch(s, truth)
    holes = missing_patch.salvage(s)
    missing_patch.upgrade_west(s)
    missing_patch.write_on(s, truth)
    for _ in range(0 if control else 3):
        s.run("gc", "west")
    return missing_patch.fills_when_source_returns(s, "west:shop", truth, holes)


main(trial, last_release())
