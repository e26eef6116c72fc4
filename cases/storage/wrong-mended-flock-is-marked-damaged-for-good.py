# Takes 3 minutes
"""A flock that an import has mended is not listed as damaged again, also if a snapshot was taken of it just before.

In the control no snapshot is taken."""

import os
import time
from pathlib import Path

from lose_chunks import lose_in
from partitioned_sites import ALL
from sites_by_hand import main
from verdict import need, until

# Sound flocks, which are there so that a survey of the site takes some seconds.
OTHERS = 120
PAGES = 3000


def trial(s, control):
    def damaged():
        return s.status("east")["damaged"]

    def cpu_s():
        stat = Path(f"/proc/{s.nodes['e1']['process'].pid}/stat").read_text()
        return sum(map(int, stat.rsplit(")", 1)[1].split()[11:13])) / os.sysconf("SC_CLK_TCK")

    def is_surveyed():
        return "are checked" not in str(s.status("east")) and damaged()

    def is_busy_after_snapshot():
        s.run("snapshot", "east:shop")
        need(is_surveyed, 60, "a look at the snapshot")
        before = cpu_s()
        time.sleep(0.8)
        return cpu_s() - before > 0.4

    s.site("east", {"e1": ALL})
    image = {"a": os.urandom(1 << 20)}
    s.load("east", "shop", image)
    with open(s.home / "wide.raw", "wb") as file:
        for page in range(PAGES):
            file.seek(page << 26)
            file.write(os.urandom(4096))
    disks = 'disks = [{ name = "d", image = "wide.raw" }]'
    (s.home / "wide.toml").write_text(f'name = "wide"\n[[vm]]\nname = "a"\n{disks}\n')
    s.run("import", "wide.toml", "east", "--snapshot", "one")
    for number in range(OTHERS):
        s.run("launch", "east:wide@one", "--as", f"wide{number}", "--disks-only")
        s.run("stop", f"east:wide{number}")

    lose_in(s.home / "e1/data", image["a"][70000:70100])
    s.attempt("verify", "east:shop@one")
    began = time.monotonic()
    need(is_surveyed, 300, "the survey")
    survey_s = time.monotonic() - began
    time.sleep(3)
    if not control:
        # Two loops look for such a snapshot, and only `keep_current` then surveys the site. An
        # earlier build has no such loop, and never gets busy.
        until(is_busy_after_snapshot, 20)
    s.load("east", "again", image)
    need(lambda: not damaged(), 300, "the mending")
    if not until(damaged, 2 * survey_s + 5) or until(lambda: not damaged(), 45, 1):
        return True, f"it stayed mended; a survey takes {survey_s:.1f} s"
    is_whole = s.export("east:shop@one") == image
    return False, f"it reads back: {is_whole}, but has been listed again for 45 s: {damaged()}"


main(trial)
