# Takes 2 minutes
"""A bad plan changes nothing and names its line. A good one keeps its order, its times and its project, and can be cancelled and run again."""

import subprocess
from pathlib import Path
from typing import Any

from api_calls import as_project
from cluster import Cluster, cluster
from many_flocks import Flocks, judged, require, states
from verdict import conclude, need

HEAD = 'from = "east"\nto = "west"\n[[move]]\nflock = "a"\n'
MISTAKES = {
    '[[move]]\nflock = "nobody"': 6,
    '[[copy]]\nflock = "a"': 6,
    '[[move]]\nflock = "b"\nafter = ["b"]': 6,
    '[[move]]\nflock = "b"\nafter = ["c"]': 6,
    '[[move]]\nflock = "b"\nto = "north"': 6,
    '[[move]]\nflock = "b"\nlive = true\nforce = true': 6,
    '[[copy]]\nflock = "b"\nsnapshot = "never"': 6,
    '[[move]]\nflock = "b"\npriority = "urgent"': 7,
    "[[moves]]": 5,
}
NIGHT = """after = ["b"]
[[move]]
flock = "b"
[[move]]
flock = "idle"
keep_stopped = true
[[copy]]
flock = "c"
"""


def plan(c: Cluster, rest: str) -> Path:
    file = c.scratch / "night.toml"
    file.write_text(HEAD + rest)
    return file


def ended(c: Cluster, job: str) -> Any:
    c.works("job", "wait", job, "--timeout", "50s")
    return c.run("job", "show", job)


def bad_files(c: Cluster) -> None:
    for mistake, line in MISTAKES.items():
        command = [c.program, "plan", "run", plan(c, mistake), "--config", c.home / "config.toml"]
        done = subprocess.run(command, capture_output=True, text=True)
        require(done.returncode and f"line {line}" in done.stderr, f"{mistake}: {done.stderr}")
    require(not c.run("job", "ls", "east")["jobs"], "a bad plan has begun a job")


def early_ends(flocks: Flocks) -> None:
    c = flocks.cluster
    run = ("plan", "run", plan(c, NIGHT), "--detach")
    c.run("job", "limits", "east", "--moves", 0)
    later = c.run(*run, "--at", "1h")["job"]
    late = ended(c, c.run(*run, "--by", "5s", "--match", "b")["job"])
    require(states(late) == {"b": "failed"} and "deadline" in late["error"], late)
    c.run("job", "cancel", later)
    never = ended(c, later)
    require(all((it["state"], it["attempts"]) == ("cancelled", 0) for it in never["flocks"]), never)

    c.run("job", "limits", "east", "--moves", 32)
    c.run("job", "wait", c.run("move", "east:away", "west", "--keep-stopped")["job"])
    c.run("job", "limits", "east", "--moves", 0)
    evacuation = c.run("site", "evacuate", "east", "west", "--detach")["job"]
    require(not c.works("move", "west:away", "east"), "a site took a move during its evacuation")
    require(c.works("copy", "west:away", "east"), "a site took no copy during its evacuation")
    flocks.add("new")
    need(lambda: "new" in states(c.run("job", "show", evacuation)), 30, "the newcomer's turn")
    tenant = as_project(c, "default")
    for command in ("job", "show", evacuation), ("site", "failover", "west", "east", "--force"):
        require(tenant(*command)[1].get("code") in ("not_found", "forbidden"), f"{command} worked")
    c.run("job", "cancel", evacuation)
    require(ended(c, evacuation)["state"] == "cancelled", "the evacuation was not cancelled")
    c.run("job", "limits", "east", "--moves", 32)
    flocks.check("east", "a", "b", "c", "idle", "new")
    flocks.check("west", "away")


def night(flocks: Flocks) -> None:
    c = flocks.cluster
    run = ("plan", "run", plan(c, NIGHT))
    require(c.run(*run, "--dry-run")["ready"], "the dry run is not ready")
    report = flocks.run_through_a_death("east", *run, "--request-id", "tonight")
    jobs = {it["flock"]: c.run("job", "show", it["job"]) for it in report["flocks"]}
    cut = next(
        it for it in c.run("show", "west:b")["snapshots"] if it["name"] == jobs["b"]["snapshot"]
    )
    require(jobs["a"]["created"] > cut["created"], "a flock began before the one that it needs")
    require(c.run(*run, "--request-id", "tonight")["job"] == report["job"], "a repeat acted twice")
    again = states(c.run(*run))
    require(again == {"a": "skipped", "b": "skipped", "idle": "skipped", "c": "done"}, str(again))
    flocks.check("west", "a", "b", "idle")
    flocks.check("east", "c")


def trial() -> str:
    with cluster("--nodes", 3) as c:
        flocks = Flocks(c)
        for name in "a", "b", "c":
            flocks.add(name)
        for name in "idle", "away":
            flocks.add(name, running=())
        flocks.write("east")
        bad_files(c)
        early_ends(flocks)
        night(flocks)
        return "each plan did what it said, and no more"


conclude(judged(trial))
