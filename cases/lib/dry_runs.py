"""The report of a plan's dry run, which exits with 1 unless it is ready."""

import json
import os
import subprocess
from typing import Any

from sites_by_hand import Sites


def dry_run(sites: Sites, *command: str) -> Any:
    words = [str(sites.program), *command, "--dry-run", "--json"]
    env = {**os.environ, "FLOCKSHIFT_CONFIG": str(sites.config)}
    done = subprocess.run(
        words, env=env, cwd=sites.home, capture_output=True, timeout=90, check=False
    )
    return json.loads(done.stdout)
