"""A node starts on its own disk although one bit of its `authority.pem` has flipped, which leaves no sound certificate."""

from sites_by_hand import main
from verdict import until


def trial(sites, control):  # In the control nothing is damaged.
    sites.site("east", {"c": "catalog,link", "s1": "storage"})
    sites.stop("s1")
    path = sites.home / "s1/data/authority.pem"
    label = bytearray(path.read_bytes())
    if not control:
        label[next(at for at in range(200, 300) if chr(label[at]).isalpha())] ^= 0x20
    path.write_bytes(label)
    starts = sites.log("s1").count("started")
    sites.start("s1")
    until(lambda: sites.exit_status("s1") or sites.log("s1").count("started") > starts, 30)
    return sites.exit_status("s1") is None, sites.log("s1").splitlines()[-1]


main(trial)
