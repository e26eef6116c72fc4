"""A template outlives its source, and flocks outlive their template, through collection. Launches from it
make one flock each, with an identity of its own, while a node that has every role is killed."""

import subprocess
from concurrent.futures import ThreadPoolExecutor

from api_calls import as_project, must
from cluster import cluster, noise, same_image
from verdict import conclude, need

USER_DATA = "#cloud-config\npassword: swordfish\n" + "# filler\n" * 2000
VM = """name = "gold"
[[vm]]
name = "web"
uuid = "4c4c4544-0042-3510-8052-b4c04f385931"
cpus = 3
memory = "96MiB"
ready = 80
disks = [{ name = "root", image = "root.raw", boot = true, sector_size = 4096 }]
nics = [{ mac = "52:54:00:12:34:56", network = "public" }]
"""
COUNT = 8


def collect(c) -> None:
    for _ in range(3):
        c.run("gc", "east")


def exported(c, flock: str, project: str):
    c.run("export", f"east:{flock}", c.scratch / flock, "--project", project)
    return c.scratch / flock / "web"


def refusals(c, acme) -> list[str]:
    """Those that did not name their cause."""
    (c.scratch / "bare").write_text("password: swordfish\n")
    (c.scratch / "wide").write_text(USER_DATA, encoding="utf-16")
    launch = ["launch", "east:bad", "--disks-only", "--template"]
    tries = {
        "no template": [*launch, "lead"],
        "#cloud-config": [*launch, "gold", "--user-data", c.scratch / "bare"],
        "UTF-8": [*launch, "gold", "--user-data", c.scratch / "wide"],
        "already has a flock": ["launch", "east:f0", "--template", "gold"],
        "needs admin": ["template", "rm", "east", "gold", "--yes"],
    }
    said = {cause: acme(*words)[1].get("error", "") for cause, words in tries.items()}
    return [f"{cause}: {error!r}" for cause, error in said.items() if cause not in error]


def check():
    with cluster("--nodes", 4, "--hosts", 1, "--rtt", "1ms") as c:
        image, file, faults = noise(c.scratch / "root.raw", 8), c.scratch / "gold.toml", []
        file.write_text(VM)
        c.run("network", "set", "east", "public", "--bridge", "br0")
        c.run("network", "grant", "east", "public", "acme", "--mac-prefix", "52:54:00:0a:00")
        c.run("import", file, "east", "--snapshot", "one")
        c.run("template", "publish", "east:gold@one", "gold")
        c.run("rm", "east:gold", "--yes")
        collect(c)

        acme, seed = as_project(c, "acme"), c.scratch / "user-data"
        seed.write_bytes(b"\xef\xbb\xbf" + USER_DATA.replace("\n", "\r\n").encode())

        def launch(number: int):
            words = ["--template", "gold", "--user-data", seed, "--request-id", number]
            return acme("launch", f"east:f{number}", "--disks-only", *words)

        victim = c.nodes("east", "link")[0]
        with ThreadPoolExecutor(2) as pool:
            launches = [pool.submit(launch, number) for number in range(COUNT)]
            launches[0].result()
            c.kill(victim)
        c.dev("start", victim["name"])
        for number in range(COUNT):
            need(lambda number=number: launch(number)[0] == 0, 120, f"the answer for f{number}")
        faults += refusals(c, acme)

        flocks = [it["name"] for it in must(acme("ls", "east"))["flocks"]]
        vms = [must(acme("show", f"east:{flock}"))["vms"][0] for flock in flocks]
        uuids, macs = {vm["uuid"] for vm in vms}, {vm["nics"][0]["mac"] for vm in vms}
        if not len(flocks) == len(uuids) == COUNT or any(uuid in VM for uuid in uuids):
            faults.append(f"{flocks} have the UUIDs {uuids}")
        if len(macs) != COUNT or not all(mac.startswith("52:54:00:0a:00:") for mac in macs):
            faults.append(f"their MAC addresses are {macs}")
        vm, root = vms[0], vms[0]["disks"][0]
        shown = vm["cpus"], vm["memory_bytes"], vm["ready_test"]["port"]
        if (*shown, root["boot"], root["sector_size"]) != (3, 96 << 20, 80, True, 4096):
            faults.append(f"`show` says {vm}")

        c.run("template", "rm", "east", "gold", "--yes")
        for flock in flocks:
            must(acme("stop", f"east:{flock}", "--force"))
        need(lambda: c.run("status", "east")["healthy"], 120, "a healthy site")
        collect(c)
        for flock, vm in zip(flocks, vms, strict=True):
            folder = exported(c, flock, "acme")
            disk = (folder / "cidata.raw").read_bytes()
            probe = subprocess.check_output(["/sbin/blkid", "-p", folder / "cidata.raw"], text=True)
            if not same_image(image, folder / "root.raw"):
                faults.append(f"{flock} has wrong bytes")
            if b"\0" + USER_DATA.encode() + b"\0" not in disk or vm["uuid"].encode() not in disk:
                faults.append(f"{flock} lacks its user data or its instance id")
            if ' LABEL="CIDATA"' not in probe or 'TYPE="vfat"' not in probe:
                faults.append(probe)

        c.run("snapshot", "east:f0@two", "--project", "acme")
        c.run("template", "publish", "east:f0@two", "second", "--project", "acme")
        c.run("launch", "east:heir", "--template", "second", "--disks-only", "--project", "bolt")
        if b"swordfish" in (exported(c, "heir", "bolt") / "cidata.raw").read_bytes():
            faults.append("a template has passed its source's user data on")
        log = str(c.run("audit", "east", "template"))
        if "template=gold" not in log or "swordfish" in log:
            faults.append(f"the audit log has {log}")
        return not faults, "; ".join(faults) or f"{COUNT} flocks are whole, and each its own"


conclude(check)
