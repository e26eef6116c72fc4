"""An import that is acknowledged reads back, also if the nodes have restarted since they found that they cannot read one of its chunks.

Needs cc. In the control they neither restart nor collect."""

import os
import runpy
from pathlib import Path

os.environ["RESTART"] = "1"
runpy.run_path(Path(__file__).with_name("loss-gc-reseals-over-unreadable-chunk.py"))
