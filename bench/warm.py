#!/usr/bin/env python3
"""What it costs to keep flocks warm, on local sites.

warm.py FLOCKSHIFT day MINUTES      a day's link bytes, copying at this interval
warm.py FLOCKSHIFT fleet SECONDS    200 flocks protected at this interval, and the ages of their copies
warm.py FLOCKSHIFT year FLOCKS      a catalog with a year of snapshots: memory, a backup, a first copy
warm.py FLOCKSHIFT imports FLOCKS   a small import into an empty project and a full one
warm.py FLOCKSHIFT age NIGHTS       a disk after nights of 3%, over a fresh import: space, a first copy, a scan
"""

import asyncio
import json
import os
import random
import resource
import statistics
import subprocess
import sys
import tempfile
import threading
import time
import urllib.request
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

sys.path.insert(0, str(Path(__file__).parent.parent / "checker"))
sys.dont_write_bytecode = True
from flockcheck.nbd import Command, Connection  # noqa: E402

BLOCK = 4096
binary, study, number = os.path.realpath(sys.argv[1]), sys.argv[2], int(sys.argv[3])
rng = random.Random(1)


def run(line):
    done = subprocess.run([binary, "--json", *line.split()], capture_output=True, text=True)
    assert done.returncode == 0, f"{line}: {done.stderr}"
    return json.loads(done.stdout)


def timed(line):
    began = time.monotonic()
    run(line)
    return round(time.monotonic() - began, 3)


