"""A removed node that is started by mistake leaves the guests of the node that now uses its run folder."""

import time

from real_guests import kill_qemus, vm
from sites_by_hand import main
from verdict import need, until


def trial(s, control):
    try:
        s.site("east", {"e1": "catalog,link,storage", "h1": "host"})
        s.stop("h1")
        until(lambda: not s.status("east")["healthy"], 20)
        s.run("node", "remove", "east", "h1", "--force")
        # The same machine joins again, under another name and with the same run folder.
        s.describe("east", "h2", "host")
        words = [
            s.home / "h1/r" if w == s.home / "h2/r" and not control else w for w in s.options("h2")
        ]
        s.run("node", "join", "--token", s.token("east"), *words)
        s.start("h2")
        s.settle("east")
        (s.home / "f.toml").write_text('name = "f"\n' + vm(s.home, "web"))
        s.run("import", s.home / "f.toml", "east")
        s.run("launch", "east:f")
        time.sleep(8)
        s.start("h1")
        need(lambda: s.exit_status("h1") is not None, 30, "h1 to exit")
        time.sleep(1)
        view = s.run("show", "east:f")["vms"][0]
        return (
            view["state"] == "running",
            f"h1 exited with {s.exit_status('h1')}; h2's guest is {view['state']}: {view.get('error')}",
        )
    finally:
        s.stop(*s.nodes)
        kill_qemus(s)


main(trial)
