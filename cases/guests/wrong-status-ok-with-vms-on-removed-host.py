"""After a lost host is removed as `status` advises, `status` does not say ok while VMs are left on it and snapshots fail."""

import os
import time

from sites_by_hand import main
from verdict import (
    until,
)


def trial(s, control):
    s.site("east", {"e1": "catalog,link,storage", "h1": "host", "h2": "host"})
    s.load("east", "shop", {"db": os.urandom(1 << 20)})
    host = s.run("launch", "east:shop", "--disks-only")["vms"][0]["host"]
    s.stop(host)
    advice = until(lambda: s.status("east")["problems"], 20)
    said = "" if control else s.run("node", "remove", "east", host, "--force")
    time.sleep(10)
    status, vm = s.status("east"), s.run("show", "east:shop")["vms"][0]
    saved, error = s.attempt("snapshot", "east:shop")
    saw = f"advice: {advice}; remove said {said}; now {status['state']} with problems {status['problems']}; db is {vm['state']} on {vm['host']}; snapshot: {error}"
    return saved or bool(status["problems"]), saw


main(trial)
