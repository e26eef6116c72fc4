"""A host that is joined again with another `--run-dir`, twice, keeps its guest and its URIs, also if the old folder was
moved there. Its next launch uses the new folder. With --control the folder stays the same."""

from cluster import uris
from real_guests import killing_qemus, qemus, vm
from reconnecting_qemu import Hypervisor
from sites_by_hand import main
from verdict import need


def trial(s, control):
    s.site("east", {"e1": "catalog,link,storage", "h1": "host"})
    (s.home / "f.toml").write_text('name = "f"\n' + vm(s.home, "a"))
    s.run("import", "f.toml", "east")
    s.run("launch", "east:f")
    s.load("east", "disks", {"a": bytes(1 << 20)})
    uri = uris(s.run("launch", "east:disks", "--disks-only"))["a", "root"]
    first, other, options, folder = qemus(s), Hypervisor(uri), s.options, s.home / "h1/r"
    need(lambda: other.write(1), 0, "the first write")
    try:
        for name in ["r", "r"] if control else ["m", "n"]:
            s.stop("h1")
            new = folder.with_name(name)
            if name == "m":
                folder.rename(new)
            s.options = lambda node, to=new: [
                to if str(it) == str(folder) else it for it in options(node)
            ]
            s.rejoin("h1")
            s.start("h1")
            need(lambda: s.run("show", "east:f")["vms"][0]["state"] == "running", 60, "the host")
            if qemus(s) != first:
                return False, f"in folder {name} the guest has {len(qemus(s))} QEMUs"
            if not other.write(2) or uris(s.run("show", "east:disks"))["a", "root"] != uri:
                return False, f"in folder {name} the launch has lost its URI"
    finally:
        other.close()
    s.run("stop", "east:f")
    s.run("stop", "east:disks")
    uri = uris(s.run("launch", "east:disks", "--disks-only"))["a", "root"]
    return f"={new}/" in uri and not qemus(s), f"the next launch has {uri}"


main(killing_qemus(trial))
