"""An iSCSI target, and QEMU's driver for it. The queue fetches them for a case that imports this."""

import subprocess
from pathlib import Path


def iscsi_tools() -> Path:
    return Path(subprocess.check_output(["scripts/iscsi-tools.sh"], text=True).strip())
