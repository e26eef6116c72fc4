"""A failed rehearsal counts as mended only once the same one has passed, and one with nothing to try fails.
An interrupted one with a check is cancelled."""

import os
import signal
import subprocess

from api_calls import Api
from client_tools import attempt
from cluster import cluster, noise
from verdict import conclude, need

REHEARSE = ("site", "rehearse", "east", "west")


def check() -> tuple[bool, str]:
    with cluster("--nodes", 1, "--hosts", 1, "--link-nodes", 1, "--cache", "64MiB") as c:
        image, program = noise(c.scratch / "d.raw", 1), c.scratch / "program"
        for flock in "good", "bad":
            c.run("import", c.flock_file("east", flock, {"db": {"d": image}}), "east")
            c.run("launch", f"east:{flock}", "--disks-only")
        c.run("copy", "east:good", "west")

        def mender_after(later: str) -> str | None:
            def seen() -> dict | None:
                page = Api(c.home, "west").call("GET", "/v1/overview/jobs")[1]
                lines = {line["job"]["job"]: line for line in page["jobs"]}
                is_current = later in lines and lines[later]["job"]["state"] == "done"
                return lines[failed] if is_current else None

            return need(seen, 120, "the page to have the later rehearsal")["mended_by"]

        failed = attempt(c, *REHEARSE)[1]["job"]
        if mender_after(c.run(*REHEARSE, "--match", "good")["job"]):
            return False, "another flock's rehearsal has mended it"
        c.run("copy", "east:bad", "west")
        whole = c.run(*REHEARSE)["job"]
        if mender_after(whole) != whole:
            return False, "the same rehearsal has passed, and not mended it"

        program.write_text(f"#!/bin/sh\ntouch {c.scratch}/began\nexec sleep 280\n")
        program.chmod(0o755)
        env = {**os.environ, "FLOCKSHIFT_CONFIG": str(c.home / "config.toml")}
        with subprocess.Popen([c.program, *REHEARSE, "--check", program], env=env) as command:
            need((c.scratch / "began").exists, 120, "the check")
            command.send_signal(signal.SIGINT)
        need(lambda: c.run("site", "rehearsal", "west")["ended"], 120, "the rehearsal's end")
        if (state := c.run("site", "rehearsal", "west")["state"]) != "cancelled":
            return False, f"the interrupted rehearsal is {state}"

        c.run("site", "evacuate", "east", "west", "--force")
        status, said = attempt(c, *REHEARSE)
        return status == 1, f"with no flock left at east, it said {said.get('error')}"


conclude(check)
