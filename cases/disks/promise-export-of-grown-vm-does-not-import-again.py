"""The export of a VM that `disk add` has grown imports again."""

from client_tools import attempt
from cluster import cluster
from verdict import CONTROL, conclude


def check():
    with cluster("--nodes", 1, "--link-nodes", 1, "--hosts", 1, "--cache", "64MiB") as c:
        nics = ", ".join(f'{{ mac = "52:54:00:00:00:0{n}", network = "lan" }}' for n in range(8))
        file = c.scratch / "shop.toml"
        file.write_text(
            f'name = "shop"\n[[vm]]\nname = "db"\ndisks = [{{ name = "root", size = "1M" }}]\nnics = [{nics}]'
        )
        c.run("import", file, "east")
        added = sum(
            attempt(c, "disk", "add", "east:shop", "db", f"data{n}", "--size", "1M")[0] == 0
            for n in range(20 if CONTROL else 21)
        )
        c.run("export", "east:shop", c.scratch / "out")
        status, said = attempt(c, "import", c.scratch / "out/flock.toml", "west")
        return (
            status == 0,
            f"{added} disks were added; importing the export: {said.get('error', 'ok')}",
        )


conclude(check)
