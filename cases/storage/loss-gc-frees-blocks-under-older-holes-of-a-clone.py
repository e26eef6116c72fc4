"""`gc` keeps what belongs in holes that 0.8.0 made, also once only a clone has them.

As loss-gc-frees-compacted-blocks-under-older-holes, but after the upgrade west clones the salvaged flock and deletes
the original. East returns whole, with every snapshot. The control keeps the original."""

import missing_patch
from passed_on_holes import collect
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
    s.run("snapshot", "west:shop@keep")
    s.run("launch", "west:shop@keep", "--as", "twin", "--disks-only")
    s.run("stop", "west:shop", "--force")
    if not CONTROL:
        s.run("rm", "west:shop", "--yes")
    for _ in range(2):
        collect(s, "west")
    return missing_patch.fills_when_source_returns(s, "west:twin", truth, holes)


main(before, after, control_is_stored=True)
