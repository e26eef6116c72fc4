"""After a catalog restore a flock's disks are of one instant, or the operator is told that they are not."""

from cluster import uris
from nbd import Disk
from partitioned_sites import jobs_end, text_of
from sites_by_hand import main
from verdict import until


def trial(sites, control):
    sites.site(
        "east",
        {"e1": "catalog,link", "s1": "storage", "s2": "storage", "s3": "storage", "h1": "host"},
    )
    sites.load("east", "shop", {"log": bytes(1 << 20), "table": bytes(1 << 20)})
    disks = {
        vm: Disk(uri)
        for (vm, _), uri in uris(sites.run("launch", "east:shop", "--disks-only")).items()
    }

    def put(vm, text, offset=0):
        disks[vm].write(offset, text.encode().ljust(4096, b"."))
        disks[vm].flush()

    put("log", "1")  # The log is always flushed before the table is written.
    put("table", "1")
    sites.run("site", "backup", "east", "backup.json")
    put("log", "2")
    put("table", "2")

    # One disk is then idle, and gives up its journal segment, while the other stays in use.
    def segments():
        return len(list((sites.home / "s1/data/journal").glob("*.segment")))

    if not control:
        until(lambda: put("table", "busy", 8192) or segments() < 2, 130, pause=1)
    sites.stop("e1")
    sites.restore("e1", "backup.json")
    sites.start("e1")
    until(lambda: sites.status("east")["healthy"], 30)
    jobs_end(sites, "east")
    problems = sites.status("east")["problems"] + [
        job["error"] for job in sites.run("job", "ls", "east")["jobs"] if job["error"]
    ]
    done, said = sites.attempt("snapshot", "east:shop@after")
    if problems or not done:
        return True, f"the operator is told: {problems or said}"
    has = {
        vm: int(text_of(image).strip("\0") or 0)
        for vm, image in sites.export("east:shop@after").items()
    }
    return has["log"] >= has[
        "table"
    ], f"with no problem reported, the next snapshot holds these writes: {has}"


main(trial)
