"""A site made by hand whose only host, `h`, runs the tiny guest."""

from __future__ import annotations

import re
from pathlib import Path
from typing import Any

from sites_by_hand import Sites
from verdict import until


def import_flock(s: Sites, *vms: str) -> None:
    """Imports `east:f`."""
    file = s.home / "f.toml"
    file.write_text('name = "f"\n' + "".join(vms))
    s.run("import", file, "east")


def set_host(s: Sites, **settings: object) -> None:
    """Changes the settings under `[host]`, for the node's next start."""
    file = s.home / "h/node/node.toml"
    text = file.read_text()
    for key, value in settings.items():
        text = re.sub(rf"(?m)^{key} = .*\n", "", text)
        text = text.replace("[host]\n", f'[host]\n{key} = "{value}"\n')
    file.write_text(text)


def vms(s: Sites) -> list[dict[str, Any]]:
    return s.run("show", "east:f")["vms"]


def states(s: Sites) -> list[tuple[str, str | None]]:
    return [(it["state"], it.get("error")) for it in vms(s)]


def writes_on(console: str, seconds: float) -> bool:
    """Whether a guest with `flock=write` makes further writes."""

    def count() -> int:
        file = Path(console)
        return file.read_bytes().count(b"FLOCK-WROTE") if file.exists() else 0

    before = count()
    return bool(until(lambda: count() > before + 1, seconds))
