"""Takes 200 busy flocks through protection, a rehearsal, lost hosts and racks, a failover, failbacks, an evacuation and moves.

Two of them are two-tier services of real guests on bridges. A node is killed in each step, and every byte of the
written disks is compared after it. Needs root. Run it as a case: cases/run.py BINARY journal/closing-runs/estate.py"""

import ctypes
import hashlib
import json
import os
import random
import re
import signal
import socket
import statistics
import sys
import threading
import time
import urllib.request
from concurrent.futures import ThreadPoolExecutor
from contextlib import closing, suppress

from api_calls import Api
from bridged_guests import bridged, ports
from cluster import scratch_folder, uris
from nbd import Disk, NbdError
from real_guests import kill_qemus, load, qemus, vm
from verdict import conclude, need, require_root, shell, until

FLOCKS = int(os.environ.get("FLOCKS", "200"))
EVERY, AFTER, BLOCK, BLOCKS, RECORDS = 20, 10, 4096, 32, 4096
PROJECTS = ["acme", "bolt", "cask", "dune"]
RACKS = {"1": "a", "2": "b", "3": "c", "4": "d", "5": "e"}
RACKS |= {f"host-{n + 1}": rack for n, rack in enumerate("aabbcc")}
# The database appends a record to its raw disk, and shows it only once it is synced. Each boot has a random number.
DB = """ifconfig eth0 10.9.{net}.2 netmask 255.255.255.0 up; mkdir /www; b=$(tr -dc 0-9 < /proc/sys/kernel/random/uuid)
n=$(tr -d '\\000' < /dev/vdb | wc -l); httpd -p 5432 -h /www
while echo "boot $b record $n" | dd of=/dev/vdb seek=$n conv=sync,fsync 2>/dev/null; do
echo "boot $b record $n" > /www/new; mv /www/new /www/row; n=$((n + 1)); sleep 0.5; done"""
WEB = """ifconfig eth0 10.9.{net}.3 netmask 255.255.255.0 up; mkdir -p /www/cgi-bin; cp /page /www/cgi-bin
exec httpd -f -h /www"""
PAGE = "#!/bin/sh\necho; echo web has $(timeout 5 wget -qO- http://10.9.{net}.2:5432/row)\n"
CHECK = """#!{python}
import os, subprocess, sys, time, urllib.request
name = os.environ["FLOCKSHIFT_FLOCK"]
if not name.startswith("shop"):
    sys.exit()
subprocess.run(["ip", "address", "add", f"10.9.{{name[4]}}.250/24", "dev", "eth0"], check=True)
direct = urllib.request.build_opener(urllib.request.ProxyHandler(dict()))
pages = set()
while len(pages) < 20:
    try:
        page = direct.open(f"http://10.9.{{name[4]}}.3/cgi-bin/page?rehearsal", timeout=20).read().decode()
        if "record" in page:
            pages.add(page)
    except OSError:
        pass
    time.sleep(0.3)
print(page)
"""
BEGAN = time.time()
wrongs: list[str] = []


def say(*words):
    print(f"{time.time() - BEGAN:6.1f} load {os.getloadavg()[0]:4.1f}", *words, flush=True)


def wrong(text):
    wrongs.append(text)
    say("WRONG", text)


