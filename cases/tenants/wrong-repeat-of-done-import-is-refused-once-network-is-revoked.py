"""The repeat of an import that was committed gets the first answer, and no refusal.

The project loses its flock's network between the two. With --control it keeps it."""

from api_calls import as_project, must
from cluster import cluster, noise
from verdict import CONTROL, conclude

CARD = 'nics = [{ mac = "52:54:00:0a:00:01", network = "public" }]\n'


def check():
    with cluster("--nodes", 3, "--hosts", 1, "--link-nodes", 1) as c:
        acme = as_project(c, "acme")
        c.run("network", "set", "east", "public", "--bridge", "br0")
        c.run("network", "grant", "east", "public", "acme")
        file = c.flock_file("east", "shop", {"a": {"d": noise(c.scratch / "d.raw", 1)}})
        file.write_text(file.read_text() + CARD)
        first = must(acme("import", file, "east", "--request-id", "one"))
        if not CONTROL:
            c.run("network", "revoke", "east", "public", "acme")
        _, again = acme("import", file, "east", "--request-id", "one")
        return again.get("snapshot") == first["snapshot"], f"first {first}, and then {again}"


conclude(check)
