# Expected to fail: see the known issues in the README.
"""Project `default` may use every network, also with a credential that is limited to it."""

from api_calls import as_project
from cluster import cluster
from verdict import CONTROL, conclude


def trial(is_control):
    with cluster("--nodes", 1, "--link-nodes", 1, "--hosts", 1) as c:
        c.run("network", "set", "east", "public", "--bridge", "br0")
        file = c.scratch / "shop.toml"
        file.write_text(
            'name = "shop"\n[[vm]]\nname = "db"\ndisks = [{ name = "d", size = "1MiB" }]\nnics = [{ mac = "52:54:00:0a:00:01", network = "public" }]\n'
        )
        status, reply = (
            (0, c.run("import", file, "east"))
            if is_control
            else as_project(c, "default")("import", file, "east")
        )
        return (
            status == 0,
            f"the import into project default: {reply['error'][:100] if status else 'ok'}",
        )


conclude(lambda: trial(CONTROL))
