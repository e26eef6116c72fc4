"""A `stop` that is refused, since a client is connected, changes nothing: a detached copy that waits for the link is still made."""

from sites_by_hand import main
from verdict import need
from waiting_copy import begin, is_still_made


def trial(s, control):  # In the control there is no such stop.
    job, _client = begin(s, stays_connected=True)
    stopped, said = (False, None) if control else s.attempt("stop", "west:shop", timeout=20)
    need(lambda: not stopped, 0, "a refusal")
    return is_still_made(s, job, f"stop: {said}")


main(trial)
