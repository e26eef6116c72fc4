"""A project's requests cannot fill the catalog, which all projects share, whatever its quota.

It sends eight `restore` requests with 8 MB of `typed_times` each, and one plan with as long a `match`. They may be
refused, but the catalog must not grow by their size. With --control these fields are short."""

from api_calls import Api
from cluster import cluster
from hand_client import Import, one_vm, root
from verdict import CONTROL, conclude

TEXT = "*" * (2 if CONTROL else 8_000_000)


def check():
    with cluster("--nodes", 3, "--hosts", 1, "--link-nodes", 1) as c:
        admin = Api(c.home, "east")
        c.run("project", "set", "east", "acme", "--disk", "1MiB", "--snapshots", 10, "--jobs", 0)
        acme = admin.credential("ops", "operator", "acme")
        Import(acme, "shop", snapshot="first").commit(one_vm(root(1 << 20)))
        for n in range(8):
            body = {"snapshot": "first", "typed_times": TEXT, "request_id": f"restore-{n}"}
            acme.call("POST", "/v1/flocks/shop/restore", body)
        steps = [{"flock": "shop", "copy": {"to": "west"}}]
        acme.call("POST", "/v1/plans", {"steps": steps, "match": TEXT})
        size = len(str(admin.ok("GET", "/v1/backup?plain=true")))
        return size < 4_000_000, f"the catalog's backup has {size:,} bytes"


conclude(check)
