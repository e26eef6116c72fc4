"""A project's schedule goes to each flock that has made no choice: present, imported, cloned or moved in.

`ls --unprotected`, `status` and the metrics name those that have no copy, unless someone chose that. Only an admin
sets it, that is audited, and bad input changes nothing. In the control the project gets no schedule."""

from api_calls import Api
from cluster import cluster
from two_sites import attempt, make
from verdict import CONTROL, conclude, need


def check():
    with cluster("--nodes", 1, "--hosts", 1, "--link-nodes", 1, "--rtt", "10ms") as c:

        def schedule(flock: str) -> tuple[str, float, bool] | None:
            it = c.run("show", f"east:{flock}")["protection"]
            return it and (it["site"], it["every_s"], it.get("is_inherited", False))

        def unprotected() -> list[str]:
            return [it["name"] for it in c.run("ls", "east", "--unprotected")["flocks"]]

        def named_by_metric() -> list[str]:
            lines = Api(c.home, "east").ok("GET", "/metrics").decode().splitlines()
            mine = (it for it in lines if it.startswith("flockshift_status_flock_unprotected{"))
            return sorted(it.split('flock="')[1].split('"')[0] for it in mine)

        project = "project", "set", "east", "default"
        for flock in "old", "own", "waived":
            make(c, flock, 1)
        c.run("protect", "east:own", "west", "--every", "2h")
        c.run("protect", "east:waived", "--off")
        need(lambda: unprotected() == ["old"], 60, "the first copy of `own`")
        if named_by_metric() != ["old"]:
            return False, f"the metric names {named_by_metric()}"
        for bad in (
            ["--protect", "north", "--every", "1h"],
            ["--protect", "east", "--every", "1h"],
            ["--protect", "west"],
            ["--every", "1h"],
            ["--protect", "off", "--every", "1h"],
            ["--protect", "west", "--every", "1h", "--keep-last", 0],
        ):
            _, error = attempt(c, *project, *bad, "--jobs", 5)
            if not error or c.run("project", "ls", "east")["projects"][0]["quota"]["jobs"]:
                return False, f"{bad} changed something: {error}"
        if CONTROL:
            return schedule("old") is None, "nothing was inherited"

        c.run(*project, "--protect", "west", "--every", "1h")
        make(c, "new", 1)
        c.run("launch", "east:old@base", "--as", "clone", "--disks-only")
        heirs = ["old", "new", "clone"]
        if any(schedule(it) != ("west", 3600, True) for it in heirs):
            return False, f"at once, they had {[schedule(it) for it in heirs]}"
        keep = c.run("show", "east:new")["protection"]["keep"]
        if (keep["minutely"], keep["hourly"], keep["daily"]) != (60, 24, 7):
            return False, f"by default it keeps {keep}"
        make(c, "moved", 1, site="west")
        c.run("move", "west:moved", "east", "--keep-stopped")
        heirs.append("moved")
        need(lambda: not unprotected() and not named_by_metric(), 60, "every first copy")
        need(lambda: c.run("status", "west")["state"] == "ok", 60, "the standby to be content")

        c.run("protect", "east:old", "--priority", "high")
        c.run("protect", "east:new", "--every", "3h")
        c.run(*project, "--every", "30m")
        found = {it: schedule(it) for it in [*heirs, "own", "waived"]}
        expected = dict.fromkeys(heirs, ("west", 1800, True))
        if found != expected | {
            "new": ("west", 10800, False),
            "own": ("west", 7200, False),
            "waived": None,
        }:
            return False, f"after a change they have {found}"
        c.run("protect", "east:new", "--inherit")
        c.run(*project, "--protect", "off")
        make(c, "later", 1)
        heirs.append("later")
        if any(map(schedule, heirs)) or unprotected() or not schedule("own"):
            return False, f"after `off`, {unprotected()} are unprotected"
        c.run(*project, "--protect", "none")
        listed = c.run("status", "east")["unprotected_flocks"]
        if unprotected() != sorted(heirs) or listed != [f"default/{it}" for it in sorted(heirs)]:
            return False, f"after `none`, `ls` names {unprotected()} and `status` {listed}"

        operator = Api(c.home, "east").credential("ops", "operator")
        body = {"settings": {"protection": {"to": "west", "every_s": 60}}}
        status, _ = operator.call("POST", "/v1/projects/default", body)
        logged = str(c.run("audit", "east"))
        return status == 403 and "1800" in logged, f"an operator got {status}"


conclude(check)
