# Expected to fail: see the known issues in the README.
"""1,000 clones that are launched at once from an arriving snapshot all start, about as fast as from a whole one."""

import asyncio
import json
import resource
import time
from collections import Counter

from api_calls import Api
from cluster import cluster
from two_sites import make
from verdict import (
    CONTROL,
    conclude,
    wait_for,
)

CLONES, PATIENCE_S = 1000, 110


async def launch(api, flock, n):
    """Returns the reason if it fails."""
    host, port = api.addresses[n % len(api.addresses)]
    body = json.dumps({"as": f"{flock}{n}", "snapshot": "base", "disks_only": True})
    reader, writer = await asyncio.open_connection(host, int(port), ssl=api.tls)
    writer.write(
        f"POST /v1/flocks/{flock}/launch HTTP/1.1\r\nHost: {host}\r\nAuthorization: Bearer {api.token}\r\nConnection: close\r\n"
        f"Content-Type: application/json\r\nContent-Length: {len(body)}\r\n\r\n{body}".encode()
    )
    try:
        reply = await asyncio.wait_for(reader.read(), PATIENCE_S)
    except TimeoutError:
        return "no answer"
    finally:
        writer.close()
    return None if reply[9:12] == b"200" else reply.split(b"\r\n\r\n", 1)[-1][:130].decode()


def storm(is_arriving):
    """The seconds, the processor seconds and the failures."""
    with cluster("--nodes", 3, "--hosts", 2, "--link", "100mbit", "--cache", "128MiB") as c:
        make(c, mib=32)
        if is_arriving:
            c.run("link", "cap", "east", "west", "100kbit")  # Stands in for a large flock.
        job = c.run("copy", "east:shop@base", "west", "--detach")["job"]
        wait_for(
            "the copy",
            lambda: (
                (view := c.run("job", "show", job))["offered"]
                and (is_arriving or view["state"] == "done")
            ),
        )
        api, began, used = Api(c.home, "west"), time.time(), c.cpu_seconds()

        async def launch_all():
            return await asyncio.gather(*(launch(api, "shop", n) for n in range(CLONES)))

        failures = Counter(filter(None, asyncio.run(launch_all())))
        return time.time() - began, c.cpu_seconds() - used, failures


def scenario():
    resource.setrlimit(resource.RLIMIT_NOFILE, [resource.getrlimit(resource.RLIMIT_NOFILE)[1]] * 2)
    usual_s, usual_cpu, usual_failures = storm(False)
    if usual_failures:
        raise RuntimeError(f"launches of a whole snapshot failed: {usual_failures}")
    seconds, cpu, failures = storm(not CONTROL)
    # Processor time is judged, since a busy machine changes it least.
    return not failures and cpu < 5 * usual_cpu, (
        f"the launches took {seconds:.0f} s and {cpu:.0f} processor seconds, against {usual_s:.0f} and {usual_cpu:.0f} from a whole "
        f"snapshot; {sum(failures.values())} of {CLONES} failed"
        + "".join(f": {why}" for why, _ in failures.most_common(1))
    )


conclude(scenario)
