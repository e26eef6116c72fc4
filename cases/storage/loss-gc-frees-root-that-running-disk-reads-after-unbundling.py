"""With no fault, collection frees nothing that a running disk reads.

The guest writes scattered blocks, writes half of them again, and then only reads, with a snapshot after each step.
All but the last snapshot are pruned, and `gc` runs. In the control it also writes one block in the last step."""

from salvaged import MIB, connect
from sites_by_hand import Sites, main
from worn_bundles import SIZE, launch, wear


class SmallCaches(Sites):
    def options(self, name: str) -> list[object]:
        words = super().options(name)
        words[words.index("--cache") + 1] = "2MiB"
        return words


def trial(s: Sites, control: bool) -> tuple[bool, str]:
    truth = launch(s)
    with connect(s, "east:shop") as disk:
        wear(s, disk, truth, writes_again=control)
        s.run("prune", "east:shop", "--keep-last", 1)
        for _ in range(4):
            s.run("gc", "east")
        disk.sock.settimeout(45)
        for at in [*range(0, SIZE, MIB)] * 2:
            try:
                if disk.read(at, MIB) != truth[at : at + MIB]:
                    return False, f"wrong bytes after {at}"
            except TimeoutError:
                state = s.status("east")["state"]
                return False, f"a read at {at} had no answer in 45 s, and the site is {state}"
    return True, "the disk reads right"


main(trial, kind=SmallCaches)
