"""In a site of two, no command calls a snapshot saved before the second node has it.

That node's catalog is slow to write. Both are killed as the command returns, and the first is lost. In the control they run a little longer."""

import os

from site_of_two import found, slow_second, survivors
from sites_by_hand import Sites, main


def trial(s: Sites, control: bool) -> tuple[bool, str]:
    found(s, os.urandom(1 << 20))
    with slow_second(s):
        is_saved, said = s.attempt("snapshot", "east:shop@two")
        if control:
            s.attempt("snapshot", "east:shop@three")
        s.stop("e2", "e1")
    names = survivors(s)
    return not is_saved or "two" in names, f"the flock has {names}; the command said: {said}"


main(trial)
