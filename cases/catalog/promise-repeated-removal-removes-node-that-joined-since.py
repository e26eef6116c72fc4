"""The repeat of a node's removal that was cut off does not remove a node that has joined under that name since.

A client removes a lost node by force, and hangs up ever later, until the node is gone. A new machine joins under
its name. The client then repeats its request, with the same id. With --control it waits for its answer.

The catalog's disk is made slow only to widen the moment before that answer."""

import json
import shutil
import subprocess
from contextlib import suppress

from sites_by_hand import Sites, main
from slow_catalog import delay_syncs
from verdict import need, until

REMOVE = ("node", "remove", "east", "n", "--force", "--request-id", "remove-n")


def trial(s: Sites, control: bool) -> tuple[bool, str]:
    def is_member() -> bool:
        return any(it["name"] == "n" for it in s.status("east")["nodes"])

    s.site("east", {"c": "catalog,link,storage", "n": "host"})
    s.stop("n")
    tracer = delay_syncs(s, "c", 700)
    try:
        for step in range(30):
            with subprocess.Popen([s.program, *REMOVE], env=s.env) as client:
                with suppress(subprocess.TimeoutExpired):
                    client.wait(None if control else 0.1 * 1.25**step)
                client.kill()
            if until(lambda: not is_member(), 3):
                break
    finally:
        tracer.terminate()
        tracer.wait()
    need(lambda: not is_member(), 0, "the removal")
    shutil.rmtree(s.home / "n")
    s.join("east", "n", "host")
    s.settle("east")
    need(is_member, 30, "the new node")
    answer = s.attempt(*REMOVE)
    stays = is_member()
    return stays, f"the new node is a member: {stays}; the repeat: {json.dumps(answer)}"


main(trial)
