"""A restore brings collection back, also if no node remembers an earlier one whose clock was far ahead."""

import os
import runpy
from pathlib import Path

os.environ["FORGET"] = "1"
runpy.run_path(Path(__file__).with_name("hang-no-way-back-from-restore-with-clock-ahead.py"))
