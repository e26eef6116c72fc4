# Expected to fail: see the README's known issues.
"""After `network revoke` no guest boots on that bridge, not even one that was launched before and has
been waiting for the VM that it comes after. With --control it is launched after the revoke."""

from api_calls import as_project, must
from bridged_guests import bridged, console, guest_file, ports
from real_guests import vm
from verdict import CONTROL, conclude, enter_namespace, need, until


def check():
    with bridged("--nodes", 1, "--link-nodes", 1, "--hosts", 2, "--cache", "64MiB") as c:
        acme, file = as_project(c, "acme"), guest_file(c, "flock=net")
        file.write_text(file.read_text() + 'after = ["db"]\n' + vm(c.scratch, "db"))
        must(acme("import", file, "east"))

        def shown(name):
            return next(it for it in must(acme("show", "east:shop"))["vms"] if it["name"] == name)

        must(acme("launch", "east:shop", "--vm", "db"))
        host = next(it for it in c.nodes("east", "host") if it["name"] == shown("db")["host"])
        c.kill(host)
        need(lambda: not c.run("status", "east")["healthy"], 30, "the host to show as down")
        if not CONTROL:
            must(acme("launch", "east:shop", "--vm", "web"))
            need(lambda: shown("web")["state"] == "starting", 0, "web to wait for db")
        c.run("network", "revoke", "east", "public", "acme")
        if CONTROL:
            acme("launch", "east:shop", "--vm", "web")
        need(lambda: not console(shown("web")), 0, "web not to have begun")

        c.dev("start", host["name"])
        need(lambda: shown("db")["state"] == "running", 30, "db's host")
        if until(lambda: shown("web")["state"] == "running", 12):
            until(lambda: "FLOCK-READY" in console(shown("web")), 60)
        web, taps = shown("web"), ports("br-east")
        has_booted = "FLOCK-READY" in console(web)
        return not (taps and web["state"] == "running"), (
            f"after the revoke web is {web['state']}; it booted with eth0 up: {has_booted}; "
            f"ports on the bridge: {taps}"
        )


enter_namespace()
conclude(check)
