"""A node that was given a new address or the link role by repeating `node join` serves the API there after its restart."""

from sites_by_hand import main
from verdict import need, until


def trial(s, control):
    s.site(
        "east", {"e1": "catalog,storage,link", "l1": "link", "l2": "link" if control else "host"}
    )
    token = s.token("east")
    if not control:
        s.nodes["l1"]["address"] = f"{s.net}.99:{s.port}"
        s.nodes["l2"]["roles"] = "host,link"
    for name in ("l1", "l2"):
        s.rejoin(name, token)
        s.stop(name, how=15)
        certificate = s.home / name / "node/cert.pem"
        joined_with = certificate.read_bytes()
        s.start(name)
        need(lambda: certificate.read_bytes() != joined_with, 60, "the certificate's renewal")
    # Only so that the client's list of URLs has one node at a time.
    for name in ("l1", "l2"):
        for other, node in s.nodes.items():
            node["roles"] = "link" if other == name else ""
        s.list_urls("east")
        if not until(lambda: s.run("status", "east", timeout=10), 15):
            return False, f"{name}, 15 s after its restart: {s.attempt('status', 'east')[1]}"
    return True, "both answer at their addresses"


main(trial)
