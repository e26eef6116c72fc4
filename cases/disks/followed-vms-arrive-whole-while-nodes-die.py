"""Two VMs under plain QEMUs keep writing while `import --follow` mirrors them. Bad input, a killed and an
interrupted follower, a deaf guest and a cancel in the middle of the shutdown each leave them running, with no
flock. A cutover during which a link node is killed gives a flock with every byte of their files."""

import signal
from contextlib import ExitStack

from cluster import cluster
from foreign_vms import (
    MIB,
    Arrival,
    UnderQemu,
    expect,
    expect_failure,
    expect_success,
    judged,
)
from verdict import conclude


def bad_input(it: Arrival) -> None:
    good, bad = it.file.read_text(), it.c.scratch / "bad.toml"
    for old, new, cause in [
        ('monitor = "web.qmp"', "", "either `monitor`"),
        ("web.qmp", "none.qmp", "none.qmp"),
        ("web-0.raw", "db-0.raw", "not exactly one of its disks"),
        (', { name = "d1", image = "db-1.raw" }', "", "also writes to db-1.raw"),
    ]:
        bad.write_text(good.replace(old, new))
        it.refuses(cause, "import", bad, "east", "--follow")
    it.refuses("no job", "job", "cutover", "east-none")
    it.expect_no_flock()


def steps() -> str:
    with cluster("--nodes", 4, "--hosts", 1, "--rtt", "2ms") as c, ExitStack() as stack:
        it = Arrival(c, stack)
        db = it.add(UnderQemu, "db", qcow2=2100 * MIB, raw=MIB + 512)
        web = it.add(UnderQemu, "web", raw=40 * MIB + 512)
        bad_input(it)

        follower, job = it.follow()
        follower.kill()
        it.expect_no_flock(is_tidy=False)
        c.run("job", "cancel", job)
        follower, job = it.follow(wait=False)
        follower.send_signal(signal.SIGINT)
        expect_failure(follower, "was cancelled")
        it.expect_no_flock()

        follower, job = it.follow()
        db.on_button = lambda: bool(c.run("job", "cancel", job))
        it.refuses("was cancelled", "job", "cutover", job, "--disks-only")
        expect_failure(follower, "was cancelled")
        expect(db.shutdowns == 1, "db did not shut down")
        it.expect_no_flock()

        follower, job = it.follow()
        db.on_button = web.on_button = lambda: False
        it.refuses("did not shut down", "job", "cutover", job, "--timeout", "1s")
        it.expect_no_flock(is_tidy=False)
        c.run("gc", "east")

        runner = c.run("job", "show", job)["runner"]
        victims = [node for node in c.nodes("east", "link") if node["name"] == runner]

        def kill_the_runner() -> bool:
            while victims:
                c.kill(victims.pop())
            return True

        db.on_button, web.on_button = kill_the_runner, lambda: True
        expect_success(it.start("job", "cutover", job, "--disks-only", "--timeout", "5m"))
        it.expect_arrived(follower)
        paths = [entry["path"] for entry in c.run("audit", "east")["entries"]]
        expect(f"/v1/jobs/{job}/cutover" in paths, "the cutover was not audited")
        return f"all of {db.writes + web.writes} writes arrived"


conclude(judged(steps))
