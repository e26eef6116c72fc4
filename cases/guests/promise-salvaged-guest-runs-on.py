"""After `salvage`, a guest that was waiting for a block gets an I/O error, runs on and shuts down when asked.

A launch that was waiting for its kernel fails, and works once the source has supplied that."""

import time
from concurrent.futures import ThreadPoolExecutor

from cluster import cluster, noise
from real_guests import console, load, shown, vm
from salvaged import await_filling, judge, refusal
from verdict import need, until

SCRIPT = """echo started
until dd if=/dev/vdb of=/dev/null bs=4096 skip=16000 count=1; do echo "the read failed"; sleep 1; done
echo "the read worked"
"""


def says(c, flock: str, text: str) -> bool:
    return bool(until(lambda: text in console(c, flock, "a")(), 120))


def copy(c, flock: str) -> None:
    job = c.run("copy", f"east:{flock}@base", "west", "--detach")["job"]
    need(lambda: c.run("job", "show", job)["offered"], 60, "the offer")


def trial():
    with ThreadPoolExecutor() as pool, cluster("--nodes", 3, "--hosts", 1, "--rtt", "10ms") as c:
        data = f'{{ name = "data", image = "{noise(c.scratch / "data.raw", 64)}" }}'
        flags, ballast = ("--snapshot", "base"), noise(c.scratch / "ballast", 8).read_bytes()
        load(c, "west", "seed", vm(c.scratch, "a", script=SCRIPT))
        load(c, "east", "shop", vm(c.scratch, "a", script=SCRIPT, disks=data), flags=flags)
        large = vm(c.scratch, "a", script="echo started", files={"ballast": ballast})
        load(c, "east", "large", large, flags=flags)
        c.run("link", "cap", "east", "west", "500kbit")
        for flock in "shop", "large":
            copy(c, flock)
        c.run("launch", "west:shop@base", "--as", "reader")
        c.dev("link", "cut")
        need(lambda: says(c, "west:reader", "started"), 0, "the boot")
        launch = pool.submit(refusal, c, "launch", "west:large@base", "--as", "late")
        time.sleep(3)
        assert "the read" not in console(c, "west:reader", "a")() and not launch.done()

        c.run("salvage", "west:late")
        assert "never arrived" in launch.result(), launch.result()
        c.run("salvage", "west:reader")
        assert says(c, "west:reader", "the read failed"), shown(c, "west:reader", "a")
        c.run("stop", "west:reader")
        c.run("launch", "west:reader")
        assert says(c, "west:reader", "the read failed"), shown(c, "west:reader", "a")

        c.dev("link", "heal")
        c.run("link", "cap", "east", "west", "1gbit")
        assert says(c, "west:reader", "the read worked")
        await_filling(c, "west:late")
        c.run("launch", "west:late")
        assert says(c, "west:late", "started")
        return "the guest saw errors until its holes were filled"


judge(trial)
