#!/usr/bin/env python3
"""qemu-live.py boot|prepare|move|settle WORK IMAGES FROM TO VM...

QEMU's own live migration in libvirt's order: a block mirror until it is in step, and then memory by
multifd with zstd. All guests move at once, and each switches when it is ready.

Only `move` is timed. `prepare` makes the destination's files and ports. `settle` ends the source's
QEMUs and starts a new overlay, so that the next move mirrors only what is written from then on.
With HELD=0 the destination has no disks, and the whole of each is mirrored."""

import json
import os
import socket
import subprocess
import sys
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

action, work, images, source, destination, *vms = sys.argv[1:]
held = os.environ.get("HELD", "1") == "1"
# The best of those in journal/live-speed.md.
CHANNELS, GRANULARITY = 4, 256 << 10


def note(vm, **changes):
    """What one action leaves for the next."""
    path = Path(f"{work}/{vm}.json")
    noted = (json.loads(path.read_text()) if path.exists() else {}) | changes
    path.write_text(json.dumps(noted))
    return noted


def create(vm, backing):
    path = f"{work}/{vm}.{time.time_ns()}.qcow2"
    content = ["-b", backing, "-F", backing.rsplit(".")[-1], "-u"] if backing else []
    subprocess.run(["qemu-img", "create", "-qf", "qcow2", *content, path, "4G"], check=True)
    return path


def start(site, vm, disk, *more):
    at = f"{work}/{site}/{vm}"
    options = f"""-machine q35,sata=off -accel tcg -cpu Westmere -m 1048584k -nodefaults -display none
        -daemonize -pidfile {at}.pid -qmp unix:{at}.qmp,server=on,wait=off -serial file:{at}.log
        -kernel {images}/vmlinuz -initrd {images}/initrd.img
        -drive id=root,file={disk},if=virtio -drive file={work}/job.raw,format=raw,if=virtio,readonly=on"""
    append = ["-append", "root=/dev/vda rw console=ttyS0 quiet flock=job"]
    subprocess.run(["qemu-system-x86_64", *options.split(), *append, *more], check=True)


def monitor(site, vm):
    connection = socket.socket(socket.AF_UNIX)
    connection.connect(f"{work}/{site}/{vm}.qmp")
    stream = connection.makefile("rw")

    def call(command, **arguments):
        arguments = {name.replace("_", "-"): value for name, value in arguments.items()}
        print(json.dumps({"execute": command, "arguments": arguments}), file=stream, flush=True)
        while not {"return", "error"} & (answer := json.loads(stream.readline())).keys():
            pass
        assert "error" not in answer, answer
        return answer["return"]

    call("qmp_capabilities")
    return call


def until(is_done):
    deadline = time.time() + 600
    while not is_done():
        assert time.time() < deadline, "QEMU does not converge"
        time.sleep(0.005)


def front():
    """A free port at the destination, and the address at which the source reaches it."""
    with socket.create_server(("127.0.0.1", 0)) as server:
        port = server.getsockname()[1]
    command = ["--json", "dev", "link", "front", f"127.0.0.1:{port}", "--at", destination]
    command += ["--dir", f"{work}/cluster"]
    made = subprocess.run([os.environ["FLOCKSHIFT"], *command], capture_output=True)
    if b"already in use" in made.stderr:
        return front()
    return port, json.loads(made.stdout)["address"]


def boot(vm):
    image = f"{images}/{vm}.n1.raw"
    note(vm, backing=image)
    start(source, vm, create(vm, image))


def prepare(vm):
    note(vm, disk=create(vm, held and note(vm)["backing"]), fronts=[front(), front()])


def move(vm):
    noted, began = note(vm), time.time()
    (disk_port, disk_front), (memory_port, memory_front) = noted["fronts"]
    start(destination, vm, noted["disk"], "-S", "-incoming", "defer")
    old, new = monitor(source, vm), monitor(destination, vm)
    for side in old, new:
        on = [{"capability": name, "state": True} for name in ("multifd", "pause-before-switchover")]
        side("migrate-set-capabilities", capabilities=on)
        limits = {"max_bandwidth": 10**10, "downtime_limit": 500}
        side("migrate-set-parameters", multifd_channels=CHANNELS, multifd_compression="zstd", **limits)
    new("nbd-server-start", addr={"type": "inet", "data": {"host": "127.0.0.1", "port": str(disk_port)}})
    new("nbd-server-add", device="root", writable=True)
    new("migrate-incoming", uri=f"tcp:127.0.0.1:{memory_port}")
    # A mirror in the background never catches up with PostgreSQL at 80 ms.
    how = {"sync": "top" if held else "full", "copy_mode": "write-blocking"}
    how |= {"format": "raw", "mode": "existing", "granularity": GRANULARITY, "buf_size": 256 << 20}
    old("drive-mirror", device="root", target=f"nbd://{disk_front}/root", **how)
    until(lambda: old("query-block-jobs")[0]["ready"])
    mirrored = time.time()
    old("migrate", uri=f"tcp:{memory_front}")
    until(lambda: old("query-migrate")["status"] == "pre-switchover")
    mirrored_bytes = old("query-block-jobs")[0]["len"]
    old("block-job-cancel", device="root")
    until(lambda: not old("query-block-jobs"))
    old("migrate-continue", state="pre-switchover")
    until(lambda: new("query-status")["status"] != "inmigrate")
    new("cont")
    steps = {"mirror_s": round(mirrored - began, 2), "memory_s": round(time.time() - mirrored, 2)}
    return steps | {"mirrored_bytes": mirrored_bytes}


def settle(vm):
    os.kill(int(Path(f"{work}/{source}/{vm}.pid").read_text()), 9)
    new, disk = monitor(destination, vm), note(vm)["disk"]
    new("nbd-server-stop")
    new("blockdev-snapshot-sync", device="root", snapshot_file=create(vm, disk), mode="existing")
    note(vm, backing=disk)


with ThreadPoolExecutor(len(vms)) as pool:
    results = list(pool.map(globals()[action], vms))
if action == "move":
    print(json.dumps({name: [each[name] for each in results] for name in results[0]}))
