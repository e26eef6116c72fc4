#!/usr/bin/env python3
"""qemu-live.py boot|move WORK IMAGES HELD VM...

QEMU's own live migration, as libvirt drives it: a block mirror until it is in step, and then memory by
multifd with zstd. All guests move at once, and each switches when it is ready. With HELD=1 both sites
have the image that a guest booted from, and only its overlay is mirrored."""

import json
import os
import socket
import subprocess
import sys
import time
from concurrent.futures import ThreadPoolExecutor

action, work, images, held, *vms = sys.argv[1:]


def start(site, vm, *more):
    at, image = f"{work}/{site}/{vm}", f"{images}/{vm}.n1.raw"
    backed = site == "east" or held == "1"
    content = ["-b", image, "-F", "raw", f"{at}.qcow2"] if backed else [f"{at}.qcow2", "4G"]
    subprocess.run(["qemu-img", "create", "-qf", "qcow2", *content], check=True)
    options = f"""-machine q35,sata=off -accel tcg -cpu Westmere -m 1048584k -nodefaults -display none
        -daemonize -pidfile {at}.pid -qmp unix:{at}.qmp,server=on,wait=off -serial file:{at}.log
        -kernel {images}/vmlinuz -initrd {images}/initrd.img
        -drive id=root,file={at}.qcow2,if=virtio -drive file={work}/job.raw,format=raw,if=virtio,readonly=on"""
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
    deadline = time.time() + 150
    while not is_done():
        assert time.time() < deadline, "QEMU does not converge"
        time.sleep(0.005)


def free_port():
    with socket.create_server(("127.0.0.1", 0)) as server:
        return server.getsockname()[1]


def front(port):
    """The address at which east reaches this port across the link."""
    command = ["--json", "dev", "link", "front", f"127.0.0.1:{port}", "--at", "west"]
    command += ["--dir", f"{work}/cluster"]
    return json.loads(subprocess.check_output([os.environ["FLOCKSHIFT"], *command]))["address"]


def move(vm):
    start("west", vm, "-S", "-incoming", "defer")
    east, west = monitor("east", vm), monitor("west", vm)
    for side in east, west:
        side("migrate-set-capabilities", capabilities=[{"capability": "multifd", "state": True}])
        side("migrate-set-parameters", multifd_compression="zstd", max_bandwidth=10**10, downtime_limit=1000)
    disk, memory = free_port(), free_port()
    west("nbd-server-start", addr={"type": "inet", "data": {"host": "127.0.0.1", "port": str(disk)}})
    west("nbd-server-add", device="root", writable=True)
    west("migrate-incoming", uri=f"tcp:127.0.0.1:{memory}")
    target, sync = f"nbd://{front(disk)}/root", "top" if held == "1" else "full"
    # With a mirror in the background, the PostgreSQL guests did not move in four minutes.
    how = {"format": "raw", "mode": "existing", "sync": sync, "copy_mode": "write-blocking"}
    east("drive-mirror", device="root", target=target, **how)
    until(lambda: east("query-block-jobs")[0]["ready"])
    east("migrate-set-capabilities", capabilities=[{"capability": "pause-before-switchover", "state": True}])
    east("migrate", uri=f"tcp:{front(memory)}")
    until(lambda: east("query-migrate")["status"] == "pre-switchover")
    east("block-job-cancel", device="root")
    until(lambda: not east("query-block-jobs"))
    east("migrate-continue", state="pre-switchover")
    until(lambda: west("query-status")["status"] != "inmigrate")
    west("cont")
    west("nbd-server-stop")
    return east("query-migrate")["ram"]["transferred"]


if action == "boot":
    for vm in vms:
        start("east", vm)
else:
    with ThreadPoolExecutor(len(vms)) as pool:
        print(json.dumps({"qemu_ram_transferred": sum(pool.map(move, vms))}))
