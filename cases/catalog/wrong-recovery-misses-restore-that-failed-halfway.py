"""`site recover` on a site's only node, stopped, brings back a catalog that a failed restore had fenced.

In the control no restore is tried."""

from sites_by_hand import main
from verdict import need, until


def trial(s, control):
    s.site("east", {"e1": "catalog,link,storage"})
    s.run("site", "backup", "east", "backup.json")
    s.load("east", "shop", {"a": bytes(4096)})
    s.stop("e1")
    if not control:
        (in_the_way := s.home / "e1/data/catalog/catalog.next").mkdir()
        need(lambda: not until(lambda: s.restore("e1", "backup.json"), 0), 0, "the restore to fail")
        in_the_way.rmdir()
    done = s.recover("e1")
    s.start("e1")
    is_kept = bool(until(lambda: s.run("ls", "east", timeout=10)["flocks"], 60))
    return is_kept, f"the command said {done}; the site lists its flock: {is_kept}"


main(trial)
