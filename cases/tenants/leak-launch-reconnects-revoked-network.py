"""After `network revoke`, a `launch` of the project's guest that has powered itself off must not connect it to that network again."""

from api_calls import as_project, must
from bridged_guests import bridged, console, guest_file, ports
from verdict import CONTROL, conclude, enter_namespace, until


def trial(is_control):
    with bridged("--nodes", 3, "--hosts", 1) as c:
        acme = as_project(c, "acme")
        must(acme("import", guest_file(c, "flock=net flock=once"), "east"))
        vm = must(acme("launch", "east:shop"))["vms"][0]

        def is_off():
            return must(acme("show", "east:shop"))["vms"][0]["state"] == "off"

        if not until(
            lambda: "FLOCK-READY boot 1" in console(vm) and is_off() and not ports("br-east"), 70
        ):
            raise RuntimeError("the guest did not boot and power off")
        c.run("network", "revoke", "east", "public", "acme")
        if is_control:
            must(acme("stop", "east:shop"))
        status, reply = acme("launch", "east:shop")
        taps = until(lambda: ports("br-east"), 3)
        booted = status == 0 and until(lambda: "FLOCK-READY boot 2" in console(vm), 50)
        acme("stop", "east:shop", "--force")
        said = reply["error"][:70] if status else "ok"
        return (
            not taps,
            f"launch after the revoke: {said}; ports on the bridge: {taps}; the guest booted with eth0 up: {bool(booted)}",
        )


enter_namespace()
conclude(lambda: trial(CONTROL))
