"""Under the QEMU hook, a passing disk error while a guest's memory crosses does not fail its move.
In the control the guest meets no error."""

import json

from cluster import cluster
from own_libvirt import at_both_sites
from real_guests import load, vm
from two_sites import jobs
from verdict import CONTROL, conclude, need

DOMAIN = "default:f:a"
SCRIPT = """button=$(grep -A5 'Power Button' /proc/bus/input/devices | grep -o 'event[0-9]*')
echo WAITING; dd if=/dev/input/$button of=/dev/null bs=24 count=1
dd if=/dev/zero of=/dev/vdb bs=4k count=1 oflag=direct && echo WROTE"""
# A disk whose first write fails.
ERRORS = [] if CONTROL else [{"event": "write_aio", "once": True}]
FAULTY = {"driver": "blkdebug", "inject-error": ERRORS, "image": {"driver": "null-co"}}
WORDS = [
    *("-blockdev", json.dumps({"driver": "raw", "node-name": "faulty", "file": FAULTY})),
    *("-device", "pcie-root-port,id=last,chassis=99,addr=0x10"),
    *("-device", "virtio-blk-pci,drive=faulty,werror=stop,bus=last"),
]


def check() -> tuple[bool, str]:
    with cluster("--nodes", 1, "--link-nodes", 1, "--hosts", 1, "--cache", "64MiB") as c:
        load(c, "east", "f", vm(c.scratch, "a", script=SCRIPT))
        with at_both_sites(c, "f", ["a"]) as hosts:
            more = "".join(f"<qemu:arg value='{word}'/>" for word in WORDS)
            for host in hosts.values():
                xml = host.home / "default/f/a.xml"
                text = xml.read_text().replace("</qemu:commandline>", f"{more}</qemu:commandline>")
                xml.write_text(text.replace("rdinit=", "flock=deaf rdinit="))
            east = hosts["east"]

            def is_sending() -> bool:
                asked = east.virsh("qemu-monitor-command", DOMAIN, '{"execute": "query-migrate"}')
                return '"active"' in asked.stdout

            def has_written() -> bool:
                east.virsh("shutdown", DOMAIN)
                return "WROTE" in east.console("a")

            launch = "launch", "east:f", "--disks-only"
            need(lambda: c.works(*launch, timeout=200), 200, "the launch")
            need(lambda: "WAITING" in east.console("a"), 400, "the guest to boot")
            c.dev("link", "set", "--link", "1mbit")
            c.run("move", "east:f", "west", "--live", "--max-pause", "60s", "--detach")
            need(is_sending, 240, "its memory to cross")
            need(has_written, 120, "the write", 1)
            need(is_sending, 0, "its memory to be crossing still")
            c.dev("link", "set", "--link", "1gbit")
            job = need(lambda: [it for it in jobs(c, "east") if it["ended"]], 400, "the end")[-1]
            return job["state"] == "done", f"the move is {job['state']}: {job['error']}"


conclude(check)
