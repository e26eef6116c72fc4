"""`move --dry-run` refuses the options that the real `move` refuses."""

from client_tools import SMALL, attempt
from cluster import cluster, noise
from verdict import CONTROL, conclude

REFUSED = [["--max-pause", "5s"], ["--when", "complete", "--within", "10m"], ["--timeout", "2d"]]
ALLOWED = [["--when", "complete", "--max-pause", "5s"], ["--within", "10m"], ["--timeout", "2h"]]


def check() -> tuple[bool, str]:
    with cluster(*SMALL) as c:
        image, seen = noise(c.scratch / "a.raw", 1), []
        for number, options in enumerate(ALLOWED if CONTROL else REFUSED):
            c.load("east", f"shop{number}", {"db": {"root": image}}, "monday")
            c.run("launch", f"east:shop{number}", "--disks-only")
            dry = attempt(c, "move", f"east:shop{number}", "west", *options, "--dry-run")[0]
            real = attempt(c, "move", f"east:shop{number}", "west", *options)[0]
            if (dry == 0) != (real == 0):
                seen.append(f"{' '.join(options)}: dry run {dry}, move {real}")
        return not seen, "; ".join(seen) or "each dry run ended as its move did"


conclude(check)
