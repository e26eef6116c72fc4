"""`status` names a flock whose read waits because its host is cut from storage, though every node is up. Needs root."""

import os
from concurrent.futures import ThreadPoolExecutor

from partitioned_sites import connect, main
from site_reports import becomes_ok, comes_to_name, seen


def trial(s, control):  # In the control nothing is cut.
    s.site("east", {"e1": "catalog,link", "s1": "storage", "h1": "host"})
    image = os.urandom(32 << 20)
    for flock in "shop", "idle":
        s.load("east", flock, {"a": image})
        s.run("launch", f"east:{flock}", "--disks-only")
    disk = connect(s, "east:shop", 150)
    if not control:
        s.cut(["h1"], ["s1"])
    with ThreadPoolExecutor() as pool:
        read = pool.submit(disk.read, 20 << 20, 4096)
        if not control:
            series = 'flock_stalled{project="default",flock="shop"}'
            is_named = comes_to_name(s, "east", "^default/shop: reads", series)
            is_healthy, saw = s.status("east")["healthy"], seen(s, "east")
            s.heal()
            if not (is_named and is_healthy):
                return False, saw
        is_right = read.result() == image[20 << 20 :][:4096]
    return is_right and becomes_ok(s, "east"), seen(s, "east")


main(trial)
