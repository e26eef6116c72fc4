"""A project rehearses only its own flocks, and the clones count against no quota. The report names each flock that a
failover would not bring up, with the cause, and the audit log names the snapshots that were cloned.

Bad options make no job. A host whose hooks would start a clone on the real network refuses it, and runs no hook."""

import json
import subprocess

from api_calls import Api, as_project, must
from cluster import cluster, noise, same_image, uris
from verdict import conclude, need

REHEARSE = ("site", "rehearse", "east", "west")


def rows(report: dict) -> dict[str, dict]:
    return {it["flock"]: it for it in report["flocks"]}


def check():
    with cluster("--nodes", 1, "--hosts", 1, "--link-nodes", 1, "--cache", "64MiB") as c:
        acme, other = as_project(c, "acme"), as_project(c, "other")
        image, report_file = noise(c.scratch / "d.raw", 2), c.scratch / "report.json"
        for owner, flock in [(acme, "shop"), (acme, "idle"), (acme, "bare"), (other, "mail")]:
            must(owner("import", c.flock_file("east", flock, {"db": {"d": image}}), "east"))
            if flock != "idle":
                must(owner("launch", f"east:{flock}", "--disks-only"))
            if flock != "bare":
                must(owner("copy", f"east:{flock}", "west"))
        # The failover takes both copies, which leaves no room for a clone that counted.
        c.run("project", "set", "west", "acme", "--cpus", 2)
        c.run("project", "set", "west", "other", "--cpus", 0)
        usage = c.run("project", "ls", "west")
        wrong = []

        def expect(what: str, holds: object, saw: object) -> None:
            wrong.extend([] if holds else [f"{what}: {saw}"])

        for options in [
            ("--check", image),
            ("--report", c.scratch / "none/report.json"),
            ("--keep", "2d"),
            ("--match", "mail"),
        ]:
            status, said = acme(*REHEARSE, *options)
            expect(f"{options} is refused", status == 1 and "job" not in said, said)
        status, said = as_project(c, "acme", "read-only")(*REHEARSE)
        expect("a reader is refused", said.get("code") == "forbidden", said)

        status, report = acme(*REHEARSE, "--keep", "1h", "--report", report_file)
        found, job = rows(report), report["job"]
        states = {flock: it["state"] for flock, it in found.items()}
        expect("the states", states == {"shop": "done", "idle": "done", "bare": "failed"}, report)
        expect("the cause", status == 1 and "copy" in found["bare"]["error"], report)
        shop = found["shop"]
        expect("the figures", shop["age_s"] >= 0 and shop["ready_s"] > 0, shop)
        expect("the file", json.loads(report_file.read_text())["flocks"] == report["flocks"], "")
        [uri] = uris(shop["clone"]).values()
        subprocess.run(["qemu-img", "convert", "-f", "raw", uri, c.scratch / "got"], check=True)
        expect("the clone's bytes", same_image(image, c.scratch / "got"), "")
        expect("the usage", (now := c.run("project", "ls", "west")) == usage, now)
        expect("a second", (said := acme(*REHEARSE)[1]).get("code") == "conflict", said)
        for words in [("site", "rehearsal", "west", job), ("job", "cancel", job)]:
            expect("a stranger", (said := other(*words)[1]).get("code") == "not_found", said)
        route = f"/v1/rehearsals/{job}/clones/acme/shop/{shop['clone']['id']}/frames"
        stranger = Api(c.home, "west").credential("stranger", "operator", "other")
        expect("its frames", (said := stranger.call("POST", route, b"\0"))[0] == 404, said)
        entries = c.run("audit", "west", f"snapshot={shop['snapshot']} flock=shop")["entries"]
        expect("the audit", [it["path"] for it in entries] == ["/v1/site/rehearse"], entries)

        must(acme("job", "cancel", job))
        need(lambda: must(acme("job", "show", job))["ended"], 120, "the job's end")
        last = must(acme("site", "rehearsal", "west"))
        is_kept = (last["job"], last["passed"], last["kept_until"]) == (job, 2, None)
        expect("the last report", is_kept and not rows(last)["shop"]["clone"], last)
        expect("the quota", "quota" in (said := other(*REHEARSE)[1])["flocks"][0]["error"], said)

        program = c.scratch / "program"
        program.write_text(
            f'#!/bin/sh\ntouch {c.scratch}/ran\necho "no $FLOCKSHIFT_FLOCK"\nexit 3\n'
        )
        program.chmod(0o755)
        status, report = acme(*REHEARSE, "--match", "shop", "--check", program)
        shop = rows(report)["shop"]
        expect(
            "a check", "status: 3" in shop["error"] and shop["check_output"] == "no shop\n", shop
        )

        (c.scratch / "ran").unlink()
        [host] = c.nodes("west", "host")
        settings = c.home / host["name"] / "node" / "node.toml"
        c.kill(host)
        hooks = "".join(
            f'{it}_hook = "{program}"\n' for it in ("start", "stop", "status", "arrive")
        )
        settings.write_text(settings.read_text().replace("[host]\n", f"[host]\n{hooks}"))
        c.dev("start", host["name"])
        need(lambda: c.run("status", "west")["healthy"], 120, "the host")
        error = rows(acme(*REHEARSE, "--match", "shop")[1])["shop"]["error"] or ""
        is_refused = "VM db" in error and "cannot isolate" in error
        expect("a hooked host", is_refused and not (c.scratch / "ran").exists(), error)
        return not wrong, "; ".join(wrong) or "each flock had the right outcome"


conclude(check)
