"""A copy that a project cancels with `done` while the link is cut frees its data once the link heals. Needs root."""

import json
import os
import ssl
import time
import urllib.error
import urllib.request

from partitioned_sites import main
from verdict import need, until


def trial(s, control):  # The control cancels without `done`.
    def cancel(job):
        url = f"https://{s.ip('e1')}:{s.port + 1}/v1/jobs/{job}/cancel"
        headers = {"Authorization": f"Bearer {token}", "Content-Type": "application/json"}
        body = json.dumps({} if control else {"done": True}).encode()
        try:
            request = urllib.request.Request(url, body, headers)
            return urllib.request.urlopen(request, context=ssl._create_unverified_context()).status
        except urllib.error.HTTPError as error:
            return error.code

    def is_freed():
        nonlocal freed
        freed += s.run("gc", "east")["bytes_freed"]
        return freed > 7 << 20

    s.found_pair()
    token = s.run(
        "credential", "create", "east", "p", "--role", "operator", "--project", "default"
    )["token"]
    s.load("east", "shop", {"a": os.urandom(8 << 20)})
    s.cut_link()
    job = s.run("copy", "east:shop@one", "west", "--detach")["job"]
    need(lambda: s.run("job", "show", job)["stalled"], 60, "the stall")
    status, freed = cancel(job), 0
    s.heal()
    time.sleep(15)
    again = s.attempt("job", "cancel", job)
    state, is_there = s.run("job", "show", job)["state"], s.attempt("show", "west:shop")[0]
    s.run("rm", "east:shop", "--yes")
    is_right = until(is_freed, 45, 2) and (state == "done") == is_there
    return bool(is_right), (
        f"cancel: {status}; job: {state}; west has the flock: {is_there}; second cancel: {again[0] or again[1]}; "
        f"freed after rm: {freed}; healthy: {s.status('east')['healthy']}"
    )


main(trial)
