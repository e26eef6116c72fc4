"""`gc` keeps what belongs in holes that the last release made, also once only a clone has them.

As loss-gc-frees-compacted-blocks-under-older-holes, but after the upgrade west clones the salvaged flock and deletes
the original. East returns whole, with every snapshot. The control keeps the original."""

import missing_patch
from last_release import last_release
from passed_on_holes import collect
from sites_by_hand import main


def trial(s, control):
    truth = missing_patch.move_and_lose_source(s)
    missing_patch.write_up_to_patch(s, truth)
    holes = missing_patch.salvage(s)
    missing_patch.upgrade_west(s)
    missing_patch.write_on(s, truth)
    s.run("snapshot", "west:shop@keep")
    s.run("launch", "west:shop@keep", "--as", "twin", "--disks-only")
    s.run("stop", "west:shop", "--force")
    if not control:
        s.run("rm", "west:shop", "--yes")
    for _ in range(2):
        collect(s, "west")
    return missing_patch.fills_when_source_returns(s, "west:twin", truth, holes)


main(trial, last_release())
