"""A restore without --force drops no snapshot that stopped nodes' logs hold, whether those nodes vote or only keep a copy.

In the control they are running."""

import shutil

from sites_by_hand import main
from verdict import until


def what_goes_wrong(s, site, count, control):
    def snapshots():
        return [it["name"] for it in s.run("show", f"{site}:shop", timeout=30)["snapshots"]]

    first, stores = f"{site}-c", [f"{site}-s{number}" for number in range(count)]
    s.site(site, {first: "catalog,link", **dict.fromkeys(stores, "storage")})
    s.run("site", "backup", site, f"{site}.json")
    s.load(site, "shop", {"a": b"imported".ljust(1 << 20, b".")})
    s.settle(site)
    stopped = [first] if control else [first, *stores]
    s.stop(*stopped)
    shutil.rmtree(s.home / first / "data")
    worked, said = s.attempt("site", "restore", f"{site}.json", "--dir", s.home / first / "node")
    if worked or not any(name in said for name in stores):
        return f"with {count} storage nodes, a plain restore said {said}"
    for name in stopped:
        s.start(name)
    until(lambda: s.recover(first), 60)
    if (names := until(snapshots, 60)) != ["one"]:
        return f"with {count} storage nodes, the snapshots are {names}"
    return None


def trial(s, control):
    wrong = what_goes_wrong(s, "east", 3, control) or what_goes_wrong(s, "west", 1, control)
    return not wrong, wrong or "both restores were refused, and the snapshots are kept"


main(trial)
