"""A move that is stalled because its destination is full does not keep pulling the same chunks across the link. Needs root."""

import os
import re
import subprocess
import time

from partitioned_sites import ALL, main
from small_disks import own_disk, unmounting
from verdict import need

FLOCK_MIB = 64


def trial(sites, control):  # In the control the disk does not fill.
    disk = own_disk(sites, "ws", 200)
    sites.site("east", {"e1": ALL})
    sites.site("west", {"w1": "catalog,link,host", "ws": "storage"})
    sites.run("site", "pair", "east", "west")
    rule = f"meta skgid {sites.group('e1')} ip daddr != {sites.ip('e1')} meta l4proto udp counter"
    rule += f"\n ip saddr {sites.ip('e1')} tcp sport {sites.port + 2} counter"
    table = (
        f"table ip link {{\n chain out {{\n type filter hook output priority 0\n {rule}\n}}\n}}\n"
    )
    subprocess.run(["nft", "-f", "-"], input=table, text=True, check=True)
    sites.run("link", "cap", "east", "west", "16mbit")
    sites.load("east", "shop", {vm: os.urandom(FLOCK_MIB << 18) for vm in "abcd"})
    sites.run("launch", "east:shop", "--disks-only")
    job = sites.run("move", "east:shop", "west")["job"]
    need(lambda: sites.status("west")["stored_bytes"] > 4 << 20, 60, "the first data")
    if not control:
        subprocess.run(["dd", "if=/dev/zero", f"of={disk}/other", "bs=1M"], capture_output=True)
    sites.run("link", "cap", "east", "west", "off")
    time.sleep(30)
    counters = subprocess.check_output(["nft", "list", "table", "ip", "link"], text=True)
    sent_mib = sum(map(int, re.findall(r"bytes (\d+)", counters))) >> 20
    shown = sites.run("job", "show", job)
    return sent_mib < 3 * FLOCK_MIB, (
        f"in 30 s east sent {sent_mib} MiB for a flock of {FLOCK_MIB}; the job is {shown['state']}, with "
        f"link_bytes {shown['link_bytes'] >> 20} MiB and chunks_sent_again {shown['chunks_sent_again']}"
    )


main(unmounting(trial))
