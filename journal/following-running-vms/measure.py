"""Times `import --follow`, its cutover and `serve`, and checks every byte.

FLOCKSHIFT_BIN=… PYTHONPATH=cases/lib measure.py qemu|libvirt VMS DISK_GIB DATA_MIB
"""

import json
import os
import subprocess
import sys
import time
from contextlib import ExitStack
from datetime import datetime

import foreign_vms
from cluster import cluster, uris
from foreign_vms import MIB, Arrival, UnderLibvirt, UnderQemu, expect_success, libvirt
from nbd import Disk

kind, (count, gib, mib) = sys.argv[1], map(int, sys.argv[2:])
plain = foreign_vms.image
foreign_vms.image = lambda path, size: plain(path, size, mib)

turn, offs = foreign_vms.Vm.take_turn, []


def take_turn(vm):
    before = vm.shutdowns
    turn(vm)
    offs.extend([time.time()] * (vm.shutdowns - before))


foreign_vms.Vm.take_turn = take_turn


def timed(what, work):
    began = time.monotonic()
    result = work()
    print(f"{what}: {time.monotonic() - began:.2f} s (load {os.getloadavg()[0]:.0f})", flush=True)
    return result


with cluster("--nodes", 3, "--hosts", 1, "--rtt", "2ms") as c, ExitStack() as stack:
    if kind == "libvirt":
        stack.enter_context(libvirt(c.scratch))
    it = Arrival(c, stack)
    for n in range(count):
        it.add(UnderQemu if kind == "qemu" else UnderLibvirt, f"vm{n}", qcow2=gib << 30)
    follower, job = timed("first copy", it.follow)
    done = timed("job cutover", lambda: expect_success(it.start("job", "cutover", job, "--disks-only")))
    print(f"downtime_s: {done['downtime_s']:.2f}", flush=True)
    ended = datetime.fromisoformat(done["ended"]).timestamp()
    print(f"from the last guest's power-off: {ended - max(offs):.2f} s", flush=True)
    it.expect_arrived(follower)
    timed("plain import of the same", lambda: c.run("import", c.flock_file("east", "again", {vm.name: {"d0": next(iter(vm.disks))} for vm in it.vms}), "east"))

    disk = Disk(uris(done)["vm0", "d0"])
    for n in range(1000):
        disk.write(n * 7919 * 4096 % (mib * MIB), os.urandom(4096))
    disk.flush()
    disk.close()
    c.run("snapshot", "east:shop@later")
    began, door = time.monotonic(), c.scratch / "door"
    it.start("serve", "east:shop@later", "--changed-since", done["snapshot"], "--socket", door)
    while not door.exists():
        time.sleep(0.005)
    uri = f"nbd+unix:///vm0/d0?socket={door}"
    Disk(uri).read(5 * MIB, 11)
    print(f"serve and read 11 bytes: {time.monotonic() - began:.2f} s")
    ask = ["nbdinfo", "--json", f"--map=qemu:dirty-bitmap:{done['snapshot']}", uri]
    marks = json.loads(timed("list changes", lambda: subprocess.check_output(ask)))
    print("marked blocks:", sum(it["length"] for it in marks if it["type"]) // 4096)
    timed("nbdcopy", lambda: subprocess.check_call(["nbdcopy", uri, c.scratch / "copy"]))
    timed("export", lambda: c.run("export", "east:shop@later", c.scratch / "out", "--vm", "vm0"))
    subprocess.check_call(["qemu-img", "compare", c.scratch / "copy", c.scratch / "out/vm0/d0.raw"])
