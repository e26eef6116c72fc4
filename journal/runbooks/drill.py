"""Provokes a problem on a local pair, follows its runbook, and prints what the operator sees.

FLOCKSHIFT_BIN=BINARY PYTHONPATH=cases/lib python3 journal/runbooks/drill.py DRILL
"""

import os
import resource
import shutil
import signal
import subprocess
import sys
import time
from pathlib import Path
from typing import Any

import own_firewall as firewall
from cluster import cluster
from lose_chunks import lose, lose_unnoticed
from nbd import Disk
from two_sites import make
from verdict import enter_namespace, until

WRITTEN = b"w" * 4096


def do(line: str) -> None:
    env = {**os.environ, "FLOCKSHIFT_CONFIG": str(c.home / "config.toml")}
    began = time.monotonic()
    done = subprocess.run(
        [c.program, *line.split()], env=env, capture_output=True, text=True, timeout=150
    )
    said = (done.stdout + done.stderr).strip()[:600]
    print(f"$ {line} [{done.returncode}, {time.monotonic() - began:.0f} s]\n  {said}")


def problems(site: str) -> list[str]:
    try:
        return list(c.run("status", site, timeout=40)["problems"])
    except RuntimeError as error:
        return [str(error)]


def sees(words: str, site: str = "east", seconds: int = 90) -> None:
    found = until(lambda: words in str(now := problems(site)) and now, seconds, 0.5)
    print(f"SAW {found}" if found else f"NEVER SAW {words}: {problems(site)}")


def clears(site: str = "east") -> None:
    began = time.monotonic()
    is_ok = until(lambda: not problems(site), 120, 0.5)
    print(f"CLEAR in {time.monotonic() - began:.0f} s" if is_ok else f"NOT CLEAR {problems(site)}")


def node(name: str) -> dict[str, Any]:
    return next(it for it in c.dev("status")["nodes"] if it["name"] == name)


def kill(*names: str) -> None:
    for it in [node(name) for name in names]:
        os.kill(it["pid"], signal.SIGKILL)
    time.sleep(1)


def start(*names: str) -> None:
    for name in names:
        c.dev("start", name)


def east(*numbers: int) -> list[str]:
    return [f"east-{number}" for number in numbers]


def serve(vms: str = "a") -> str:
    make(c, vms=vms)
    host = c.run("launch", "east:shop", "--disks-only")["vms"][0]["host"]
    for disk in map(Disk, c.disks("east:shop")):
        disk.write(0, WRITTEN), disk.flush(), disk.close()
    return str(host)


def reads(site: str = "east") -> None:
    disk = Disk(c.disks(f"{site}:shop")[0])
    print("the write is", "kept" if disk.read(0, 4096) == WRITTEN else "GONE")
    disk.close()


def nodes() -> None:
    host = serve()
    c.kill(node("east-4"), wipe=True), sees("down; start"), start("east-4"), clears()
    kill("east-5"), sees("fewer than 3"), do("node remove east east-5 --force"), clears()
    kill(host), sees("with VMs of"), start(host), clears(), reads()
    kill(host), sees("with VMs of"), do("launch east:shop --disks-only"), reads()
    do(f"node remove east {host} --force"), clears()


def voters() -> None:
    serve(), kill(*east(1, 2, 3)), do("status east"), start(*east(1, 2, 3)), clears(), reads()
    kill(*east(3, 4, 5)), do("status east")
    do(f"site recover --dir {c.home}/east-1/node --lost east-3 east-4 east-5"), sees("down")
    for name in east(3, 4, 5):
        do(f"node remove east {name} --force")
    sees("damaged"), do("gc east"), sees("damaged")
    c.load("east", "again", {"a": {"d": c.scratch / "shop-a.raw"}}, "base"), clears()
    do("job ls east"), do("launch east:shop --disks-only"), reads()


def unvouched() -> None:
    (
        serve(),
        kill(*east(*range(4, 10))),
        sees("too few storage"),
        start(*east(*range(4, 10))),
        clears(),
        reads(),
    )


def link() -> None:
    serve(), do("protect east:shop west --every 3s"), time.sleep(6), c.dev("link", "cut")
    (
        sees("is late"),
        do("show east:shop"),
        do("job ls east --state stalled"),
        c.dev("link", "heal"),
        clears(),
    )


def arriving() -> None:
    (
        make(c, mib=32),
        c.run("launch", "east:shop", "--disks-only"),
        c.dev("link", "set", "--link", "2mbit"),
    )
    do("move east:shop west"), c.dev("link", "cut")
    reader = subprocess.Popen(
        ["qemu-io", "-f", "raw", "-c", "read 20M 8M", c.disks("west:shop")[0]]
    )
    sees("have waited", "west"), do("site unpair west east --force"), sees("stranded", "west")
    (
        do("salvage west:shop"),
        sees("salvaged", "west"),
        do(f"export west:shop {c.scratch}/out --partial"),
    )
    c.dev("link", "set", "--link", "1gbit"), c.dev("link", "heal"), do("site pair west east")
    (
        clears("west"),
        clears("east"),
        reader.wait(),
        c.check("west:shop", {"a": {"d": c.scratch / "shop-a.raw"}}),
    )


