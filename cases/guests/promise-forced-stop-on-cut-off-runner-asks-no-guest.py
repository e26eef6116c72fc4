"""`stop` and `move` with `--force --timeout` ask the guests first, also if one link node cannot reach their host."""

from asked_guests import judge_forced, launch
from partitioned_sites import ALL, main

COMMANDS = {f"f{n}": ("move", "west") if n % 2 else ("stop",) for n in range(16)}


def trial(sites, control):
    sites.site("east", {"e1": "catalog,link,storage", "e2": "link"})
    launch(sites, list(COMMANDS))
    sites.site("west", {"w1": ALL})
    sites.run("site", "pair", "east", "west")
    if not control:
        sites.cut(["e2"], ["h1"])
    return judge_forced(sites, COMMANDS)


main(trial)
