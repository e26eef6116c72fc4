"""`web` comes after `app`, and that after `db`. Once `app` is removed, `web` still waits for `db`.

The order holds across a VM that is stopped, and no command can set it again. The control stops `app`."""

from cluster import cluster
from hooks import set_hooks, status_by
from verdict import CONTROL, conclude, need

START = "#!/bin/sh\n[ $2 != db ] || sleep 3\necho $2 >>{0}/order\ntouch {0}/$2.on\n"
ORDER = {"db": [], "app": ["db"], "web": ["app"]}


def check():
    with cluster("--nodes", 1, "--link-nodes", 1, "--hosts", 1, "--cache", "64MiB") as c:
        status = status_by(f"{c.scratch}/$2.on")
        set_hooks(c, c.nodes("east", "host")[0], start=START.format(c.scratch), status=status)
        disks = 'disks = [{ name = "root", size = "1MiB" }]'
        vms = (f'[[vm]]\nname = "{vm}"\nafter = {after}\n{disks}\n' for vm, after in ORDER.items())
        (c.scratch / "f.toml").write_text('name = "f"\n' + "".join(vms))
        c.run("import", c.scratch / "f.toml", "east")
        need(lambda: c.run("status", "east")["healthy"], 60, "the host")
        if not CONTROL:
            c.run("vm", "rm", "east:f", "app", "--yes")
        c.run("launch", "east:f", "--disks-only", "--vm", "db", "--vm", "web")
        order = (c.scratch / "order").read_text().split()
        return order == ["db", "web"], f"they started in the order {order}"


conclude(check)
