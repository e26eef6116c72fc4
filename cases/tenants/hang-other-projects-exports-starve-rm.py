"""One project's exports do not keep another from deleting its own flock.

A program of acme starts exports of a flock of 60 VMs, one after another, and leaves them to end by themselves.
After 1,500 of them, bank runs `rm`, which must be through before acme has begun 3,000 more. With --control,
acme rests meanwhile."""

import threading
import time

from api_calls import Api
from cluster import cluster
from hand_client import Import, one_vm, root
from verdict import CONTROL, conclude

BEFORE, BESIDE = 1500, 3000


def check():
    with cluster("--nodes", 3, "--hosts", 1, "--link-nodes", 1) as c:
        admin = Api(c.home, "east")
        acme, bank = (admin.credential("ops", "operator", it) for it in ("acme", "bank"))
        vms = [one_vm(root(1 << 20), name=f"vm{n}")["vms"][0] for n in range(60)]
        Import(acme, "shop").commit({"vms": vms})
        Import(bank, "old").commit(one_vm(root(1 << 20)))
        for _ in range(BEFORE):
            acme.call("POST", "/v1/flocks/shop/export", {})
        answers, began, beside = [], time.monotonic(), 0

        def remove():
            answers.append(bank.call("POST", "/v1/flocks/old/remove", {}, timeout=900))

        removal = threading.Thread(target=remove)
        removal.start()
        while removal.is_alive() and beside < BESIDE and not CONTROL:
            acme.call("POST", "/v1/flocks/shop/export", {})
            beside += 1
        removal.join()
        saw = f"after {time.monotonic() - began:.0f} s and {beside} exports, `rm` got {answers[0]}"
        return answers[0][0] == 200 and beside < BESIDE, saw


conclude(check)
