"""A pairing that `site unpair --force` has ended stays so, though the site was then restored to before it was made.

East is restored from a backup that lacks its pairing with west. Its flock waits for west, so the operator gives that site
up. East is then restored from a newer backup, and must not trust west again. In the control the first restore is left out."""

import os

from chained_sites import chain
from partitioned_sites import ALL
from passed_on_holes import restore
from sites_by_hand import Sites, main


def trial(sites: Sites, control: bool) -> tuple[bool, str]:
    chain(sites, "east")
    sites.site("west", {"west1": ALL})
    sites.load("east", "shop", {"vm": os.urandom(1 << 20)})
    sites.load("west", "other", {"vm": os.urandom(1 << 20)})
    sites.run("site", "backup", "east", "older.json")
    sites.run("site", "pair", "east", "west")
    sites.run("site", "backup", "east", "newer.json")
    if not control:
        restore(sites, "east", "older.json")
    sites.run("site", "unpair", "east", "west", "--force")
    restore(sites, "east", "newer.json")
    works, said = sites.attempt("copy", "west:other@one", "east")
    return (
        not works,
        "east took a copy from the site that it had unpaired" if works else f"refused: {said}",
    )


main(trial)
