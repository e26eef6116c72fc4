"""If the destination revokes a network while a live move sends memory, the guest must end up running at one site."""

from api_calls import Api, as_project, must
from bridged_guests import bridged, console, guest_file
from verdict import CONTROL, conclude, enter_namespace, until


def trial(is_control):
    with bridged("--nodes", 3, "--hosts", 1, "--rtt", "10ms") as c:
        acme = as_project(c, "acme")
        must(acme("import", guest_file(c, "flock=net"), "east"))
        vm = must(acme("launch", "east:shop"))["vms"][0]
        if not until(lambda: "FLOCK-READY" in console(vm), 60):
            raise RuntimeError("the guest did not boot")
        must(acme("copy", "east:shop", "west"))
        c.dev("link", "set", "--rtt", "10ms", "--link", "10mbit")
        east = Api(c.home, "east")
        move = east.ok(
            "POST",
            "/v1/flocks/shop/move?project=acme",
            {"to": "west", "live": True, "max_pause_s": 10},
        )["job"]

        def job():
            return east.ok("GET", f"/v1/jobs/{move}")

        began = c.link_bytes()
        until(
            lambda: (
                job()["ended"] or ("memory" in job()["step"] and c.link_bytes() > began + (2 << 20))
            ),
            40,
        )
        was_sending = "memory" in job()["step"]
        if not is_control:
            c.run("network", "revoke", "west", "public", "acme")
        now = job()
        # The revoke may have failed it already.
        is_refused = now["state"] == "failed" and (now["error"] or "").startswith("at site west")
        if not was_sending or not ("memory" in now["step"] or is_refused):
            raise RuntimeError(f"the move was not sending memory: {now}")
        c.dev("link", "set", "--rtt", "10ms", "--link", "1gbit")
        until(lambda: job()["ended"], 60)

        def states():
            return {
                site: acme("show", f"{site}:shop")[1].get("vms", [{}])[0].get("state")
                for site in ("east", "west")
            }

        runs = until(lambda: list(states().values()).count("running") == 1, 15)
        saw = f"the move is {job()['state']} ({(job()['error'] or '')[:130]}); the guest's state: {states()}"
        for site in ("east", "west"):
            acme("stop", f"{site}:shop", "--force")
        return bool(runs), saw


enter_namespace()
conclude(lambda: trial(CONTROL))
