"""Imports one image file as a one-disk flock, and reads back what the site then holds."""

from __future__ import annotations

import json
import os
from pathlib import Path

from client_tools import attempt
from cluster import Cluster


def imported(c: Cluster, image: Path) -> tuple[bytes | None, str]:
    """The disk's bytes by `export`, or None and the error if the import is refused."""
    name = "f" + os.urandom(4).hex()
    file = c.scratch / f"{name}.toml"
    file.write_text(
        f'name = "{name}"\n[[vm]]\nname = "vm"\ndisks = [{{ name = "d", image = {json.dumps(str(image))} }}]\n'
    )
    status, reply = attempt(c, "import", file, "east")
    if status == 1:
        return None, reply["error"]
    if status:
        raise RuntimeError(f"import ended with status {status}: {reply}")
    c.run("export", f"east:{name}", c.scratch / name)
    return (c.scratch / name / "vm" / "d.raw").read_bytes(), ""
