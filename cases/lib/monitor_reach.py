"""Finds out what a guest that broke out of QEMU could open, by asking QEMU's monitor to open it."""

import json
import socket
from collections.abc import Callable
from itertools import count
from pathlib import Path
from typing import Any

# Says whether QEMU carried a command out.
Monitor = Callable[[dict[str, Any]], bool]
NAMES = (f"probe{number}" for number in count())


def monitor_at(path: Path) -> Monitor:
    def ask(command: dict[str, Any]) -> bool:
        with socket.socket(socket.AF_UNIX) as line:
            line.settimeout(60)
            line.connect(str(path))
            line.sendall(
                b'{"execute": "qmp_capabilities"}' + json.dumps({**command, "id": 1}).encode()
            )
            return "return" in next(it for it in map(json.loads, line.makefile()) if "id" in it)

    return ask


def opens(ask: Monitor, **node: object) -> bool:
    arguments = {"node-name": next(NAMES), "read-only": True, **node}
    return ask({"execute": "blockdev-add", "arguments": arguments})


def opens_file(ask: Monitor, path: object) -> bool:
    return opens(ask, driver="file", filename=str(path))


def opens_disk(ask: Monitor, path: object) -> bool:
    return opens(ask, driver="nbd", export="root", server={"type": "unix", "path": str(path)})


def dials(ask: Monitor, path: object) -> bool:
    data = {"addr": {"type": "unix", "data": {"path": str(path)}}, "server": False}
    arguments = {"id": next(NAMES), "backend": {"type": "socket", "data": data}}
    return ask({"execute": "chardev-add", "arguments": arguments})