def block():
    """Compresses to about half."""
    return rng.randbytes(BLOCK // 2).hex().encode()


def flock_file(name, images):
    vms = (f'[[vm]]\nname = "vm{n}"\ndisks = [{{ name = "root", image = "{image}" }}]\n' for n, image in enumerate(images))
    Path(f"{name}.toml").write_text(f'name = "{name}"\n' + "".join(vms))
    return f"{name}.toml"


def image(name, blocks):
    with open(name, "wb") as file:
        file.writelines(block() for _ in range(blocks))
    return name


async def launch(name):
    vms = (await asyncio.to_thread(run, f"launch east:{name} --disks-only"))["vms"]
    return [await Connection.open(vm["disks"][0]["nbd_uri"], asyncio.open_unix_connection) for vm in vms]


def nodes(site, role):
    return [node for node in run("dev status --dir lab")["nodes"] if node["site"] == site and role in node["roles"]]


def megabytes(node, field):
    status = Path(f"/proc/{node['pid']}/status").read_text()
    return int(status.split(f"{field}:")[1].split()[0]) // 1000


def leader_changes(voters):
    pages = (urllib.request.urlopen(f"http://{node['metrics']}/metrics").read().decode() for node in voters)
    return max(int(page.split("\nflockshift_catalog_leader_changes_total ")[1].split()[0]) for page in pages)


def cpu_seconds():
    stats = (Path(f"/proc/{node['pid']}/stat").read_text().split() for node in run("dev status --dir lab")["nodes"])
    return sum(int(stat[13]) + int(stat[14]) for stat in stats) / os.sysconf("SC_CLK_TCK")


async def day():
    """Four disks of 256 MiB. 2.5% is written once, in runs of 64 KiB. Another 0.5% takes 200 updates of
    200 bytes a minute, by Zipf's law. Time is skipped: `copy` does what a schedule would."""
    run("dev up --dir lab --nodes 3 --hosts 1 --rtt 2ms")
    blocks, images = 65536, [f"{n}.raw" for n in range(4)]
    run(f"import {flock_file('shop', [image(name, blocks) for name in images])} east")
    disks, files = await launch("shop"), [os.open(name, os.O_RDWR) for name in images]
    run("copy east:shop west")
    hot = [(rng.randrange(4), rng.randrange(blocks)) for _ in range(4 * blocks // 200)]
    weights = [1 / rank for rank in range(1, len(hot) + 1)]
    runs = [rng.randrange(1440) for _ in range(4 * blocks // 40 // 16)]
    start, dirty, changed, sent, payload = run("dev status --dir lab")["link"]["bytes"], set(), set(), 0, 0
    for minute in range(1440):
        for _ in range(runs.count(minute)):
            disk, first = rng.randrange(4), rng.randrange(blocks - 16)
            os.pwrite(files[disk], b"".join(block() for _ in range(16)), first * BLOCK)
            dirty.update((disk, first + n) for n in range(16))
        for disk, at in rng.choices(hot, weights, k=200):
            os.pwrite(files[disk], block()[:200], at * BLOCK + rng.randrange(BLOCK - 200))
            dirty.add((disk, at))
        if (minute + 1) % number:
            continue
        for disk, at in sorted(dirty):
            await disks[disk].request(Command.WRITE, at * BLOCK, BLOCK, os.pread(files[disk], BLOCK, at * BLOCK))
        last = run("copy east:shop west")
        payload += last["link_bytes"]
        changed, sent, dirty = changed | dirty, sent + len(dirty), set()
    link = run("dev status --dir lab")["link"]["bytes"] - start
    run(f"export west:shop@{last['snapshot']} out")
    assert all(Path(f"out/vm{n}/root.raw").read_bytes() == Path(name).read_bytes() for n, name in enumerate(images))
    return {"changed_in_the_day": len(changed) * BLOCK, "changed_in_all_intervals": sent * BLOCK,
            "link_bytes": link, "of_which_data_and_maps": payload, "last_copy": last["link_bytes"]}


async def fleet():
    """Each flock has two disks of 64 MiB, and in each interval changes what 3% a day does in 15 minutes."""
    run("dev up --dir lab --nodes 3")
    blocks, names = 16384, [f"shop{n}" for n in range(200)]
    base = image("base.raw", blocks)
    with ThreadPoolExecutor(4) as pool:
        list(pool.map(lambda name: run(f"import {flock_file(name, [base, base])} east"), names))
    disks = [disk for name in names for disk in await launch(name)]
    run("copy east:shop0 west")
    for name in names:
        run(f"protect east:{name} west --every {number}s --keep-last 2")

    async def write():
        while True:
            for disk in disks:
                for _ in range(round(blocks * 0.03 / 96)):
                    await disk.request(Command.WRITE, rng.randrange(blocks) * BLOCK, BLOCK, block())
                await asyncio.sleep(number / len(disks))

    writer, ages = asyncio.create_task(write()), []
    await asyncio.sleep(number)
    began, cpu, link = time.monotonic(), cpu_seconds(), run("dev status --dir lab")["link"]["bytes"]
    while time.monotonic() - began < 4 * number:
        shown = await asyncio.to_thread(run, f"show east:{rng.choice(names)}")
        ages.append(shown["protection"]["age_s"])
        await asyncio.sleep(0.1)
    rounds = len(names) * (time.monotonic() - began) / number
    assert not writer.done() and None not in ages
    jobs = run("job ls east")["jobs"]
    return {"samples": len(ages), "median_age_s": statistics.median(ages), "worst_age_s": max(ages),
            "copies": len(jobs), "failed": sum(job["state"] == "failed" for job in jobs),
            "cpu_s_a_round": (cpu_seconds() - cpu) / rounds,
            "link_bytes_a_round": (run("dev status --dir lab")["link"]["bytes"] - link) / rounds}


def write_a_year(backup, file):
    """Every one of 50 disks changes each day, and each has a boot profile. The roots lead nowhere."""
    tables = backup["tables"]
    flock, (template,) = tables["flock"]["default/shop"], tables["snapshot"].values()
    sample = template["vms"][0]["disks"][0]["root"]

    def root(size):
        return {"size": size, "top": {**sample["top"], "page": rng.randbytes(32).hex(), "blocks": rng.randrange(size // BLOCK)}}

    for vm in template["vms"]:
        vm["spec"]["disks"][0]["size"] = 60 << 30
    with tempfile.TemporaryFile("w+", dir=".") as pins:
        file.write(json.dumps({**backup, "tables": {}})[:-2] + '"snapshot":' + json.dumps(tables.pop("snapshot"))[:-1])
        for name in (f"old{n}" for n in range(number)):
            entries, profiles = [], [root(40000) for _ in template["vms"]]
            for _ in range(365):
                label = {**flock["snapshots"][0]["label"], "id": rng.randbytes(16).hex(), "name": f"day{len(entries)}"}
                entries.append({**flock["snapshots"][0], "label": label})
                disks = [{"root": root(60 << 30), "profile": profile} for profile in profiles]
                vms = [{**vm, "disks": [disk]} for vm, disk in zip(template["vms"], disks)]
                pin = {"roots": [root for disk in disks for root in disk.values()], "covered_by": None}
                key = f"default/{name}/{label['id']}"
                file.write(f',"{key}":' + json.dumps({"vms": vms}, separators=",:"))
                pins.write(f',"snapshot/{key}":' + json.dumps(pin, separators=",:"))
            tables["flock"][f"default/{name}"] = {**flock, "key": {"project": "default", "name": name}, "lineage": name,
                                                  "disks": None, "standing": {**flock["standing"], "live": False}, "snapshots": entries}
        file.write('},"pin":' + json.dumps(tables.pop("pin"))[:-1])
        pins.seek(0)
        file.writelines(iter(lambda: pins.read(1 << 20), ""))
        file.write("}," + json.dumps(tables)[1:] + "}")


async def year():
    run("dev up --dir lab --nodes 3 --hosts 1")
    run(f"import {flock_file('shop', [image('disk.raw', 2048)] * 50)} east")
    run(f"import {flock_file('new', [image('new.raw', 2048)])} west")
    lines = Path("lab/config.toml").read_text().splitlines()
    Path("lab/keyless.toml").write_text("\n".join(it for it in lines if not it.startswith("backup_key")))
    run("site backup east small.json --config lab/keyless.toml")
    with open("year.json", "w") as file:
        write_a_year(json.loads(Path("small.json").read_text()), file)
    voters = nodes("east", "catalog")
    os.kill(next(node["pid"] for node in voters if node["name"] == "east-1"), 9)
    time.sleep(1)
    figures = {"restore_s": timed(f"site restore year.json --force --dir lab/east-1/node"),
               "restore_mb": resource.getrusage(resource.RUSAGE_CHILDREN).ru_maxrss // 1000}
    os.unlink("year.json")
    run("dev down --dir lab")
    began = time.monotonic()
    subprocess.run([binary, "dev", "up", "--dir", "lab"], capture_output=True)
    voters = nodes("east", "catalog")
    while subprocess.run([binary, "node", "ok-to-stop", "east", "east-1"], capture_output=True).returncode:
        assert time.monotonic() - began < 400, "the voters did not catch up"
        time.sleep(1)
    figures["three_voters_s"] = round(time.monotonic() - began)
    time.sleep(15)
    figures["voter_mb"] = [megabytes(node, "VmRSS") for node in voters]
    figures["peak_mb_in_catching_up"] = [megabytes(node, "VmHWM") for node in voters]
    print(figures, file=sys.stderr)

    def during(name, line):
        """Runs a command while another client writes to the catalog."""
        for node in voters:
            Path(f"/proc/{node['pid']}/clear_refs").write_text("5")
        changes = leader_changes(voters)
        command = threading.Thread(target=lambda: figures.update({f"{name}_s": timed(line)}))
        command.start()
        writes = []
        while command.is_alive():
            writes.append(timed(f"job limits east --moves {30 + len(writes) % 2}"))
        figures[f"{name}_elections"] = leader_changes(voters) - changes
        figures[f"{name}_peak_mb"] = [megabytes(node, "VmHWM") for node in voters]
        figures[f"{name}_write_s"] = {"median": statistics.median(writes), "worst": max(writes)}
        print(figures, file=sys.stderr)

    during("backup", "site backup east again.json")
    figures["backup_bytes"] = os.path.getsize("again.json") if "backup_s" in figures else None
    during("first_copy", "copy west:new east")
    return figures


async def imports():
    run("dev up --dir lab --nodes 3")
    disk = image("disk.raw", 256)

    def small(name, project="default"):
        return timed(f"import {flock_file(name, [image(f'{name}.raw', 256)])} east --project {project}")

    empty = statistics.median(small(f"before{n}") for n in range(11))
    with ThreadPoolExecutor(8) as pool:
        list(pool.map(lambda n: run(f"import {flock_file(f'shop{n}', [disk] * 10)} east"), range(number)))
    pairs = [(small(f"after{n}"), small(f"other{n}", "empty")) for n in range(31)]
    return {"empty_site_s": empty, "full_project_s": statistics.median(full for full, _ in pairs),
            "empty_project_s": statistics.median(other for _, other in pairs)}


async def age():
    """A disk of 512 MiB, written in runs of one to four blocks. The host's cache is too small to help a scan."""
    run("dev up --dir lab --nodes 3 --hosts 1 --cache 64MiB")
    blocks = 131072
    run(f"import {flock_file('old', [image('disk.raw', blocks)])} east")
    (disk,), file = await launch("old"), os.open("disk.raw", os.O_RDWR)
    for night in range(number):
        for _ in range(blocks * 3 // 250):
            data, at = b"".join(block() for _ in range(rng.randint(1, 4))), rng.randrange(blocks - 4) * BLOCK
            os.pwrite(file, data, at)
            await disk.request(Command.WRITE, at, len(data), data)
        run(f"snapshot east:old@night{night}")

    def cost(name, snapshot):
        run(f"prune east:{name} --keep-last 1")
        for _ in range(4):
            run("gc east")
        return run("status east")["stored_bytes"], run(f"copy east:{name}{snapshot} west")["link_bytes"]

    old = cost("old", f"@night{night}")
    run(f"export west:old@night{night} out")
    assert Path("out/vm0/root.raw").read_bytes() == Path("disk.raw").read_bytes()
    run(f"import {flock_file('fresh', [image('disk.raw', blocks)])} east")
    both = cost("fresh", "")
    await launch("fresh")

    def scan(name, size):
        uri = run(f"show east:{name}")["vms"][0]["disks"][0]["nbd_uri"]
        fio = f"fio --name=scan --ioengine=nbd --uri={uri} --rw=read --bs={size} --output-format=json --output=job"
        subprocess.run(fio.split(), check=True, stdout=subprocess.DEVNULL)
        return json.loads(Path("job").read_text())["jobs"][0]["read"]["bw_bytes"] / 1e6

    figures = {"stored": old[0] / (both[0] - old[0]), "sent": old[1] / both[1]}
    for size in ("128k", "1m"):
        rates = zip(*((scan("old", size), scan("fresh", size)) for _ in range(7)))
        figures[f"old_and_fresh_mb_s_by_{size}"] = [round(statistics.median(each)) for each in rates]
    return figures


with tempfile.TemporaryDirectory() as work:
    os.chdir(work)
    os.environ["FLOCKSHIFT_CONFIG"] = f"{work}/lab/config.toml"
    try:
        print(json.dumps(asyncio.run({"day": day, "fleet": fleet, "year": year, "imports": imports, "age": age}[study]())))
    finally:
        run("dev down --dir lab")
