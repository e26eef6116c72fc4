"""A link node with the 4 GiB that scale.md gives it outlives all that one project can send at once.

acme sends 40 requests side by side, more than the node lets in. They are of the shapes that grow most when parsed, both
over the node's bound on values and just under it, in JSON and in postcard. Each must be refused, and bank's own large
request must get its answer meanwhile."""

import re
import resource
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from api_calls import Api
from cluster import cluster
from verdict import conclude

MIB, DATA_MAX = 1 << 20, 4 << 30
SNAPSHOT = "/v1/flocks/shop/snapshot"


def listing(key: str, item: bytes, count: int) -> bytes:
    return b'{"%s":[%s]}' % (key.encode(), b",".join([item] * count))


BODIES = [
    (SNAPSHOT, listing("labels", b"[0]", 4_900_000)),
    (SNAPSHOT, listing("labels", b'{"a":0}', 2_400_000)),
    (SNAPSHOT, listing("labels", b"[0]", 890_000)),
    ("/v1/plans", listing("steps", b"[]", 260_000)),
    (SNAPSHOT, listing("labels", b'{"a":0}', 260_000)),
    (SNAPSHOT, listing("labels", b'"ab"', 3_100_000)),
    (SNAPSHOT, b'{"%s":0}' % (b"k" * 19 * MIB)),
    ("/v1/plans", listing("steps", b'{"flock":"a","b":0}', 240_000)),
    # A list of 2^24 empty lists.
    ("/v1/imports/x/branches", b"\x80\x80\x80\x08" + bytes(1 << 24)),
]


def check() -> tuple[bool, str]:
    with cluster("--nodes", 1, "--hosts", 0) as c, ThreadPoolExecutor(40) as pool:
        admin, (node,) = Api(c.home, "east"), c.nodes("east", "link")
        acme, bank = (admin.credential("ops", "operator", it) for it in ("acme", "bank"))
        resource.prlimit(node["pid"], resource.RLIMIT_DATA, (DATA_MAX, DATA_MAX))

        def send(route: str, body: bytes) -> tuple[int | str, int]:
            try:
                status, reply = acme.call("POST", route, body, timeout=600)
            except OSError as error:
                return repr(error), 0
            return status, len(str(reply))

        sent = [pool.submit(send, *it) for it in BODIES * 5]
        others = bank.call("POST", SNAPSHOT, b"{" + b" " * MIB + b"}", timeout=600)[0]
        statuses, lengths = map(set, zip(*(it.result() for it in sent), strict=True))
        peak = re.search(r"VmHWM:\s*(\d+)", Path(f"/proc/{node['pid']}/status").read_text())
        is_right = statuses == {400} and max(lengths) < 64 << 10 and others == 404
        return is_right, (
            f"acme got {statuses} in replies of up to {max(lengths)} bytes, bank got {others}, "
            f"and the node's peak is {peak and int(peak[1]) >> 10} MiB"
        )


conclude(check)
