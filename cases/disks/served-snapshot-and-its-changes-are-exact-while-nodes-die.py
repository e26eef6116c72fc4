"""`serve` gives standard tools every byte of a snapshot, at either site, also after it has been deleted and
collected and a link node has been killed. Laying the blocks that `--changed-since` marks over the earlier snapshot
gives the later one, and few others are marked."""

import json
import os
import random
import signal
import subprocess
from contextlib import ExitStack
from pathlib import Path
from typing import Any

from cluster import Cluster, cluster, same_image, uris
from foreign_vms import MIB, PATIENCE, Arrival, expect, image, judged
from nbd import Disk, NbdError
from verdict import conclude, shell

SIZE, BLOCK = 1100 * MIB + 512, 4096


def serve(it: Arrival, *words: object) -> tuple[subprocess.Popen[str], dict[tuple[str, str], str]]:
    server, text = it.start("serve", *words), ""
    assert server.stdout
    while not text.endswith("\n}\n"):
        line = server.stdout.readline()
        expect(line, f"serve {words} ended: {text}")
        text += line
    return server, uris(json.loads(text))


def marked(uri: str) -> list[Any]:
    ask = ["nbdinfo", "--json", "--map=qemu:dirty-bitmap:monday", uri]
    return [it for it in json.loads(subprocess.check_output(ask)) if it["type"] == 1]


def write_tuesday(c: Cluster, truth: Path) -> int:
    """Small and large writes, and zeros, with a cut in between. Returns their blocks' bytes."""
    uri = uris(c.run("launch", "east:shop", "--disks-only"))["db", "root"]
    disk, dice, total = Disk(uri), random.Random(1), 0
    with open(truth, "r+b") as file:
        for number in range(200):
            length = 5 * MIB if number == 150 else dice.choice([1, 512, BLOCK, 9000])
            at = dice.randrange(dice.choice([12 * MIB, SIZE]) - length)
            data = bytes(length) if number % 5 == 1 else os.urandom(length)
            disk.write(at, data)
            os.pwrite(file.fileno(), data, at)
            total += length + 2 * BLOCK
            if number == 100:
                c.run("snapshot", "east:shop@noon")
    disk.flush()
    disk.close()
    c.run("disk", "add", "east:shop", "db", "new", "--size", "1MiB")
    c.run("snapshot", "east:shop@tuesday")
    return total


def steps() -> str:
    with cluster("--nodes", 4, "--hosts", 1, "--rtt", "2ms") as c, ExitStack() as stack:
        it, out = Arrival(c, stack), c.scratch / "out.raw"
        backup, truth = image(c.scratch / "monday.raw", SIZE), c.scratch / "tuesday.raw"
        idle = image(c.scratch / "idle.raw", 5 * MIB)
        c.load("east", "shop", {"db": {"root": backup, "idle": idle}}, "monday")
        shell("cp", "--sparse=always", backup, truth)
        written = write_tuesday(c, truth)
        for snapshot in "monday", "tuesday":
            c.run("copy", f"east:shop@{snapshot}", "west")

        it.refuses("friday", "serve", "east:shop@friday")
        it.refuses("friday", "serve", "east:shop@tuesday", "--changed-since", "friday")
        it.refuses("cannot make a socket", "serve", "east:shop@tuesday", "--socket", idle)

        door = c.scratch / "door"
        server, disks = serve(
            it, "west:shop@tuesday", "--changed-since", "monday", "--socket", door
        )
        root = disks["db", "root"]
        shell("nbdinfo", "--is", "read-only", root)
        changes, disk = marked(root), Disk(root)
        with open(backup, "r+b") as file:
            for change in changes:
                os.pwrite(
                    file.fileno(), disk.read(change["offset"], change["length"]), change["offset"]
                )
        expect(same_image(backup, truth), "a changed block was not marked")
        total = sum(change["length"] for change in changes)
        expect(total <= written + 12 * MIB, f"{total} bytes are marked for {written} written")
        expect(not marked(disks["db", "idle"]), "an idle disk has changes")
        expect(
            [it["length"] for it in marked(disks["db", "new"])] == [MIB], "a new disk is not new"
        )
        try:
            disk.write(0, b"x")
            expect(False, "a write was taken")
        except NbdError:
            disk.close()
        # QEMU asks for the bitmap in place of the holes, and shows what is marked as a hole.
        opts = f"driver=nbd,server.type=unix,server.path={door},export=db/root"
        opts += ",x-dirty-bitmap=qemu:dirty-bitmap:monday"
        shown = json.loads(
            subprocess.check_output(["qemu-img", "map", "--output=json", "--image-opts", opts])
        )
        expect(
            sum(it["length"] for it in shown if not it["data"]) == total, "QEMU sees other changes"
        )
        server.send_signal(signal.SIGINT)
        expect(server.wait(PATIENCE) == 0 and not door.exists(), "it did not end cleanly")

        server, disks = serve(it, "east:shop@monday")
        truth = c.scratch / "export/db/root.raw"
        c.run("export", "west:shop@monday", c.scratch / "export")
        for snapshot in "monday", "noon":
            c.run("rm", f"east:shop@{snapshot}", "--yes")
        c.run("gc", "east")
        c.run("gc", "east")
        c.kill(c.nodes("east", "link")[0])
        copied = subprocess.run(["nbdcopy", disks["db", "root"], str(out)])
        expect(copied.returncode == 0 and same_image(out, truth), "nbdcopy got other bytes")
        compare = ["qemu-img", "compare", "-f", "raw", "-F", "raw", disks["db", "idle"], str(idle)]
        expect(subprocess.run(compare).returncode == 0, "qemu-img got other bytes")
        return f"{total} bytes were marked for at most {written} written"


conclude(judged(steps))
