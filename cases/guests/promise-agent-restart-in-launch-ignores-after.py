"""A VM's start hook waits for that of the VM which it comes `after`, also if its own agent restarts in the launch.

In the control no agent restarts."""

from concurrent.futures import ThreadPoolExecutor

from bios_disks import await_nodes, entry, flock_of, write_disks
from real_guests import shown
from sites_by_hand import main
from verdict import need

START = "#!/bin/sh\ncd {}; [ $2 = web ] || {{ touch began; sleep 15; }}\necho $2 >> order\n"


def trial(s, control):
    hook = s.home / "start"
    hook.write_text(START.format(s.home))
    hook.chmod(0o755)
    s.site("east", {"e": "catalog,link,storage"})
    for host in "h1", "h2":
        s.join("east", host, "host", more=["--start-hook", hook])
    await_nodes(s)
    write_disks(s.home, 1)
    flock = flock_of(entry("db", "root"), entry("web", "root", after=["db"]))
    (s.home / "f.toml").write_text(flock)
    s.run("import", "f.toml", "east")
    with ThreadPoolExecutor() as pool:
        launch = pool.submit(s.run, "launch", "east:f", "--disks-only")
        need((s.home / "began").exists, 30, "db's start hook")
        host = shown(s, "east:f", "web")["host"]
        need(lambda: host != shown(s, "east:f", "db")["host"], 0, "two hosts")
        if not control:
            s.stop(host), s.start(host)
        launch.result()
    order = (s.home / "order").read_text().split()
    return order[0] == "db", f"`launch` succeeded, and started {order}"


main(trial)
