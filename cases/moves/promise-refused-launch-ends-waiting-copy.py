"""A `launch` that is refused changes nothing, so a detached copy that waits for the link is still made."""

from sites_by_hand import main
from waiting_copy import begin, is_still_made


def trial(s, control):  # In the control there is no such launch.
    job, _ = begin(s, stays_connected=False)
    said = None if control else s.attempt("launch", "west:shop", "--vm", "typo", timeout=12)[1]
    return is_still_made(s, job, f"launch: {said}")


main(trial)
