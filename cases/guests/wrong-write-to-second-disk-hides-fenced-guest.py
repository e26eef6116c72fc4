"""`show` says to destroy a guest that hangs on a fenced connection, also if it has since dialled for its other disk."""

import os
import subprocess

from fenced_guest import error, fence, launched, restart_agent
from hooked_guest import log
from verdict import CONTROL, conclude, until

SCRIPT = """while read -r line; do eval "$line"; done < /dev/ttyS1 & sleep 1; echo LISTENING"""
MORE = """ -serial unix:$at.in,server,nowait \\
  -drive "if=virtio,format=raw,werror=stop,rerror=stop,file.driver=nbd,file.export=data,file.reconnect-delay=86400,file.server.type=unix,file.server.path=${3#*socket=}"
"""
ROOT, DATA = "date > /mnt/now && sync", "date > /dev/vdb"


def check():
    with launched(SCRIPT, "LISTENING", MORE, '{ name = "data", size = "1MiB" }') as c:

        def does(command, seconds=30):
            word = os.urandom(4).hex()
            socat = ["socat", "-", f"unix:{c.scratch}/east.in,shut-none"]
            subprocess.run(socat, input=f"{command} && echo {word}\n".encode(), capture_output=True)
            return bool(until(lambda: word in log(c, "east"), seconds))

        restart_agent(c)
        assert does(ROOT) and (not CONTROL or does(DATA))
        fence(c)
        does(DATA, 5)
        works, said = does(ROOT, 8), error(c)
        return works or bool(said), f"it hangs: {not works}; error: {said}"


conclude(check)
