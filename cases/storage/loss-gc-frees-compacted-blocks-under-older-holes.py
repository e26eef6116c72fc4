"""This release's `gc` keeps what belongs in holes that 0.8.0 made.

West holds the flock's base, so a move brings only a patch of scattered writes. East fails before that patch has
crossed. The guest at west writes up to the patch's first block, which is folded, and west salvages. West is then
upgraded with nothing collected yet, the guest writes on, and `gc` runs. East returns upgraded, with every snapshot.
The control leaves out the `gc`."""

import missing_patch
from sites_by_hand import Sites
from stored_sites import Facts, main
from verdict import CONTROL


def before(s: Sites) -> Facts:
    truth = missing_patch.move_and_lose_source(s)
    missing_patch.write_up_to_patch(s, truth)
    return {"holes": missing_patch.salvage(s), "truth": truth}


def after(s: Sites, facts: Facts) -> tuple[bool, str]:
    holes, truth = facts["holes"], bytearray(facts["truth"])
    missing_patch.restart_west(s)
    missing_patch.write_on(s, truth)
    for _ in range(0 if CONTROL else 3):
        s.run("gc", "west")
    return missing_patch.fills_when_source_returns(s, "west:shop", truth, holes)


main(before, after, control_is_stored=True)
