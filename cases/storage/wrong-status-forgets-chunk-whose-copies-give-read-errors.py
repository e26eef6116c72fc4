"""Once `verify` finds that no copy of a chunk can be read, `status` names the snapshot for as long as that is so.

Needs cc."""

import os

import bad_sectors
from sites_by_hand import main
from verdict import need, until

STORES = [f"s{n}" for n in range(int(os.environ.get("STORES", "3")))]


def trial(sites, control):  # In the control the copies are zeroed instead.
    sectors = bad_sectors.found(sites, STORES)
    image = os.urandom(4 << 20)
    sites.load("east", "f", {"vm": image})
    sites.settle("east")
    places = bad_sectors.places_of(sites, STORES, image[:64])
    for pack, at in places if control else ():
        with open(pack, "r+b") as file:
            file.seek(at)
            file.write(bytes(64))
    if not control:
        bad_sectors.spoil(sectors, places)

    need(lambda: not sites.attempt("verify", "east:f@one")[0], 0, "verify to fail")
    forgot = until(lambda: (now := sites.status("east"))["healthy"] and now, 30, 1)
    if not forgot:
        return True, f"status names {sites.status('east')['damaged']}"
    return False, (
        f"after verify had failed, status is {forgot['state']} with problems {forgot['problems']}; "
        f"export: {sites.attempt('export', 'east:f@one', sites.home / 'out')[1]}"
    )


main(trial)
