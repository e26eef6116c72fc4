# Takes 3 minutes
"""With one storage node of four dead, collection neither waits for it nor fails while a copy's maps arrive.

In the control the source stops, so no more of them arrive."""

import os
import time

from sites_by_hand import main
from verdict import need


def load_many_pages(s):
    lines = ['name = "f"']
    for n in range(20):
        with open(s.home / f"{n}.raw", "wb") as file:
            for page in range(600):
                os.pwrite(file.fileno(), os.urandom(4096), page << 26)
        lines += ["[[vm]]", f'name = "vm{n}"', f'disks = [{{ name = "root", image = "{n}.raw" }}]']
    (s.home / "f.toml").write_text("\n".join(lines))
    s.run("import", "f.toml", "east", "--snapshot", "one")


def trial(s, control):
    s.site("east", {"e": "catalog,link,storage"})
    s.site("west", {"w": "catalog,link", **{f"s{n}": "storage" for n in range(1, 5)}})
    s.run("site", "pair", "east", "west")
    load_many_pages(s)
    time.sleep(4)  # West settles.
    s.stop("s4")
    s.run("link", "cap", "east", "west", "200kbit")
    s.run("copy", "east:f@one", "west", "--detach")
    need(lambda: s.status("west")["stored_bytes"] > 200_000, 60, "the first pages")
    if control:
        s.stop("e")
        time.sleep(3)
    end, slowest = time.monotonic() + 30, 0
    while (began := time.monotonic()) < end:
        worked, said = s.attempt("gc", "west", timeout=150)
        slowest = max(slowest, time.monotonic() - began)
        if not worked:
            return False, f"after {slowest:.0f} s: {said}"
    return slowest < 19, f"the slowest gc took {slowest:.1f} s"


main(trial)
