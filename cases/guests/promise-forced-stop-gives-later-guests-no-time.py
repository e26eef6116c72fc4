"""`stop --force --timeout` gives each step of the `after` order its share, also if it overrides a `stop` that is waiting for a deaf guest."""

from client_tools import finish, start
from cluster import cluster
from hooks import set_hooks
from verdict import CONTROL, conclude, need

# web never goes, and db needs a moment.
STOP = "#!/bin/sh\ncd {}; touch $2.asked; [ $2 = db ] || exec sleep 100\nsleep 0.3; touch db.off\n"
VM = '[[vm]]\nname = "{}"\nafter = {}\ndisks = [{{ name = "d", size = "1MiB" }}]\n'


def check():
    with cluster("--nodes", 3, "--hosts", 1, "--cache", "64MiB") as c:
        file = c.scratch / "f.toml"
        (node,) = c.nodes("east", "host")
        set_hooks(c, node, stop=STOP.format(c.scratch))
        file.write_text('name = "f"\n' + VM.format("db", "[]") + VM.format("web", '["db"]'))
        c.run("import", file, "east")
        need(lambda: c.works("launch", "east:f", "--disks-only"), 60, "the launch")
        if not CONTROL:
            first = start(c, "stop", "east:f", "--timeout", "90s")
            need((c.scratch / "web.asked").exists, 60, "the first `stop`")
        c.run("stop", "east:f", "--force", "--timeout", "6s")
        if not CONTROL:
            finish(first)
        is_clean = (c.scratch / "db.off").exists()
        return is_clean, f"db, whose share is 3 s, {'shut down' if is_clean else 'was cut short'}"


conclude(check)
