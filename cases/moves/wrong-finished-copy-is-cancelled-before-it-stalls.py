"""The command line refuses to cancel a copy that it sees as done, also before the source has noticed a cut. Needs root."""

import os
import time

from partitioned_sites import main
from verdict import need


def trial(s, control):  # The control waits until the source shows the job as stalled.
    def view(site):
        return s.run("job", "ls", site)["jobs"][0]

    s.found_pair()
    s.load("east", "shop", {"a": os.urandom(1 << 20)})
    s.run("job", "limits", "west", "--copies", 0)
    job = s.run("copy", "east:shop@one", "west", "--detach")["job"]
    need(lambda: view("east")["offered"], 60, "the offer")
    s.drop([f"meta skgid {s.group('e1')} ip daddr {s.ip('w1')}"])
    time.sleep(0.7)  # Until the last letter has been answered.
    s.run("job", "limits", "west", "--copies", 1)
    need(lambda: s.run("job", "show", job)["state"] == "done", 60, "the copy")
    if control:
        need(lambda: view("east")["stalled"], 60, "the stall")
    before = view("east")["state"]
    worked, said = s.attempt("job", "cancel", job)
    shown = s.run("job", "show", job)["state"]
    return not worked and shown == "done", (
        f"`job show` said done, and east {before}; cancel: {worked or said}; "
        f"now `job show` says {shown}, and west {view('west')['state']}"
    )


main(trial)
