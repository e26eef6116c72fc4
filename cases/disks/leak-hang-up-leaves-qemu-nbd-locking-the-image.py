"""An import whose terminal hangs up while it opens its images leaves no `qemu-nbd` that locks one."""

import os
import runpy
from pathlib import Path

os.environ["SIGNAL"] = "SIGHUP"
runpy.run_path(Path(__file__).with_name("leak-one-ctrl-c-leaves-qemu-nbd-locking-the-image.py"))