def content(seed, length):
    return hashlib.shake_128(seed).digest(length // 8) * 8


def spread(values):
    values = sorted(values) or [float("nan")]
    p99 = values[len(values) * 99 // 100]
    return f"n={len(values)} median {statistics.median(values):.1f} p99 {p99:.1f} most {values[-1]:.1f}"


class World:
    """Where the flocks should be, and whether a failover may have dropped their last writes."""

    site, is_over, may_lose_before = "east", False, 0.0

    def __init__(self, c):
        self.c, self.apis = c, {it: Api(c.home, it) for it in ("east", "west")}

    def get(self, site, path):
        return self.apis[site].ok("GET", path, node=random.randrange(3), timeout=10)

    def node(self, name):
        return next(it for it in self.c.dev("status")["nodes"] if it["name"] == name)

    def leader(self, site):
        direct = urllib.request.build_opener(urllib.request.ProxyHandler({}))
        for node in self.c.nodes(site, "storage"):
            with suppress(OSError):
                text = direct.open(f"http://{node['metrics']}/metrics", timeout=3).read().decode()
                if re.search(r"(?m)^flockshift_catalog_leading\S* 1$", text):
                    return node["name"]

    def kill(self, *names):
        """With their guests, as a power cut would."""
        nodes = [it for it in self.c.dev("status")["nodes"] if it["name"] in names]
        guests = [pid for name in names for pid in qemus(self.c, f"/{name}/".encode())]
        for pid in [it["pid"] for it in nodes] + guests:
            with suppress(ProcessLookupError, TypeError):
                os.kill(pid, signal.SIGKILL)
        say("killed", *names, f"and {len(guests)} guests")

    def start(self, *names):
        with ThreadPoolExecutor(11) as pool:
            list(pool.map(lambda it: self.c.dev("start", it), names))

    def crash(self, choose, after):
        """Kills a node `after` seconds from now, and starts it 5 s later."""

        def crash():
            time.sleep(after)
            name = need(choose, 30, "a node to kill")
            self.kill(name)
            time.sleep(5)
            self.start(name)

        return ThreadPoolExecutor(1).submit(crash)

    def calm(self, *sites):
        for site in sites:
            need(
                lambda: self.c.works("status", site) and self.c.run("status", site)["healthy"],
                180,
                f"{site}'s health",
                1,
            )

    def plan(self, *words, victim, after):
        began = time.time()
        job = self.c.run(*words, "--detach")

        def choose():
            now = self.c.run("job", "show", job["job"])
            say(f"the plan is {now['state']}, with {now['plan']['total']['done']} flocks done")
            return victim(job)

        crash = self.crash(choose, after)
        self.c.works("job", "wait", job["job"], timeout=300)
        report = self.c.run("job", "show", job["job"])
        say(*words, report["state"], f"{time.time() - began:.1f} s", report["plan"]["total"])
        if report["state"] != "done" or report["plan"]["total"]["done"] != FLOCKS:
            wrong(f"{words}: {[it for it in report['flocks'] if it['state'] != 'done'][:5]}")
        crash.result()
        return report

    def runner(self, job):
        return self.c.run("job", "show", job["job"])["runner"] or f"{job['job'][:4]}-1"


class Busy(threading.Thread):
    """Two disks, written and flushed in turn. After each break, both must be just what some number of writes left."""

    def __init__(self, world, number):
        super().__init__(daemon=True)
        self.world, self.flock, self.project = world, f"f{number}", PROJECTS[number % 4]
        self.base = [os.urandom(BLOCK * BLOCKS) for _ in "ab"]
        self.log, self.confirmed = [], 0  # (disk, offset, seed, length, time)
        self.checked, self.checked_at, self.wrote_at, self.wanted_at = 0.0, None, 0.0, 0.0
        self.lost, self.hosts, self.snapshot_at = None, [], None
        images = {}
        for name, data in zip("ab", self.base, strict=True):
            images[name] = {"d": world.c.scratch / f"{self.flock}{name}.raw"}
            images[name]["d"].write_bytes(data)
        flags = "--project", self.project
        world.c.run("import", world.c.flock_file("east", self.flock, images), "east", *flags)
        world.c.run("launch", f"east:{self.flock}", "--disks-only", *flags)
        self.start()

    def compare(self, disks, site):
        began = time.time()
        found = [disk.read(0, disk.size) for disk in disks]
        state, fits = [bytearray(it) for it in self.base], None
        for count in range(len(self.log) + 1):
            if state == found:
                fits = count
            if count < len(self.log):
                disk, offset, seed, length, _ = self.log[count]
                state[disk][offset : offset + length] = content(seed, length)
        if fits is None:
            wrong(f"{site}:{self.flock} holds no state that it ever had")
            self.base, fits = found, 0
        elif fits < self.confirmed:
            if (
                self.log[self.confirmed - 1][4] < self.world.may_lose_before
                and self.checked_at != site
            ):
                self.lost = self.log[self.confirmed - 1][4] - self.log[fits][4]
            else:
                wrong(f"{site}:{self.flock} has {fits} of {self.confirmed} flushed writes")
        del self.log[fits:]
        self.confirmed, self.checked, self.checked_at = fits, began, site

    def write(self, site):
        shown = self.world.get(site, f"/v1/flocks/{self.flock}?project={self.project}")
        served = list(uris(shown).values())
        if not all(served) or len(served) != 2:
            return False
        with closing(Disk(served[0], 60)) as a, closing(Disk(served[1], 60)) as b:
            self.compare((a, b), site)
            self.hosts = [it["host"] for it in shown["vms"]]
            while not self.world.is_over:
                if self.checked < self.wanted_at:
                    self.compare((a, b), site)
                number, offset = len(self.log) % 2, BLOCK * random.randrange(BLOCKS - 3)
                seed, length = os.urandom(8), BLOCK * random.randint(1, 2)
                self.log.append((number, offset, seed, length, time.time()))
                (a, b)[number].write(offset, content(seed, length))
                (a, b)[number].flush()
                self.confirmed, self.wrote_at = len(self.log), time.time()
                time.sleep(random.uniform(0.5, 1.5))

    def run(self):
        while not self.world.is_over:
            for site in dict.fromkeys([self.world.site, self.checked_at or "east"]):
                with suppress(NbdError, OSError, RuntimeError, ValueError, Exception):
                    self.write(site)
            time.sleep(random.uniform(0.5, 1.5))


class Customer(threading.Thread):
    """Asks a real service for its page over the production bridge, and keeps each record that it was shown."""

    def __init__(self, world, net):
        super().__init__(daemon=True)
        self.world, self.net, self.flock, self.seen = world, net, f"shop{net}", {}
        self.start()

    def run(self):
        while not self.world.is_over:
            site = self.world.site
            with suppress(OSError), socket.socket() as s:
                s.setsockopt(socket.SOL_SOCKET, socket.SO_BINDTODEVICE, f"br-{site}".encode())
                s.settimeout(3)
                s.connect((f"10.9.{self.net}.3", 80))
                s.sendall(b"GET /cgi-bin/page HTTP/1.0\r\n\r\n")
                if row := re.search(rb"boot \d+ record \d+", s.makefile("rb").read()):
                    self.seen.setdefault(row[0], time.time())
            time.sleep(0.3)

    def check(self, since, may_lose):
        if not until(lambda: max(list(self.seen.values()), default=0) > since + 3, 180):
            return wrong(f"{self.flock} does not answer")
        seen, c, acme = dict(self.seen), self.world.c, ("--project", "acme")
        name, out = (
            f"{self.world.site}:{self.flock}@c{time.time_ns()}",
            c.scratch / f"x{time.time_ns()}",
        )
        need(lambda: c.works("snapshot", name, *acme), 60, "a snapshot", 1)
        c.run("export", name, out, "--vm", "db", *acme)
        data = (out / "db/data.raw").read_bytes()
        rows = re.findall(rb"(boot \d+) record \d+\n", data)
        made = b"".join(
            (b"%s record %d\n" % (it, n)).ljust(512, b"\0") for n, it in enumerate(rows)
        )
        lost = [it for it in seen if it + b"\n" not in data]
        if made.ljust(RECORDS * 512, b"\0") != data or any(seen[it] > may_lose for it in lost):
            wrong(f"{name}: wrong bytes, or lost {lost}")
        for it in lost:
            del self.seen[it]
        return f"{self.flock}: {len(rows)} records, {len(lost)} lost"


class Tap(threading.Thread):
    """Every frame on a bridge."""

    def __init__(self, bridge):
        super().__init__(daemon=True)
        self.frames, self.sock = (
            [],
            socket.socket(socket.AF_PACKET, socket.SOCK_RAW, socket.htons(3)),
        )
        self.sock.bind((bridge, 0))
        shell("ip", "link", "set", bridge, "promisc", "on")
        self.start()

    def run(self):
        while True:
            self.frames.append(self.sock.recv(65536))

    def guests(self):
        return [it for it in self.frames if it[6:10] == bytes.fromhex("5254000a")]


def play(c, shops):
    w = World(c)
    for site in "east", "west":
        token = c.run("node", "token", site)["token"]
        for name, rack in RACKS.items():
            node = w.node(f"{site}-{name}")
            folder = c.home / node["name"] / "node"
            address = re.search(r'(?m)^address = "(.*)"', (folder / "node.toml").read_text())[1]
            c.kill(node)
            words = "--name", node["name"], "--address", address, "--roles", ",".join(node["roles"])
            c.run(
                "node",
                "join",
                "--token",
                token,
                "--dir",
                folder,
                "--data",
                node["data_dir"],
                "--rack",
                rack,
                *words,
            )
            w.start(node["name"])
        w.calm(site)
        for net in shops:
            shell("ip", "address", "add", f"10.9.{net}.1/24", "dev", f"br-{site}")
        c.run("site", "set", site, "--restart-after", f"{AFTER}s")
    say("racks", {it["name"]: it["rack"] for it in c.run("status", "east")["nodes"]})
    for net, tiers in shops.items():
        load(c, "east", f"shop{net}", *tiers, flags=("--project", "acme"))
        c.run("launch", f"east:shop{net}", "--project", "acme")
    customers = [Customer(w, net) for net in shops]
    with ThreadPoolExecutor(6) as pool:
        busy = list(pool.map(lambda n: Busy(w, n), range(FLOCKS - len(shops))))

    def check(step, may_lose=0.0):
        since = time.time()
        for it in busy:
            it.wanted_at = since

        def left():
            return [
                it.flock
                for it in busy
                if it.checked < since or it.checked_at != w.site or it.wrote_at < it.checked
            ]

        if not until(lambda: not left(), 120):
            wrong(f"after {step}, these do not write at {w.site}: {left()}")
        real = [it.check(since, may_lose) for it in customers]
        say(
            f"CHECKED after {step}: {len(busy) - len(left())} flocks, {sum(it.confirmed for it in busy)} writes;",
            real,
        )

    def ages(standby, goes_on):
        """The age of every copy each second, as the standby gives it."""
        found = []
        while goes_on():
            with suppress(Exception):
                listed = w.get(standby, "/v1/flocks?limit=1000")["flocks"]
                found += [it.get("copy_age_s") or 999 for it in listed]
            time.sleep(1)
        return spread(found)

    def await_fresh(standby):
        def are_fresh():
            listed = c.run("ls", standby)["flocks"]
            return len(listed) == FLOCKS and all(
                (it.get("copy_age_s") or 999) < 2 * EVERY for it in listed
            )

        began = time.time()
        need(are_fresh, 240, "fresh copies", 1)
        say(f"all copies at {standby} are fresh after {time.time() - began:.1f} s")

    check("launch")
    say("unprotected before:", len(c.run("ls", "east", "--unprotected")["flocks"]))
    crash = w.crash(lambda: w.leader("east"), 0.3)
    for project in PROJECTS:
        c.run("project", "set", "east", project, "--protect", "west", "--every", f"{EVERY}s")
    say("four projects are protected")
    crash.result()
    await_fresh("west")
    need(lambda: not c.run("ls", "east", "--unprotected")["flocks"], 60, "none unprotected", 1)
    check("protect")

    w.calm("east", "west")
    time.sleep(EVERY)
    end = time.time() + 2 * EVERY
    say("ages, control:", ages("west", lambda: time.time() < end))
    program = c.scratch / "check"
    program.write_text(CHECK.format(python=sys.executable))
    program.chmod(0o755)
    taps = {site: Tap(f"br-{site}") for site in ("east", "west")}

    def runner():
        return next(
            (
                it["runner"]
                for it in c.run("job", "ls", "west")["jobs"]
                if "rehears" in it["kind"] and not it["ended"]
            ),
            None,
        )

    for has_kill in False, True:
        real, began = set(qemus(c)), time.time()
        boots = {it.split()[1] for one in customers for it in list(one.seen)}
        file = c.scratch / f"report{has_kill}.json"
        rehearsal = ThreadPoolExecutor(1).submit(
            c.works,
            "site",
            "rehearse",
            "east",
            "west",
            "--check",
            program,
            "--report",
            file,
            timeout=400,
        )
        crash = has_kill and w.crash(runner, 3)
        say(f"ages, rehearsal (kill: {has_kill}):", ages("west", lambda: not rehearsal.done()))
        report = json.loads(file.read_text())
        shown = [
            (it["flock"], it["state"], it["ready_s"], it["check_output"])
            for it in report["flocks"]
            if "shop" in it["flock"]
        ]
        say(
            f"rehearsal {report['state']} in {time.time() - began:.1f} s, {report['passed']} passed,",
            report["batches"],
            "batches",
            shown,
        )
        if report["passed"] != FLOCKS or not all(
            (row := re.search(r"boot (\d+) record", it[3] or "")) and row[1].encode() not in boots
            for it in shown
        ):
            wrong(
                f"rehearsal: {report['error']} {[it for it in report['flocks'] if it['state'] != 'done'][:4]}"
            )
        marks = [b"rehearsal", *(bytes([10, 9, net, 250]) for net in shops)]
        strays = [
            it
            for it in taps["east"].frames
            if any(mark in it for mark in marks)
            or set(re.findall(rb"boot (\d+) record", it)) - boots
        ]
        say(
            f"frames: {len(taps['west'].guests())} of guests on west's bridge, ports {ports('br-west')};",
            f"{len(strays)} of the rehearsal among {len(taps['east'].guests())} on east's",
        )
        if strays or taps["west"].guests() or not until(lambda: set(qemus(c)) == real, 60):
            wrong("the rehearsal leaked frames or guests")
        crash and crash.result()
        check("rehearse")

    def db_host():
        return c.run("show", "east:shop1", "--project", "acme")["vms"][0]["host"]

    for is_rack, has_kill in (False, False), (False, True), (True, False), (True, True):
        w.calm("east")
        # Hosts that returned are empty, so take one that runs a real guest.
        host = db_host()
        lost = (
            [f"east-{it}" for it, rack in RACKS.items() if rack == RACKS[host[5:]]]
            if is_rack
            else [host]
        )
        hit = [it for it in busy if set(it.hosts) & set(lost)]
        count = sum(host in lost for it in hit for host in it.hosts)
        w.kill(*lost)
        began, back = time.time(), {}
        crash = has_kill and w.crash(lambda: w.leader("east"), AFTER)
        while len(back) < len(hit) and time.time() < began + 120:
            for it in hit:
                if not set(it.hosts) & set(lost) and it.wrote_at > began:
                    back.setdefault(it.flock, time.time() - began)
            time.sleep(0.1)
        say(
            f"lost {lost} (leader killed: {has_kill}): {count} VMs of {len(hit)} flocks write again after",
            spread(back.values()),
        )
        crash and crash.result()
        check("a rack" if is_rack else "a host")
        say(
            "shop1 answered again after",
            round(min(it for it in customers[0].seen.values() if it > began + 4) - began, 1),
            "s",
        )
        w.start(*lost)
    say(
        "restarts in the audit log:",
        len(c.run("audit", "east", "--credential", "(restart)", "--limit", "1000")["entries"]),
    )

    w.calm("east")
    await_fresh("west")
    say("dry run ready:", c.works("site", "failover", "east", "west", "--dry-run"))
    w.kill(*(east := [f"east-{it}" for it in RACKS]))
    kill_qemus(c)
    w.may_lose_before, w.site = time.time(), "west"
    report = w.plan("site", "failover", "east", "west", "--force", victim=w.runner, after=0.2)
    check("failover", w.may_lose_before)
    said = {it["flock"]: it.get("work_lost_s") for it in report["flocks"]}
    say(
        "work lost by the disks:",
        spread(it.lost or 0 for it in busy),
        "; by the report:",
        spread(it or 0 for it in said.values()),
    )
    if more := [
        (it.flock, it.lost, said[it.flock]) for it in busy if (it.lost or 0) > (said[it.flock] or 0)
    ]:
        wrong(f"lost more than the report says: {more[:5]}")
    say("guests' frames on west's bridge now:", len(taps["west"].guests()))
    w.may_lose_before = 0
    w.start(*east)
    w.calm("east", "west")
    # A client that keeps its disk open is fenced. The real guests have the time to shut down.
    force = "--force", "--timeout", "5s"
    need(
        lambda: c.works("site", "failback", "west", "east", "--dry-run", *force),
        120,
        "the failback's dry run",
        2,
    )
    w.site = "east"
    w.plan("site", "failback", "west", "east", *force, victim=w.runner, after=2)
    check("failback")
    w.calm("east", "west")
    w.site = "west"
    w.plan("site", "evacuate", "east", "west", *force, victim=lambda _: w.leader("west"), after=2)
    check("evacuate")
    w.calm("east", "west")
    w.site, began = "east", time.time()
    crash = w.crash(lambda: w.leader("west"), 2)
    named = [(it.flock, it.project) for it in busy] + [(it.flock, "acme") for it in customers]
    with ThreadPoolExecutor(16) as pool:
        jobs = list(
            pool.map(
                lambda it: c.run(
                    "move", f"west:{it[0]}", "east", "--project", it[1], "--detach", *force
                )["job"],
                named,
            )
        )
        done = sum(pool.map(lambda it: c.works("job", "wait", it, timeout=200), jobs))
    say(f"{done} single moves are done in {time.time() - began:.1f} s")
    if done != FLOCKS:
        wrong("some moves failed")
    crash.result()
    check("moves")
    await_fresh("west")
    say(
        "status:",
        [
            (site, (it := c.run("status", site))["state"], it["problems"])
            for site in ("east", "west")
        ],
    )
    w.is_over = True
    return not wrongs, f"{len(wrongs)} wrong: {wrongs[:5]}"


def tiers(folder, net):
    def tier(name, number, script, more, disks=""):
        card = f'nics = [{{ mac = "52:54:00:0a:0{net}:0{number}", network = "public" }}]'
        page = {"page": PAGE.format(net=net).encode()}
        return vm(
            folder, name, "", script.format(net=net), page, True, f"{more}\n{card}", disks, "192MiB"
        )

    folder.mkdir()
    (folder / "data.raw").write_bytes(bytes(RECORDS * 512))
    data = f'{{ name = "data", image = "{folder}/data.raw" }}'
    return tier("db", 2, DB, "ready = 5432", data), tier(
        "web", 3, WEB, 'ready = 80\nafter = ["db"]'
    )


def check():
    with scratch_folder() as folder:
        shops = {net: tiers(folder / str(net), net) for net in (1, 2)}
        # Only now, since the guests' programs are downloaded.
        if ctypes.CDLL(None).unshare(0x40000000):
            raise OSError("cannot enter a network namespace")
        shell("ip", "link", "set", "lo", "up")
        with bridged("--nodes", 5, "--hosts", 6, "--cache", "64MiB", "--link", "1gbit") as c:
            try:
                return play(c, shops)
            finally:
                kill_qemus(c)


require_root()
conclude(check)
