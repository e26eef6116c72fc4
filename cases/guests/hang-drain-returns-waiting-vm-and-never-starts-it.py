"""A put-off VM boots once its sector is back, also if the catalog's node restarted during its host's drain.

In the control no node restarts."""

import time

from bios_disks import await_nodes, entry, flock_of, launch_and_add_host, write_disks
from lose_chunks import lose_by_hand
from real_guests import killing_qemus, shown
from sites_by_hand import main
from verdict import need, until


def trial(s, control):
    s.site("east", {"e": "catalog,link,storage", "h1": "host"})
    sector = write_disks(s.home, 1)
    flock = flock_of(entry("db", "data", "root"))
    (s.home / "f.toml").write_text(flock)
    (s.home / "g.toml").write_text(flock.replace('"f"', '"g"'))
    s.run("import", "f.toml", "east")
    lose_by_hand(s, sector)
    launch_and_add_host(s)
    s.run("node", "drain", "east", "h1")
    need(lambda: shown(s, "east:f", "db")["host"] == "h2", 30, "db's new host")
    time.sleep(2)
    if not control:
        s.stop("e"), s.start("e")
    need(lambda: all(job["ended"] for job in s.run("job", "ls", "east")["jobs"]), 90, "its end")
    errors = [job["error"] for job in s.run("job", "ls", "east")["jobs"] if job["error"]]
    await_nodes(s)
    s.run("import", "g.toml", "east")  # Mends the sector.
    runs = until(lambda: shown(s, "east:f", "db")["state"] == "running", 40)
    db = shown(s, "east:f", "db")
    return runs, f"db is {db['state']} on {db['host']} ({db.get('error')}); the drain said {errors}"


main(killing_qemus(trial))