def stranded() -> None:
    images = make(c, mib=32)
    c.run("launch", "east:shop", "--disks-only"), c.dev("link", "set", "--link", "2mbit")
    (
        do("move east:shop west"),
        c.dev("link", "cut"),
        do("site unpair west east --force"),
        sees("stranded", "west"),
    )
    c.dev("link", "set", "--link", "1gbit"), c.dev("link", "heal"), do("site pair west east")
    clears("west"), clears("east"), c.check("west:shop", images)


def damaged() -> None:
    image = lose_unnoticed(c, False)
    (
        c.dev("link", "cut"),
        do("verify east:shop@base"),
        sees("damaged"),
        c.dev("link", "heal"),
        clears(),
    )
    (
        c.dev("link", "cut"),
        lose(c, "east", image[500000:500100]),
        do("verify east:shop@base"),
        sees("damaged"),
    )
    c.load("east", "again", {"a": {"d": c.scratch / "shop-a.raw"}}, "base")
    do("verify east:shop@base"), c.dev("link", "heal"), clears()


def present() -> None:
    serve()
    disk, data = Disk(c.disks("east:shop")[0]), os.urandom(1 << 20)
    (
        disk.write(1 << 20, data),
        disk.flush(),
        disk.close(),
        do("snapshot east:shop@two"),
        do("stop east:shop"),
        clears(),
    )
    (
        lose(c, "east", data[70000:70100]),
        do("launch east:shop --disks-only"),
        do("verify east:shop@two"),
        sees("damaged"),
    )
    (
        do("rm east:shop@two --yes"),
        do("stop east:shop --force"),
        do("restore east:shop@base"),
        sees("@before-restore"),
    )
    for name in c.run("status", "east")["damaged"]:
        if "@" in name:
            do(f"rm east:{name.split('/')[1]} --yes")
    clears()


def journal() -> None:
    host, stores = serve(), east(1, 2, 3, 4, 5)
    kill(host, *stores)
    for name in stores:
        folder = Path(node(name)["data_dir"]) / "journal"
        shutil.move(folder, c.scratch / name)
    start(*stores, host), sees("damaged or gone")
    if "--back" in sys.argv:
        name = next(name for name in stores if list((c.scratch / name).glob("*.segment")))
        folder = Path(node(name)["data_dir"]) / "journal"
        kill(name), shutil.rmtree(folder), shutil.move(c.scratch / name, folder), start(name)
    else:
        do("stop east:shop --force"), do("restore east:shop@base")
    do("launch east:shop --disks-only"), clears(), reads()


def mixed() -> None:
    serve("ab"), do(f"site backup east {c.scratch}/b.json"), kill("east-1")
    (
        do(f"site restore {c.scratch}/b.json --dir {c.home}/east-1/node --force"),
        start("east-1"),
        sees("one instant"),
    )
    saved = until(
        lambda: [
            it["name"] for it in c.run("show", "east:shop")["snapshots"] if "salv" in it["name"]
        ],
        60,
        1,
    )
    (
        do("job ls east"),
        do(f"restore east:shop@{saved[0]}"),
        do("launch east:shop --disks-only"),
        clears(),
        reads(),
    )


def full() -> None:
    for number in range(12):
        try:
            make(c, f"f{number}", mib=16)
        except RuntimeError as error:
            print(error)
            break
    (
        sees("disk is full", seconds=15),
        do("status east"),
        do("rm east:f0 --yes"),
        do("rm east:f1 --yes"),
    )
    do("gc east"), do("gc east"), clears(), make(c, "last", mib=8)


def host() -> None:
    pid = node(serve())["pid"]
    before = resource.prlimit(pid, resource.RLIMIT_NOFILE)
    resource.prlimit(
        pid, resource.RLIMIT_NOFILE, (len(os.listdir(f"/proc/{pid}/fd")) + 1, before[1])
    )
    sees("no more VMs"), resource.prlimit(pid, resource.RLIMIT_NOFILE, before), clears()


def network() -> None:
    firewall.mark(c, node("east-1"))
    for ports, words in (
        (east(5), "cut off from the link node"),
        (east(8, 9), "cannot reach storage"),
    ):
        (
            firewall.drop([firewall.port(node(name)) for name in ports]),
            sees(words),
            firewall.heal(),
            clears(),
        )
    firewall.drop([firewall.port(node(serve()))]), sees("did not answer"), firewall.heal(), clears()
    (
        firewall.cut_from_other_site(c, node("east-1"), "west"),
        sees("though another"),
        firewall.heal(),
        clears(),
    )


if sys.argv[1] == "network":
    enter_namespace()
with cluster(
    *{"full": ["--capacity", "64MiB"], "unvouched": ["--nodes", 9], "network": ["--nodes", 9]}.get(
        sys.argv[1], []
    )
) as c:
    globals()[sys.argv[1]]()
