"""The release that this one upgrades from."""

import subprocess
from pathlib import Path


def last_release() -> Path:
    """Its binary, which `run.py` has built by the time that a case asks."""
    return Path(subprocess.check_output(["scripts/old-release.sh"], text=True).strip())


def last_release_commit() -> str:
    return last_release().parent.name.removeprefix("release-")
