"""`vm add` refuses to grow a flock past the limit on disks, beyond which it can neither move nor be imported again."""

from pathlib import Path

from client_tools import SMALL, attempt
from cluster import cluster
from verdict import CONTROL, conclude


def check() -> tuple[bool, str]:
    with cluster(*SMALL) as c:

        def file(prefix: str, count: int) -> Path:
            disks = ", ".join(f'{{ name = "d{number}", size = "1MiB" }}' for number in range(24))
            path = c.scratch / f"{prefix}.toml"
            path.write_text(
                'name = "farm"\n'
                + "".join(
                    f'[[vm]]\nname = "{prefix}{n}"\ndisks = [{disks}]\n' for n in range(count)
                )
            )
            return path

        c.run("import", file("a", 400), "east")
        # The trigger: 14,400 disks in all, against 12,000.
        added, reply = attempt(c, "vm", "add", "east:farm", file("b", 100 if CONTROL else 200))
        assert added == 0 or reply["code"] in ("invalid", "conflict"), reply
        disks = sum(len(vm["disks"]) for vm in c.run("show", "east:farm")["vms"])
        status, reply = attempt(c, "move", "east:farm", "west", "--disks-only", "--dry-run")
        return (
            status == 0,
            f"vm add ended with status {added}, the flock has {disks} disks, and a move says: {reply.get('error', 'fine')}",
        )


conclude(check)
