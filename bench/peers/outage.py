#!/usr/bin/env python3
"""outage.py RESULT FROM TO COMMAND...

Runs a command that moves guests, and times their outage by their consoles, which are the *.log files
in the folders that the patterns FROM and TO match. Writes JSON to RESULT."""

import glob
import json
import os
import subprocess
import sys
import time

result, source, destination, *command = sys.argv[1:]
source, destination = (glob.glob(pattern, recursive=True) for pattern in (source, destination))
began = time.time()


def written(folders):
    """When each console was last written, among those with text from after the start."""
    times = {}
    for path in (path for folder in folders for path in glob.glob(f"{folder}/*.log")):
        try:
            stat = os.stat(path)
        except FileNotFoundError:
            continue
        if stat.st_size > 0 and stat.st_mtime > began:
            times[os.path.basename(path)] = stat.st_mtime
    return times


mover = subprocess.Popen(command)
resumed = {}
while mover.poll() is None or (mover.returncode == 0 and len(resumed) < len(written(source))):
    resumed = written(destination) | resumed
    time.sleep(0.002)
if mover.returncode != 0:
    sys.exit(mover.returncode)
stopped = written(source)
figures = {
    "running_s": max(resumed.values()) - began,
    "flock_silent_s": max(resumed.values()) - min(stopped.values()),
    "longest_guest_silent_s": max(resumed[vm] - stopped[vm] for vm in stopped),
}
with open(result, "w") as file:
    json.dump({name: round(seconds, 3) for name, seconds in figures.items()}, file)
