"""Saves nodes' logs before their folders go. The runner deletes them again if the case passes."""

import os
import shutil
from contextlib import suppress
from pathlib import Path


def keep_logs(home: Path) -> None:
    """`home` has a folder for each node."""
    if not (kept := os.environ.get("KEPT_LOGS")):
        return
    for log in [*home.glob("*/log"), *home.glob("*.log")]:
        name = "-".join(log.relative_to(home.parent).parts)
        with suppress(OSError), open(log, "rb") as source, open(Path(kept, name), "ab") as copy:
            shutil.copyfileobj(source, copy)
