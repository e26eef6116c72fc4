"""A locked snapshot that has lost a page of its map does not keep the site from freeing what is stored later.

Nothing that the page may name is freed. In the control no page is lost."""

import os

from lose_pages import flip, pages
from sites_by_hand import Sites, main
from verdict import need, until

MIB = 1 << 20
NODES = ("s1", "s2", "s3")


def trial(s: Sites, control: bool) -> tuple[bool, str]:
    def freed_by_cycles() -> int:
        cycles = [s.attempt("gc", "east") for _ in range(3)]
        return sum(report["bytes_freed"] for worked, report in cycles if worked)

    s.site("east", {"e1": "catalog,link", **dict.fromkeys(NODES, "storage")})
    image = os.urandom(4 * MIB)  # Its map is one page.
    s.load("east", "vault", {"a": image})
    s.run("lock", "east:vault@one", "--until", "30d")
    s.settle("east")
    if not control:
        flip([copy for node in NODES for copies in pages(s, node).values() for copy in copies])
        need(lambda: not s.attempt("verify", "east:vault@one")[0], 0, "the loss")
        need(lambda: s.status("east")["damaged"], 60, "the loss to be listed")
    if not until(lambda: s.attempt("gc", "east")[0], 40, 1):
        return False, f"collection is stopped: {s.attempt('gc', 'east')[1]}"
    if (early := freed_by_cycles()) > MIB:
        return False, f"{early} bytes of the locked snapshot were freed"

    s.load("east", "scrap", {"a": os.urandom(8 * MIB)})
    s.run("rm", "east:scrap", "--yes")
    if not 16 * MIB <= (freed := freed_by_cycles()) < 25 * MIB:
        return False, f"of a deleted flock of 8 MiB in three copies, {freed} bytes were freed"

    again = s.home / "again.toml"
    again.write_text((s.home / "vault.toml").read_text().replace('"vault"', '"again"'))
    if (sent := s.run("import", again, "east")["sent_bytes"]) > MIB:
        return False, f"{sent} bytes of the locked snapshot had gone"
    if not until(lambda: s.export("east:vault@one") == {"a": image}, 60, 1):
        return False, "the snapshot was not mended"
    return True, f"{freed} bytes were freed, and the snapshot was mended"


main(trial)
