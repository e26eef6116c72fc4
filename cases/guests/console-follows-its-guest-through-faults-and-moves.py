"""One `console` shows each byte that a guest prints once, and types each line once, while its API node and
the host's agent are killed, and the guest moves live to another host and another site. No other project,
lesser role or other token can use it, and opening it is audited. Only the line that is typed as the agent
dies may be missing, and only with a warning."""

import re
import subprocess
from contextlib import ExitStack

from api_calls import Api, as_project, must
from cluster import cluster
from real_guests import kill_qemus, shown, vm
from verdict import conclude, need, until

SCRIPT = """exec < /dev/console
stty -echo
dmesg -n 1
echo LISTENING
while sleep 0.3; do echo "TICK $((n += 1))"; done &
while read -r line; do echo "GOT $line."; done"""
PATIENCE = 180


def intrusions(c) -> list[str]:
    """The requests that were not refused."""
    admin, route, body = Api(c.home, "east"), "/v1/flocks/shop/console", {"vm": "db"}
    owner = admin.credential("owner", "operator", "acme")
    read = {**body, **owner.ok("POST", route, body)}
    owner.ok("POST", f"{route}/read", read)
    colleague = admin.credential("colleague", "operator", "acme")
    stranger = admin.credential("stranger", "admin", "bolt")
    tries = {
        "a lesser role": (admin.credential("backup", "backup", "acme"), route, body, 403),
        "another project": (stranger, f"{route}?project=acme", body, 403),
        "another project's name": (stranger, route, body, 404),
        "another's ticket": (colleague, f"{route}/read", read, 403),
        "another VM's ticket": (owner, f"{route}/read", {**read, "vm": "web"}, 403),
        "a bad cursor": (owner, f"{route}/read", {**read, "cursor": "../x"}, 400),
        "no such VM": (owner, route, {"vm": "web"}, 404),
    }
    return [what for what, (who, *call, no) in tries.items() if who.call("POST", *call)[0] != no]


def check():
    with cluster("--nodes", 4, "--hosts", 2, "--rtt", "1ms") as c, ExitStack() as stack:
        stack.callback(kill_qemus, c)
        acme, file, screen = as_project(c, "acme"), c.scratch / "shop.toml", c.scratch / "screen"
        file.write_text('name = "shop"\n' + vm(c.scratch, "db", script=SCRIPT))
        must(acme("import", file, "east"))
        must(acme("launch", "east:shop"))
        logs, typed = [], []

        def arrived(site: str) -> str:
            guest = shown(c, f"{site}:shop", "db", "--project", "acme")
            logs.append(stack.enter_context(open(guest["console"], "rb")))
            return guest["host"]

        def type_line(line: str) -> None:
            typed.append(line)
            console.stdin.write(f"{line}\n".encode())

        def is_answered() -> bool:
            return bool(
                until(lambda: f"GOT {typed[-1]}.".encode() in screen.read_bytes(), PATIENCE)
            )

        host, config = arrived("east"), c.home / "acme-operator.toml"
        command = [c.program, "console", "east:shop", "db", "--config", config]
        with screen.open("wb") as out, (c.scratch / "warnings").open("wb") as err:
            pipes = {"stdin": subprocess.PIPE, "stdout": out, "stderr": err}
            console = subprocess.Popen(command, bufsize=0, **pipes)
        stack.callback(console.wait)
        stack.callback(console.kill)
        need(lambda: b"LISTENING" in screen.read_bytes(), PATIENCE, "the guest")
        faults = intrusions(c)

        agent = next(it for it in c.nodes("east", "host") if it["name"] == host)
        for node in [*c.nodes("east", "link"), agent]:
            type_line(f"before-{node['name']}")
            c.kill(node)
            type_line(f"without-{node['name']}")
            c.dev("start", node["name"])
            if not is_answered():
                return False, f"no answer after {node['name']} was killed"
            need(lambda: c.run("status", "east")["healthy"], PATIENCE, "a healthy site")
        for site, move in [
            ("east", ["node", "drain", "east", host, "--wait"]),
            ("west", ["move", "east:shop", "west", "--live", "--project", "acme"]),
        ]:
            c.run(*move)
            type_line(f"at-{arrived(site)}")
            if not is_answered():
                return False, f"no answer after {move}"

        seen, printed = screen.read_bytes(), b"".join(log.read() for log in logs)
        if not printed.startswith(seen):
            faults.append(f"it showed {seen!r}, and the guest printed {printed!r}")
        got, is_warned = (
            re.findall(r"GOT (\S+)\.", seen.decode()),
            "may not have arrived" in (c.scratch / "warnings").read_text(),
        )
        if got != typed and not (
            is_warned and got == [it for it in typed if it != f"before-{host}"]
        ):
            faults.append(f"the guest got {got}, not {typed}")
        if typed[-1] not in must(acme("console", "west:shop", "db"))["output"]:
            faults.append("the recent output lacks the last line")
        entries = c.run("audit", "west", "console", "--project", "acme")["entries"]
        if [it["details"] for it in entries] != ["vm=db"] * 2:
            faults.append(f"west's audit log has {entries}")
        return not faults, "; ".join(faults) or f"{len(seen)} bytes are right"


conclude(check)
